file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_executable(cluster_simulation ${sources})
target_link_libraries(cluster_simulation PRIVATE spillway_cli spillway_memory_testing)
