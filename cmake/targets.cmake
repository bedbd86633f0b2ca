find_package(GTest REQUIRED)
find_package(Threads REQUIRED)

# spillway_library(<name> [LINKS <library>...] [TEST_LINKS <library>...])
#
# Makes three targets from the files in and below the calling folder:
#   spillway_<name>          the layer itself
#   spillway_<name>_testing  fixtures for this and higher layers' tests, from testing/
#   <name>_test              every *_test.cc
function(spillway_library name)
  cmake_parse_arguments(ARG "" "" "LINKS;TEST_LINKS" ${ARGN})
  file(GLOB_RECURSE sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(^|/)main\\.cc$")
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  set(fixtures ${sources})
  list(FILTER fixtures INCLUDE REGEX "(^|/)testing/")
  list(FILTER sources EXCLUDE REGEX "(^|/)testing/")

  spillway_add_sources(spillway_${name} "${sources}" "${ARG_LINKS}")
  spillway_compile_by_folder(spillway_${name} "${sources}")
  target_compile_options(spillway_${name} PRIVATE ${SPILLWAY_WHOLE_PROGRAM_COMPILE_OPTIONS})
  spillway_add_sources(spillway_${name}_testing "${fixtures}"
                       "spillway_${name};${ARG_TEST_LINKS};GTest::gmock")
  if(tests)
    # Many shards, so that none outlasts the others by much under a sanitizer.
    list(LENGTH tests files)
    math(EXPR shards "4 + ${files} * 2 / 3")
    spillway_test(${name}_test "${tests}" ${shards} spillway_${name}_testing)
  endif()
endfunction()

function(spillway_add_sources target sources links)
  if(sources)
    add_library(${target} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>
                                                $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(${target} ${scope} ${links})
endfunction()

# spillway_test(<target> <files> <shards> <library>...) makes a program of GoogleTest cases, and registers it with CTest
# in several shards, so that its cases run side by side.
function(spillway_test target files shards)
  add_executable(${target})
  spillway_compile_tests(${target} "${files}")
  target_link_libraries(${target} PRIVATE ${ARGN} unit_test_main)
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${target}.${shard} COMMAND ${target} --gtest_brief=1)
    set_tests_properties(${target}.${shard} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()
