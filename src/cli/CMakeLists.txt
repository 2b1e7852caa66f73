find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(tallytree_cli STATIC ${sources})
target_compile_options(tallytree_cli PRIVATE ${product_options})
target_link_libraries(tallytree_cli PUBLIC CLI11::CLI11 tallytree_benchmark tallytree_node tallytree_offline tallytree_dashboard tallytree_supervisor)

add_executable(tallytree main.cpp)
target_link_libraries(tallytree PRIVATE tallytree_cli)

include(${PROJECT_SOURCE_DIR}/deploy/package.cmake)
