// Temporary tables beside other sessions, and what they leave behind.
#include "base/testing/status_matchers.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TreeId tree_read_by(TestSession& sql, std::string_view query) {
  return sql.prepare(query)->plan().tables.front();
}

bool tree_exists(TestEngine& engine, TreeId tree) {
  Transaction transaction((*engine).database());
  CHECK_OK(transaction.begin({}));
  return transaction.lock_tree(tree, LockMode::shared).ok();
}

TEST(TemporaryTables, OthersSeeNeitherThemNorAChangeOfTheSchema) {
  with_engine([](TestEngine& engine) {
    TestSession one(engine);
    TestSession other(engine);
    other.must("CREATE TABLE t AS SELECT 1 AS n");
    const SchemaVersion version = other.prepare("TABLE t")->plan().schema->version();
    one.must("CREATE TEMP TABLE t AS SELECT 2 AS n");
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(one("TABLE t"), "2");
      EXPECT_EQ(other("TABLE t"), "1");
    }
    EXPECT_EQ(other("TABLE pg_temp.t"), "42P01");
    EXPECT_EQ(other.prepare("TABLE t")->plan().schema->version(), version);
  });
}

TEST(TemporaryTables, TwoOpenTransactionsMayUseTheSameNames) {
  with_engine([](TestEngine& engine) {
    TestSession one(engine);
    TestSession other(engine);
    for (const char* statement :
         {"SET lock_timeout = '1s'", "BEGIN", "CREATE TEMP TABLE t (id serial PRIMARY KEY, n int)",
          "INSERT INTO t (n) VALUES (1)", "CREATE INDEX ON t (n)", "ALTER TABLE t RENAME TO u",
          "CREATE TEMP SEQUENCE s", "ALTER SEQUENCE s RESTART 5", "ALTER TABLE u ADD m int", "TRUNCATE u",
          "DROP TABLE u", "COMMIT"}) {
      one.must(statement);
      other.must(statement);
    }
  });
}

TEST(TemporaryTables, TheirTreesGoWithTheSessionOrElseWithThePrimary) {
  with_engine([](TestEngine& engine) {
    for (const bool ends_cleanly : {true, false}) {
      TreeId tree{};
      {
        TestSession sql(engine);
        sql.must("CREATE TEMP TABLE t (n int); INSERT INTO t VALUES (1)");
        sql.must("ALTER TABLE t ALTER n TYPE text");
        tree = tree_read_by(sql, "TABLE t");
        if (ends_cleanly) sql->close();
      }
      EXPECT_EQ(tree_exists(engine, tree), !ends_cleanly);
      engine.restart();
      EXPECT_FALSE(tree_exists(engine, tree));
    }
  });
}

TEST(TemporaryTables, TheyTakeAPrivilegeAndBelongToTheRoleThatMadeThem) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(
        "CREATE ROLE ann; CREATE ROLE bob; SET ROLE ann; CREATE TEMP TABLE t (id serial); CREATE INDEX ON t "
        "(id)");
    EXPECT_EQ(sql("INSERT INTO pg_temp.t DEFAULT VALUES RETURNING id"), "1");
    EXPECT_EQ(sql("SET ROLE bob; TABLE t"), "42501");
    sql.must("RESET ROLE; REVOKE TEMPORARY ON DATABASE spillway FROM PUBLIC");
    EXPECT_EQ(sql("SET ROLE bob; CREATE TEMP TABLE u ()"), "42501");
  });
}

TEST(TemporaryTables, OthersCannotDropWhatTheyUse) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must("CREATE TYPE e AS ENUM ('a'); CREATE DOMAIN d AS int; CREATE SEQUENCE q");
    sql.must("CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'");
    sql.must("CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'");
    sql.must("CREATE TEMP TABLE t (e e, d d, n int DEFAULT nextval('q') CHECK (n = one()))");
    sql.must("CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION pass()");
    for (const std::string used :
         {"TYPE e", "DOMAIN d", "SEQUENCE q", "FUNCTION one", "FUNCTION pass", "SCHEMA public"}) {
      EXPECT_EQ(other("DROP " + used), "2BP01") << used;
      EXPECT_EQ(other("DROP " + used + " CASCADE"), "0A000") << used;
    }
    EXPECT_EQ(sql("INSERT INTO t VALUES ('a', 2) RETURNING e, d, n"), sql("SELECT 'a', 2, 1"));
    sql.must("DROP TYPE e CASCADE; DROP TABLE t");
    other.must("DROP SCHEMA public CASCADE");
  });
}

}  // namespace
}  // namespace spillway::sql
