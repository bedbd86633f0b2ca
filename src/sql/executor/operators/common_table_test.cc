#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

const EngineOptions little_memory{.total_memory_bytes = 512 * KiB};

constexpr std::string_view with_numbers =
    "WITH numbers AS (SELECT n, md5(n::text) AS digest FROM generate_series(1, 20000) n) ";

TEST(CommonTable, RowsThatDoNotFitInMemoryAreReadBackWhole) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        // The first reader follows the rows as they come, and the second finds them in the file.
        EXPECT_EQ(
            sql(fmt::format("{} SELECT count(*), sum(n) FROM (TABLE numbers UNION ALL TABLE numbers) twice "
                            "WHERE digest = md5(n::text)",
                            with_numbers)),
            "40000|400020000");
      },
      little_memory);
}

TEST(CommonTable, AReaderKeepsItsRowAndItsPlaceWhenAnotherMakesTheRowsSpill) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        // The subquery first runs at the hundredth row, and reads to the end.
        EXPECT_EQ(sql(fmt::format("{} SELECT count(*), sum(n) FROM numbers WHERE (n < 100 OR "
                                  "n <= (SELECT max(n) FROM numbers)) AND digest = md5(n::text)",
                                  with_numbers)),
                  "20000|200010000");
      },
      little_memory);
}

TEST(CommonTable, AnEndlessRecursionFailsUnlessItsReaderStops) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        const std::string endless = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) ";
        EXPECT_EQ(sql(endless + "SELECT count(*) FROM r"), "53200");
        sql.must("BEGIN; DECLARE c CURSOR FOR " + endless + "TABLE r");
        EXPECT_EQ(sql("FETCH 2 FROM c"), "1;2");
        EXPECT_EQ(sql("FETCH 2 FROM c"), "3;4");
      },
      little_memory);
}

TEST(CommonTable, ASecondReaderOfAnEntryThatHasFailedGetsItsError) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
    // The join looks ahead to the third row and keeps its error for later. If the subquery could go on from
    // there, it would count three rows of four, and the LIMIT would hide that anything went wrong.
    EXPECT_EQ(sql("WITH w AS (SELECT n, 1 / (n - 3) FROM generate_series(1, 4) n) "
                  "SELECT (SELECT count(*) FROM w) FROM w JOIN t ON id = n WHERE id + n = 4 LIMIT 1"),
              "22012");
  });
}

TEST(CommonTable, ARecursionReadsEachRoundThroughAnIndex) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE account (id int PRIMARY KEY, parent int)");
    EXPECT_THAT(sql("EXPLAIN WITH RECURSIVE up (id) AS (SELECT 7 UNION SELECT parent FROM account JOIN up "
                    "USING (id)) "
                    "TABLE up"),
                testing::HasSubstr("Index Scan using account_pkey"));
  });
}

}  // namespace
}  // namespace spillway::sql
