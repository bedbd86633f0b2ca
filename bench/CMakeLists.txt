add_executable(pool_bench pool/main.cc)
target_link_libraries(pool_bench PRIVATE spillway_pool)
