add_executable(ledger_example ledger.cc)
target_link_libraries(ledger_example PRIVATE spillway_txn)
add_test(NAME ledger_example COMMAND ledger_example)
