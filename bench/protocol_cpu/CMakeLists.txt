add_executable(protocol_cpu_benchmark gateway_clients.cpp protocol_cpu_benchmark.cpp
               virtual_host.cpp)
target_include_directories(protocol_cpu_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(protocol_cpu_benchmark PRIVATE tallytree_combiner tallytree_gateway
                      tallytree_root tallytree_shard fmt::fmt spdlog::spdlog)
