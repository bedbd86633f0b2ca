find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)

spillway_library(sql
  LINKS spillway_txn gmp pg_query re2 OpenSSL::Crypto absl::flat_hash_map absl::strings absl::time
  TEST_LINKS spillway_txn_testing)
