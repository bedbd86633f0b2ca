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
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE spillway_${name}_testing GTest::gmock_main)
    # About three files to a shard, so that no shard outlasts the others by much under a sanitizer.
    list(LENGTH tests files)
    math(EXPR shards "4 + ${files} / 3")
    spillway_add_sharded_test(${name}_test ${shards})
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

# Compiles the files of each folder as one unit, since most of the time goes into the headers that they share
# (journal/build-time.md). So two files of a folder cannot use the same name for something private.
function(spillway_compile_by_folder target sources)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${SPILLWAY_COMPILE_BY_FOLDER} UNITY_BUILD_MODE GROUP)
  foreach(source IN LISTS sources)
    cmake_path(GET source PARENT_PATH folder)
    string(MAKE_C_IDENTIFIER "${target}/${folder}" group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# Registers a GoogleTest binary with CTest in several shards, so that its cases run side by side.
function(spillway_add_sharded_test target shards)
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${target}.${shard} COMMAND ${target} --gtest_brief=1)
    set_tests_properties(${target}.${shard} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()
