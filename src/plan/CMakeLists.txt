find_package(OpenSSL REQUIRED)
add_tallytree_library(plan tallytree_config OpenSSL::Crypto)
