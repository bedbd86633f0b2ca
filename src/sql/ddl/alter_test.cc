#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(Alter, EverydayChangesTouchNoRowAndOutliveACrash) {
  with_engine([](TestEngine& engine) {
    std::optional<TestSession> sql(std::in_place, engine);
    sql->must(
        "CREATE TABLE t (id int PRIMARY KEY, gone uuid NOT NULL, amount int NOT NULL CHECK (amount > 0), "
        "name varchar(9), memo text NOT NULL); CREATE INDEX ON t (amount); "
        "INSERT INTO t SELECT n, gen_random_uuid(), n, 'old', repeat('m', 500) FROM generate_series(1, 2000) "
        "n");
    const auto pages_read = [&] { return engine.database()->statistics().local_hits; };
    for (const char* action :
         {"DROP gone", "ADD added int NOT NULL DEFAULT 7", "ALTER added DROP NOT NULL",
          "ALTER memo DROP NOT NULL", "ALTER amount TYPE bigint, ALTER id TYPE bigint",
          "ALTER name TYPE text USING name::text", "RENAME amount TO cents", "ALTER name SET DEFAULT 'new'",
          "ADD CHECK (id > 1) NOT VALID", "RENAME TO u"}) {
      const uint64_t before = pages_read();
      sql->must(fmt::format("ALTER TABLE t {}", action));
      EXPECT_LT(pages_read() - before, 40) << action;  // The table has 70 leaves.
    }
    sql->must("ALTER TABLE u ALTER name SET NOT NULL");
    sql->must("INSERT INTO u (id, cents, added) VALUES (5000000000, 6000000000, NULL)");

    sql.reset();
    engine.restart();
    TestSession& again = sql.emplace(engine);
    EXPECT_EQ(again("SELECT id, cents, name, length(memo), added FROM u WHERE cents >= 2000 ORDER BY cents"),
              "2000|2000|old|500|7;5000000000|6000000000|new|NULL|NULL");
    EXPECT_EQ(again("UPDATE u SET cents = 0 WHERE id = 2"), "23514");
    EXPECT_EQ(again("ALTER TABLE u VALIDATE CONSTRAINT t_id_check"), "23514");
  });
}

TEST(Alter, AnOlderSnapshotSeesNullsInColumnsThatHaveSinceBecomeNotNull) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession report(engine);
    sql.must(
        "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n); INSERT INTO t VALUES (1, 1), (2, "
        "NULL)");
    sql.must(
        "CREATE TABLE full_row (a int, b int, c text, d numeric); INSERT INTO full_row VALUES (1, 1, '1', "
        "1)");
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql.must("DELETE FROM t");
    sql.must("ALTER TABLE t ALTER n SET NOT NULL, ADD memo text NOT NULL, ADD amount numeric NOT NULL");
    // Those places of the row must not keep what the statement before has left there.
    EXPECT_EQ(report("SELECT * FROM full_row"), "1|1|1|1");
    EXPECT_EQ(report("SELECT * FROM t"), "1|1|NULL|NULL;2|NULL|NULL|NULL");
    EXPECT_EQ(report("SELECT count(memo), count(amount) FROM t"), "0|0");
    EXPECT_EQ(report("SELECT id FROM t ORDER BY n NULLS FIRST LIMIT 1"), "2");
    EXPECT_EQ(sql("INSERT INTO t VALUES (3, 3, NULL, 3)"), "23502");
  });
}

}  // namespace
}  // namespace spillway::sql
