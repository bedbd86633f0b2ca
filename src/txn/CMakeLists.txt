spillway_library(txn LINKS spillway_btree spillway_storage
                     TEST_LINKS spillway_storage_testing spillway_log_testing spillway_memory_testing)
