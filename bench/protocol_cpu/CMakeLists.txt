add_library(virtual_cluster STATIC gateway_clients.cpp virtual_host.cpp)
target_include_directories(virtual_cluster PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(virtual_cluster PUBLIC tallytree_combiner tallytree_gateway tallytree_root
                      tallytree_shard fmt::fmt spdlog::spdlog)

add_executable(protocol_cpu_benchmark protocol_cpu_benchmark.cpp)
target_link_libraries(protocol_cpu_benchmark PRIVATE virtual_cluster)
add_executable(root_cpu_benchmark root_cpu_benchmark.cpp scripted_shard.cpp)
target_link_libraries(root_cpu_benchmark PRIVATE virtual_cluster)
