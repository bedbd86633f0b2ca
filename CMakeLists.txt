cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER)
  set(CMAKE_CXX_COMPILER clang++-19)
  set(CMAKE_C_COMPILER clang-19)
endif()
project(Spillway VERSION 0.5.1 LANGUAGES C CXX)

include(cmake/compiler.cmake)
include(cmake/profile.cmake)
include(cmake/units.cmake)
include(cmake/targets.cmake)
enable_testing()

# From the bottom up: a layer may use only those before it.
foreach(layer base io page log storage backup memory pool btree txn sql pgwire gateway cluster cli)
  add_subdirectory(src/${layer})
endforeach()

include(cmake/install.cmake)
add_subdirectory(examples)
add_subdirectory(test)
if(SPILLWAY_SANITIZER STREQUAL "")
  add_subdirectory(bench)
endif()
