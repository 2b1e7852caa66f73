find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tallytree ${sources})
target_compile_definitions(tallytree PRIVATE TALLYTREE_VERSION="${PROJECT_VERSION}")
target_compile_options(tallytree PRIVATE ${lto_option})
target_link_libraries(tallytree PRIVATE CLI11::CLI11 tallytree_benchmark tallytree_node tallytree_dashboard tallytree_supervisor)

include(${PROJECT_SOURCE_DIR}/deploy/package.cmake)
