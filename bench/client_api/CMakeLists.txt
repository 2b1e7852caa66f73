find_package(benchmark REQUIRED)
add_executable(client_api_bench client_api_bench.cpp)
target_include_directories(client_api_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(client_api_bench PRIVATE tallytree_api benchmark::benchmark_main)
