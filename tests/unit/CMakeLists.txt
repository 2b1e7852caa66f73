# Each subdirectory <name> becomes the executable <name>_test, linked against tallytree_<name>.
file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
if(TALLYTREE_SANITIZERS STREQUAL "thread")
  # These tests and their libraries start no thread, so TSan has nothing to check.
  list(REMOVE_ITEM entries auth config filter gateway plan raft replica resp root tree wire)
endif()
foreach(name ${entries})
  if(IS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${name})
    file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
    if(name MATCHES "^(plan|storage)$")
      list(APPEND sources ../support/system_call_hook.cpp)
    elseif(name MATCHES "^(replica|shard)$")
      list(APPEND sources raft/scripted_replica.cpp)
    endif()
    if(TALLYTREE_SANITIZERS)
      # It tests glibc's malloc, which a sanitizer replaces.
      list(FILTER sources EXCLUDE REGEX "/heap_reserve_test\\.cpp$")
    endif()
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE tallytree_${name} GTest::gmock GTest::gtest_main
                          rapidcheck)
    add_test(NAME unit.${name} COMMAND ${name}_test)
  endif()
endforeach()
# A shard leader serves only once it has joined the root.
target_link_libraries(shard_test PRIVATE tallytree_root)
target_link_libraries(gateway_test PRIVATE tallytree_root tallytree_shard)
