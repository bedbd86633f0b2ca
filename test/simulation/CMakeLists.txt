file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(simulation_test ${sources})
target_link_libraries(simulation_test PRIVATE spillway_storage GTest::gtest_main)
spillway_add_sharded_test(simulation_test 16)
