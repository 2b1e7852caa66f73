add_tallytree_library(root tallytree_replica)
file(GLOB_RECURSE storage_sources CONFIGURE_DEPENDS ../storage/root_*.cpp)
target_sources(tallytree_root PRIVATE ${storage_sources})
