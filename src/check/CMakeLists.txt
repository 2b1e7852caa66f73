add_tallytree_library(check tallytree_wire Boost::json)
