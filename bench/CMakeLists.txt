add_library(bench_processes STATIC processes.cc)
target_include_directories(bench_processes PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(bench_processes PUBLIC spillway_memory spillway_storage)

add_executable(pool_bench pool/main.cc)
target_link_libraries(pool_bench PRIVATE bench_processes spillway_pool)

add_executable(directory_bench directory/main.cc)
target_link_libraries(directory_bench PRIVATE bench_processes spillway_pool)

add_executable(memory_node_bench memory_node/main.cc)
target_link_libraries(memory_node_bench PRIVATE spillway_memory)

add_executable(storage_bench storage/main.cc storage/node_process.cc storage/redo_load.cc)
target_link_libraries(storage_bench PRIVATE bench_processes)

add_executable(store_share_bench storage/made_up_log.cc storage/share.cc)
target_link_libraries(store_share_bench PRIVATE bench_processes mimalloc)

add_executable(store_restart_bench storage/restart.cc)
target_link_libraries(store_restart_bench PRIVATE bench_processes mimalloc)

add_executable(engine_bench engine/ledger.cc engine/main.cc engine/node_processes.cc)
target_link_libraries(engine_bench PRIVATE bench_processes spillway_txn_testing mimalloc)

find_package(benchmark REQUIRED)
add_executable(io_bench io/main.cc)
target_link_libraries(io_bench PRIVATE spillway_io benchmark::benchmark)

add_executable(redo_bench redo/main.cc)
target_link_libraries(redo_bench PRIVATE spillway_page benchmark::benchmark)

add_executable(sql_bench sql/main.cc)
target_link_libraries(sql_bench PRIVATE spillway_sql_testing benchmark::benchmark mimalloc)

add_executable(blank_pages blank_pages/main.cc)
target_link_libraries(blank_pages PRIVATE spillway_cli)

add_executable(pump pump/main.cc pump/payment_redo.cc pump/pump.cc)
target_include_directories(pump PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(pump PRIVATE spillway_cli $<$<NOT:$<BOOL:${SPILLWAY_SANITIZER}>>:mimalloc>)

file(GLOB load_generator_sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS load_generator/*.cc)
add_executable(load_generator ${load_generator_sources})
spillway_compile_by_folder(load_generator "${load_generator_sources}")
target_include_directories(load_generator PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(load_generator PRIVATE spillway_io pq re2 mimalloc)
