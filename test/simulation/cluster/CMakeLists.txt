file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_executable(cluster_simulation ${sources})
target_link_libraries(cluster_simulation PRIVATE spillway_cli spillway_memory_testing)

add_executable(bank_model_test model.cc model_test.cc)
target_link_libraries(bank_model_test PRIVATE spillway_base GTest::gmock_main)
spillway_add_sharded_test(bank_model_test 1)
