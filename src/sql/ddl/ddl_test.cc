#include "base/testing/status_matchers.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(Ddl, ACommittedSchemaOutlivesACrashAndAnUncommittedOneLeavesNothing) {
  with_engine([](TestEngine& engine) {
    {
      TestSession sql(engine);
      sql.must(R"(
          CREATE TABLE kept (id serial, name varchar(3) DEFAULT 'x' CHECK (name <> 'no'), UNIQUE (id));
          INSERT INTO kept DEFAULT VALUES;
          ALTER TABLE kept ADD COLUMN late int DEFAULT 7)");
      sql.must("BEGIN; CREATE TABLE lost (id int); DROP TABLE kept");
    }
    engine.restart();
    TestSession sql(engine);
    EXPECT_EQ(sql("SELECT * FROM lost"), "42P01");
    EXPECT_EQ(sql("INSERT INTO kept (name) VALUES ('new') RETURNING id > 1"), "t");
    EXPECT_EQ(sql("SELECT name, late FROM kept"), "x|7;new|7");
    EXPECT_EQ(sql("INSERT INTO kept (name) VALUES ('no')"), "23514");
    EXPECT_EQ(sql("INSERT INTO kept (name) VALUES ('long')"), "22001");
    EXPECT_EQ(sql("INSERT INTO kept (id) VALUES (1)"), "23505");
  });
}

TEST(Ddl, ItIsPrivateUntilCommitAndASavepointUndoesIt) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must("BEGIN; CREATE TABLE t (a int); INSERT INTO t VALUES (1); SAVEPOINT s; ALTER TABLE t ADD b int");
    EXPECT_EQ(sql("SELECT * FROM t"), "1|NULL");
    EXPECT_EQ(other("SELECT * FROM t"), "42P01");
    sql.must("DROP TABLE t; ROLLBACK TO s");
    other.start_blocked("CREATE TABLE t (rival int)");
    sql.must("COMMIT");
    EXPECT_EQ(other.finish(), "42P07");
    EXPECT_EQ(other("SELECT * FROM t"), "1");
  });
}

TEST(Ddl, AWriterThatWaitedForCreateIndexMaintainsTheNewIndex) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession writer(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY, v int)");
    writer.must("INSERT INTO t VALUES (1, 5)");
    sql.must("BEGIN; CREATE INDEX ON t (v)");
    writer.start_blocked("INSERT INTO t VALUES (2, 5)");
    sql.must("COMMIT");
    EXPECT_EQ(writer.finish(), "INSERT 0 1");
    EXPECT_EQ(sql("SELECT id FROM t WHERE v = 5"), "1;2");
  });
}

TEST(Ddl, AnIndexBuiltUnderAnOldSnapshotMissesNoRow) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession writer(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY, v int)");
    sql.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    writer.must("INSERT INTO t VALUES (1, 5)");
    sql.must("CREATE INDEX ON t (v); COMMIT");
    EXPECT_EQ(sql("SELECT id FROM t WHERE v = 5"), "1");
  });
}

TEST(Ddl, AnIndexIsNotReadUnderASnapshotOlderThanItsRows) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession writer(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 5)");
    const auto after_indexing = [&](std::string_view rival, std::string_view query) {
      sql.must("SET statement_timeout = '1s'; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      writer.must(rival);
      sql.must("CREATE UNIQUE INDEX ON t (v)");
      std::string answer = sql(query);
      sql.must("ROLLBACK");
      return answer;
    };
    EXPECT_EQ(after_indexing("SELECT 1", "SELECT v FROM t WHERE v = 5"), "5");
    EXPECT_EQ(after_indexing("UPDATE t SET v = 6", "SELECT v FROM t WHERE v = 6"), "");
    EXPECT_EQ(after_indexing("INSERT INTO t VALUES (2, 7)", "SELECT v FROM t WHERE v = 7"), "");
    EXPECT_EQ(after_indexing("DELETE FROM t WHERE id = 2", "SELECT v FROM t WHERE v = 7"), "7");
    EXPECT_EQ(after_indexing("SELECT 1", "INSERT INTO t VALUES (4, 6) ON CONFLICT (v) DO UPDATE SET id = 4"),
              "INSERT 0 1");
    EXPECT_EQ(after_indexing("INSERT INTO t VALUES (3, 8)",
                             "INSERT INTO t VALUES (4, 8) ON CONFLICT (v) DO UPDATE SET id = 4"),
              "40001");
  });
}

