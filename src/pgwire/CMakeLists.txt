find_package(OpenSSL REQUIRED)

spillway_library(pgwire LINKS spillway_sql spillway_io OpenSSL::SSL TEST_LINKS spillway_txn_testing)
