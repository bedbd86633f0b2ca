#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr std::string_view columns =
    "SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped";

void with_report(const std::function<void(TestSession&, TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession report(engine);
    TestSession migration(engine);
    migration.must("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)");
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    story(report, migration);
  });
}

TEST(SnapshotSchema, TheCatalogStaysAsItWasHoweverManyChangesFollow) {
  with_report([](TestSession& report, TestSession& migration) {
    for (const char column : {'c', 'd', 'e'}) migration.must(fmt::format("ALTER TABLE t ADD {} int", column));
    EXPECT_EQ(report(columns), "a;b");
    EXPECT_EQ(report("SELECT a, b, e FROM t"), "1|2|NULL");
    report.must("COMMIT");
    EXPECT_EQ(report(columns), "a;b;c;d;e");
  });
}

TEST(SnapshotSchema, WhoeverHasReadItCannotUseATableWhoseNamesHaveChanged) {
  with_report([](TestSession& report, TestSession& migration) {
    EXPECT_EQ(report(columns), "a;b");
    migration.must("ALTER TABLE t DROP b; ALTER TABLE t ADD b int");
    EXPECT_EQ(report("SELECT a, b FROM t"), "40001");
    report.must("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ");
    EXPECT_EQ(report(columns), "a;b");
    EXPECT_EQ(report("SELECT a, b FROM t"), "1|NULL");
  });
}

TEST(SnapshotSchema, AReportThatHasNotReadItFollowsARename) {
  with_report([](TestSession& report, TestSession& migration) {
    migration.must("ALTER TABLE t RENAME b TO c");
    EXPECT_EQ(report("SELECT c FROM t"), "2");
  });
}

TEST(SnapshotSchema, ATransactionSeesItsOwnChangesAndThoseThatTheyBuildOn) {
  with_report([](TestSession& report, TestSession& migration) {
    migration.must("ALTER TABLE t ADD c int");
    report.must("SAVEPOINT s; CREATE VIEW v AS SELECT c FROM t");
    EXPECT_EQ(report(columns), "a;b;c");
    report.must("ROLLBACK TO s");
    EXPECT_EQ(report(columns), "a;b");
  });
}

TEST(SnapshotSchema, AnArgumentOfADescribingFunctionRunsByThePresentSchema) {
  with_report([](TestSession& report, TestSession& migration) {
    migration.must(R"(ALTER TABLE t ADD c int DEFAULT 5; CREATE FUNCTION pay() RETURNS oid LANGUAGE sql
                      AS 'INSERT INTO t VALUES (3, 4); SELECT 23::oid')");
    EXPECT_EQ(report("SELECT format_type(pay(), NULL), pg_get_indexdef(pay())"), "integer|NULL");
    report.must("COMMIT");
    EXPECT_EQ(report("SELECT count(*) FROM t WHERE b = 4 AND c = 5"), "2");
  });
}

}  // namespace
}  // namespace spillway::sql
