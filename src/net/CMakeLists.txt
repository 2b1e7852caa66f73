find_package(OpenSSL 3.0 REQUIRED)
add_tallytree_library(net tallytree_tree OpenSSL::SSL Threads::Threads)
