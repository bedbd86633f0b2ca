#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using testing::ContainsRegex;

std::string analyzed(TestSession& sql, std::string_view statement) {
  return sql(fmt::format("EXPLAIN (ANALYZE, TIMING OFF, BUFFERS OFF, SUMMARY OFF, COSTS OFF) {}", statement));
}

void with_table(const std::function<void(TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i % 5 FROM generate_series(1, "
        "20) i");
    story(sql);
  });
}

TEST(ExplainAnalyze, CountsTheRowsAndTheLoopsOfEachStep) {
  with_table([](TestSession& sql) {
    EXPECT_THAT(
        analyzed(sql, "SELECT count(*) FROM t a JOIN t b ON b.id = a.n + 1 WHERE a.id <= 6"),
        ContainsRegex(R"(^Aggregate \(actual rows=1 loops=1\);.*Nested Loop \(actual rows=6 loops=1\);)"
                      R"(.* \(actual rows=6 loops=1\);.* \(actual rows=1 loops=6\))"));
    EXPECT_THAT(analyzed(sql, "SELECT (SELECT max(n) FROM t) FROM t WHERE id = 99"),
                ContainsRegex(R"(SubPlan 1;.*Aggregate \(never executed\))"));
    EXPECT_THAT(sql("EXPLAIN ANALYZE SELECT * FROM t WHERE n = 1"),
                ContainsRegex(
                    R"(actual time=[0-9.]+ rows=4 loops=1\);.*Pages: local hits=[1-9].*;Execution Time: )"));
  });
}

TEST(ExplainAnalyze, CarriesAWriteOutWhereExplainAloneDoesNot) {
  with_table([](TestSession& sql) {
    sql.must("EXPLAIN DELETE FROM t");
    EXPECT_THAT(analyzed(sql, "UPDATE t SET n = 100 WHERE id = 1"),
                ContainsRegex(R"(^Update on t \(actual rows=0 loops=1\);.* \(actual rows=1 loops=1\))"));
    EXPECT_EQ(sql("SELECT count(*), max(n) FROM t"), "20|100");
    EXPECT_EQ(sql("EXPLAIN ANALYZE UPDATE t SET n = 1 / n"), "22012");
    EXPECT_EQ(sql("BEGIN READ ONLY; EXPLAIN ANALYZE DELETE FROM t"), "25006");
  });
}

}  // namespace
}  // namespace spillway::sql
