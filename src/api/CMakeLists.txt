add_tallytree_library(api tallytree_http tallytree_resp Boost::json)