TEST(Ddl, DropWaitsForAReaderAndAReaderThatWaitedFindsTheTablesSuccessor) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession reader(engine);
    sql.must("CREATE TABLE t (a int)");
    reader.must("BEGIN; SELECT * FROM t");
    sql.start_blocked("BEGIN; DROP TABLE t; CREATE TABLE t (b text); INSERT INTO t VALUES ('new')");
    reader.must("COMMIT");
    sql.finish();
    reader.start_blocked("SELECT * FROM t");
    sql.must("COMMIT");
    EXPECT_EQ(reader.finish(), "new");
  });
}

TEST(Ddl, KeysAreBuiltOnATableLargerThanTheWriteSetThePoolAndTheSortMemory) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must("CREATE TABLE t (id int, v int, padding text)");
        sql.must(
            "INSERT INTO t SELECT n * 7919 % 20000, n % 100, repeat('x', 200) "
            "FROM generate_series(1, 20000) n");
        sql.must("CREATE INDEX ON t (v)");
        EXPECT_EQ(sql("CREATE UNIQUE INDEX ON t (v)"), "23505");
        EXPECT_EQ(sql("ALTER TABLE t ADD PRIMARY KEY (v)"), "23505");
        sql.must("ALTER TABLE t ADD PRIMARY KEY (id)");
        EXPECT_EQ(sql("SELECT count(*), min(id), max(id) FROM t"), "20000|0|19999");
        EXPECT_EQ(sql("SELECT count(*) FROM t WHERE v = 42"), "200");
        EXPECT_EQ(sql("INSERT INTO t VALUES (NULL)"), "23502");
        EXPECT_OK(engine.database()->verify());
      },
      {.total_memory_bytes = 256 * KiB}, {.frames = 128, .limits = txn::tiny_limits});
}

TEST(Ddl, ANewColumnGivesOldRowsItsDefaultAndMustSuitThem) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
    EXPECT_EQ(sql("ALTER TABLE t ADD a int NOT NULL"), "23502");
    EXPECT_EQ(sql("ALTER TABLE t ADD a int DEFAULT 0 CHECK (a > 0)"), "23514");
    EXPECT_EQ(sql("ALTER TABLE t ADD a int DEFAULT 0 UNIQUE"), "23505");
    sql.must("ALTER TABLE t ADD a text NOT NULL DEFAULT 'old', ADD b int; UPDATE t SET b = 5 WHERE id = 2");
    EXPECT_EQ(sql("SELECT * FROM t"), "1|old|NULL;2|old|5");
    sql.must("ALTER TABLE t ADD n serial");
    EXPECT_EQ(sql("SELECT * FROM t"), "1|old|NULL|1;2|old|5|2");
  });
}

TEST(Ddl, SequencesIgnoreRollbackButTruncateRestartObeysIt) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id smallint GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5))");
    const auto next = [&] { return sql("INSERT INTO t DEFAULT VALUES RETURNING id"); };
    sql.must("BEGIN; INSERT INTO t DEFAULT VALUES; TRUNCATE t RESTART IDENTITY; ROLLBACK");
    EXPECT_EQ(next(), "15");
    EXPECT_EQ(sql("INSERT INTO t VALUES (1)"), "428C9");
    sql.must("TRUNCATE t RESTART IDENTITY");
    EXPECT_EQ(next(), "10");
    EXPECT_EQ(sql("SELECT setval(pg_get_serial_sequence('t', 'id'), 32760), nextval('t_id_seq'), "
                  "currval('t_id_seq')"),
              "32760|32765|32765");
    EXPECT_EQ(next(), "2200H");
  });
}

TEST(Ddl, MistakesGetPostgresCodesAndMissingFeaturesGet0A000) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"CREATE TABLE t_pkey ()", "42P07"},
      {"CREATE TABLE IF NOT EXISTS t ()", "CREATE TABLE"},
      {"CREATE TABLE u (a int, a int)", "42701"},
      {"CREATE TABLE u (a int PRIMARY KEY, b int PRIMARY KEY)", "42P16"},
      {"CREATE TABLE u (a int DEFAULT 'x')", "22P02"},
      {"CREATE TABLE u (a int CHECK (b > 0))", "42703"},
      {"CREATE TABLE u (a int UNIQUE DEFERRABLE)", "0A000"},
      {"DROP INDEX t_pkey", "2BP01"},
      {"DROP INDEX t", "42809"},
      {"DROP INDEX nothing", "42704"},
      {"DROP TABLE IF EXISTS nothing", "DROP TABLE"},
      {"VACUUM nothing", "42P01"},
      {"VACUUM; SELECT 1", "25001"},
  };
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY)");
    for (const auto& [statement, answer] : cases) EXPECT_EQ(sql(statement), answer) << statement;
  });
}

}  // namespace
}  // namespace spillway::sql
