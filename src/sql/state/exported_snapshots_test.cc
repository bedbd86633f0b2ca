#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

std::string import_into(TestSession& sql, std::string_view name, std::string_view level = "REPEATABLE READ") {
  sql.must(fmt::format("ROLLBACK; BEGIN ISOLATION LEVEL {}", level));
  return sql(fmt::format("SET TRANSACTION SNAPSHOT '{}'", name));
}

constexpr std::string_view two_rows =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";

TEST(ExportedSnapshots, ShowTheExportersMomentWithoutItsWritesAndOutlastIt) {
  for (const std::string_view level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    const auto story = [&](TestEngine& engine) {
      TestSession exporter(engine), importer(engine), clerk(engine);
      clerk.must(two_rows);
      clerk.must("CREATE TABLE filler (memo text)");
      exporter.must(fmt::format("BEGIN ISOLATION LEVEL {}; INSERT INTO t VALUES (3, 0)", level));
      const std::string name = exporter("SELECT pg_export_snapshot()");
      clerk.must("UPDATE t SET n = 7 WHERE id = 1");
      EXPECT_EQ(import_into(importer, name), "SET");
      exporter.must("COMMIT");
      for (int round = 0; round < 60; ++round)  // Three times the log's tail.
        clerk.must("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 50)");
      EXPECT_EQ(importer("SELECT * FROM t"), "1|0;2|0");

      const std::string passed_on = importer("SELECT pg_export_snapshot()");
      EXPECT_EQ(import_into(exporter, name), "22023");
      EXPECT_EQ(import_into(exporter, passed_on), "SET");
      EXPECT_EQ(exporter("SELECT * FROM t"), "1|0;2|0");
    };
    with_engine(story, {}, {.tail_bytes = 1 * MiB});
  }
}

TEST(ExportedSnapshots, ChangesFromBeforeTheImportAreConflicts) {
  with_engine([](TestEngine& engine) {
    TestSession exporter(engine), importer(engine);
    exporter.must(two_rows);
    const std::string name = exporter("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT pg_export_snapshot()");
    importer.must("UPDATE t SET n = 7 WHERE id = 1");
    EXPECT_EQ(import_into(importer, name), "SET");
    EXPECT_EQ(importer("UPDATE t SET n = n + 1 WHERE id = 1"), "40001");
    EXPECT_EQ(import_into(importer, name, "SERIALIZABLE"), "SET");
    EXPECT_EQ(importer("UPDATE t SET n = (SELECT sum(n) FROM t) + 1 WHERE id = 2; COMMIT"), "40001");
  });
}

TEST(ExportedSnapshots, AreRefusedWherePostgresRefusesThem) {
  with_engine([](TestEngine& engine) {
    TestSession exporter(engine), sql(engine);
    sql.must("CREATE DATABASE other");
    const std::string name = exporter("BEGIN; SELECT pg_export_snapshot()");
    const std::string set = fmt::format("SET TRANSACTION SNAPSHOT '{}'", name);
    EXPECT_EQ(import_into(sql, "nonsense"), "22023");
    EXPECT_EQ(import_into(sql, name, "READ COMMITTED"), "0A000");
    for (const std::string_view first : {"SELECT 1", "SAVEPOINT s", "CREATE TABLE t ()", set.c_str()})
      EXPECT_EQ(sql(fmt::format("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; {}; {}", first, set)),
                "25001");
    TestSession stranger(engine, "other");
    EXPECT_EQ(import_into(stranger, name), "0A000");
    EXPECT_EQ(sql("ROLLBACK; BEGIN; SAVEPOINT s; SELECT pg_export_snapshot()"), "25001");
    EXPECT_EQ(exporter("SELECT 1 / 0"), "22012");
    EXPECT_EQ(import_into(sql, name), "22023");
  });
}

}  // namespace
}  // namespace spillway::sql
