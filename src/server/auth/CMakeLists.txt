find_package(OpenSSL REQUIRED)
add_tallytree_library(auth tallytree_wire Boost::json OpenSSL::Crypto)
