add_tallytree_library(api tallytree_http tallytree_resp tallytree_tree Boost::json)
