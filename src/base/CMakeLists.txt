add_tallytree_library(base Boost::headers fmt::fmt spdlog::spdlog Threads::Threads)
