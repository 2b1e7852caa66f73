# Each subdirectory <name> becomes the executable <name>_test, linked against tallytree_<name>.
file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(name ${entries})
  if(IS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${name})
    file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE tallytree_${name} GTest::gmock GTest::gtest_main
                          rapidcheck)
    add_test(NAME unit.${name} COMMAND ${name}_test)
  endif()
endforeach()
