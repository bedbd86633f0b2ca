find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)

# The static library, so that the linker can send its allocations through parser/library.cc.
find_library(PG_QUERY_ARCHIVE libpg_query.a REQUIRED)
set(supervised palloc pstrdup MemoryContextAllocZero MemoryContextAllocZeroAligned
               pg_query__parse_result__get_packed_size pthread_key_create)
list(TRANSFORM supervised PREPEND "LINKER:--wrap=")

spillway_library(sql
  LINKS spillway_txn ${PG_QUERY_ARCHIVE} pq mpfr gmp idn re2 OpenSSL::Crypto absl::flat_hash_map absl::strings absl::time
        nlohmann_json::nlohmann_json
  TEST_LINKS spillway_txn_testing)
target_link_options(spillway_sql INTERFACE ${supervised})
