find_package(benchmark REQUIRED)
add_executable(client_api_bench client_api_bench.cpp)
# src is searched for quoted includes only, so that it cannot hide <benchmark/benchmark.h>.
set_property(TARGET client_api_bench PROPERTY INCLUDE_DIRECTORIES ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(client_api_bench PRIVATE -iquote${PROJECT_SOURCE_DIR}/src)
target_link_libraries(client_api_bench PRIVATE tallytree_api benchmark::benchmark_main)
