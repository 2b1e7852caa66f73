add_library(single_owner_core STATIC frame_filter.cpp owner_node.cpp owner_state.cpp)
target_include_directories(single_owner_core PUBLIC ..)
target_link_libraries(single_owner_core PUBLIC tallytree_cli)

add_executable(single_owner_tree tree_main.cpp)
add_executable(single_owner_direct direct_main.cpp)
foreach(name single_owner_tree single_owner_direct)
  target_link_libraries(${name} PRIVATE single_owner_core)
endforeach()
