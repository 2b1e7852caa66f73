cmake_minimum_required(VERSION 3.25)
project(tallytree VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(TALLYTREE_BUILD_TESTS "Build the tests, benchmarks and experiments" ON)
# Turning this off uses the system's cryptographic libraries, so their updates need no rebuild. See
# journal/runtime-cpu.md for the cost.
option(TALLYTREE_STATIC_LINK "Link OpenSSL, libsodium and IPsec-MB statically" ON)
set(TALLYTREE_SANITIZERS "" CACHE STRING "The value of -fsanitize, such as address,undefined")

if(TALLYTREE_SANITIZERS)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=${TALLYTREE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TALLYTREE_SANITIZERS})
else()
  # NDEBUG disables the assertions of libraries; TALLYTREE_ASSERT stays.
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
  if(TALLYTREE_STATIC_LINK)
    set(OPENSSL_USE_STATIC_LIBS ON)
    set(Boost_USE_STATIC_LIBS ON)
    find_library(SODIUM_LIBRARY libsodium.a REQUIRED)
  endif()
  add_compile_options(-fPIE -fno-plt)
  add_link_options(-pie -Wl,--gc-sections -Wl,-z,relro -Wl,-z,now)
  # For src/ only, so that tests compile quickly.
  set(product_options -O3)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    # src/cli/main.cpp checks for this instruction set.
    list(APPEND product_options -march=x86-64-v2)
  endif()
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
    list(APPEND product_options -flto=auto)
    add_link_options(-flto=auto -Werror=odr)
  endif()
endif()

find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
include_directories(src)

include(cmake/layers.cmake)
add_custom_target(check_layers
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src
          -P ${PROJECT_SOURCE_DIR}/cmake/check_layers.cmake)

# Defines the static library tallytree_<name> from the sources of the calling directory and of its
# subdirectories that have no CMakeLists.txt. The remaining arguments are its dependencies.
function(add_tallytree_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB list_files */CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    file(GLOB other_sources ${directory}/*.cpp)
    list(REMOVE_ITEM sources ${other_sources})
  endforeach()
  add_library(tallytree_${name} STATIC ${sources})
  target_compile_options(tallytree_${name} PRIVATE ${product_options})
  target_link_libraries(tallytree_${name} PUBLIC ${ARGN})
endfunction()

# Adds each direct subdirectory of `parent` that has a CMakeLists.txt. The remaining arguments
# are options of add_subdirectory.
function(add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory} ${ARGN})
  endforeach()
endfunction()

# With sanitizers, the default target builds only the libraries that the tests link.
if(TALLYTREE_SANITIZERS)
  set(layer_options EXCLUDE_FROM_ALL)
endif()
foreach(layer ${TALLYTREE_LAYERS})
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${layer}/CMakeLists.txt)
    add_subdirectory(src/${layer} ${layer_options})
  endif()
  add_subdirectories(src/${layer} ${layer_options})
endforeach()
add_dependencies(tallytree check_layers)

if(TALLYTREE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  add_subdirectories(tests)
  if(NOT TALLYTREE_SANITIZERS)
    add_subdirectories(bench)
    add_subdirectories(experiments)
  endif()
endif()
