# Also a project of its own, against an installed Spillway: see docs/guide/library.md.
cmake_minimum_required(VERSION 3.25)
if(NOT TARGET Spillway::spillway)
  project(SpillwayExamples LANGUAGES CXX)
  find_package(Spillway REQUIRED)
endif()

foreach(example embedded ledger)
  add_executable(${example}_example ${example}.cc)
  target_link_libraries(${example}_example PRIVATE Spillway::spillway)
endforeach()
add_test(NAME ledger_example COMMAND ledger_example)
