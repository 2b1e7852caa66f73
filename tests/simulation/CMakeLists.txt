file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(cluster_simulation ${sources})
target_include_directories(cluster_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(cluster_simulation PRIVATE tallytree_combiner tallytree_gateway tallytree_root
                      tallytree_shard fmt::fmt spdlog::spdlog Threads::Threads)
