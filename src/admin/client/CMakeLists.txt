find_package(OpenSSL REQUIRED)
add_tallytree_library(client tallytree_api tallytree_auth tallytree_config tallytree_net Boost::json OpenSSL::SSL
                      Threads::Threads)
