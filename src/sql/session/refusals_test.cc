// The heap may refuse a block anywhere in a statement. These refuse each block in turn, whatever its size,
// and then look at the session and at the data.
#include "base/memory_account.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

// The only other thread here is the parser's, so ThreadSanitizer has little to find, and is slow at it.
constexpr uint32_t blocks_per_refusal = __has_feature(thread_sanitizer) ? 16 : 1;

// Calls `story` for each n, until its `refusing` step has asked for fewer than n blocks.
using Step = absl::FunctionRef<std::string()>;
using Refusing = absl::FunctionRef<std::string(Step)>;
void for_each_refusal(absl::FunctionRef<void(Refusing)> story) {
  MemoryAccount& account = *MemoryContext::current().account;
  bool was_reached = true;
  for (uint32_t n = 1; was_reached && !testing::Test::HasFailure(); n += blocks_per_refusal) {
    SCOPED_TRACE(fmt::format("block {}", n));
    story([&](Step step) {
      account.plan_refusal(n);
      std::string answer = step();
      was_reached = account.plan_refusal(0) == 0;
      return answer;
    });
  }
}

constexpr std::string_view make_table =
    "DROP FUNCTION IF EXISTS f CASCADE; "
    "DROP SCHEMA IF EXISTS s CASCADE; DROP TABLE IF EXISTS t CASCADE; DROP TABLE IF EXISTS u; "
    "CREATE TABLE t (id int PRIMARY KEY, code text, n serial, CHECK (n > 0)); CREATE INDEX by_n ON t (n); "
    "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)";

// All that a statement of the list below could have changed. Rows are read through each index too.
std::string state_of(TestSession& sql) {
  std::string state;
  for (const std::string_view query :
       {"SELECT * FROM t ORDER BY 1", "SELECT id FROM t WHERE n >= 0 ORDER BY n",
        "SELECT id FROM t WHERE code >= '' ORDER BY code", "SELECT * FROM u",
        "SELECT relname FROM pg_class WHERE oid >= 16384 ORDER BY 1",
        "SELECT conname FROM pg_constraint ORDER BY 1", "SHOW lock_timeout"}) {
    state += sql(query) + "\n";
  }
  return state;
}

class RefusedBlock : public testing::TestWithParam<std::string_view> {};

TEST_P(RefusedBlock, FailsTheStatementWholeAndItCanBeTriedAgain) {
  with_engine([](TestEngine& engine) {
    TestSession observer(engine);
    observer.must(make_table);
    const std::string before = state_of(observer);
    std::string right_answer, after;
    {
      TestSession sql(engine);
      right_answer = sql(fmt::format("BEGIN; {}", GetParam()));
      ASSERT_EQ(sql("COMMIT"), "COMMIT") << right_answer;
      after = state_of(sql);
    }
    for (const bool tries_again : {false, true}) {
      for_each_refusal([&](Refusing refusing) {
        observer.must(make_table);  // It also outdates all plans.
        TestSession sql(engine);
        sql.must("BEGIN; SAVEPOINT s");
        const std::string answer = refusing([&] { return sql(GetParam()); });
        const bool is_refused = answer == "53200";
        if (is_refused) sql.must("ROLLBACK TO s");
        if (is_refused && tries_again) EXPECT_EQ(sql(GetParam()), right_answer);
        if (!is_refused) EXPECT_EQ(answer, right_answer);
        EXPECT_EQ(sql("COMMIT"), "COMMIT");
        EXPECT_EQ(state_of(sql), is_refused && !tries_again ? before : after);
      });
    }
  });
}

INSTANTIATE_TEST_SUITE_P(
    Statements, RefusedBlock,
    testing::Values(
        "SELECT code, count(*) FROM t x WHERE n > 1 AND EXISTS (SELECT FROM t WHERE code = x.code) GROUP BY "
        "id ORDER BY id LIMIT 2",

        "INSERT INTO t VALUES (4, 'a value that is too long to be inline', 4), (5, 'e', 5)",
        "INSERT INTO t VALUES (1, 'x', 7), (6, 'y', 8) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "UPDATE t SET id = id + 10, n = n * 2 WHERE n > 1 RETURNING code",
        "WITH gone AS (DELETE FROM t WHERE id < 3 RETURNING n) SELECT sum(n) FROM gone",
        "SELECT a.code, count(*), rank() OVER (ORDER BY a.code) FROM t a JOIN t b ON b.n < a.n GROUP BY 1",
        "SELECT (SELECT max(n) FROM t WHERE id < b.id) FROM t a FULL JOIN t b ON b.n = a.id ORDER BY 1",
        "DECLARE c CURSOR FOR SELECT code FROM t ORDER BY code DESC FOR UPDATE; FETCH 2 c",
        "SET lock_timeout = 7; SAVEPOINT a; DELETE FROM t WHERE id = 1; RELEASE a",
        "CREATE TABLE u (id serial PRIMARY KEY, m int UNIQUE); INSERT INTO u VALUES (1, 1)",
        "CREATE UNIQUE INDEX ON t (code)", "DROP INDEX by_n", "ALTER TABLE t ADD m int DEFAULT 7, DROP code",
        "ALTER TABLE t ALTER id TYPE bigint", "ALTER TABLE t ADD CHECK (id < 9)", "ALTER TABLE t RENAME TO u",
        "TRUNCATE t",
        "CREATE MATERIALIZED VIEW u AS TABLE t; DELETE FROM t WHERE id = 1; REFRESH MATERIALIZED VIEW u",
        "ALTER TABLE t ADD m int GENERATED ALWAYS AS (n * 2) STORED UNIQUE NULLS NOT DISTINCT; CREATE TABLE "
        "u (LIKE t INCLUDING ALL); UPDATE t SET n = n + 5",
        "LISTEN c; SELECT count(pg_notify('c', repeat(code, 30))) FROM t",
        "CREATE FUNCTION f(anyelement, anyelement) RETURNS anyelement STRICT LANGUAGE sql AS 'SELECT $2'; "
        "CREATE AGGREGATE last(anyelement) (sfunc = f, stype = anyelement); SELECT last(repeat(code, 30)) "
        "FROM t",
        "DO $$DECLARE c CURSOR FOR TABLE t; r record; BEGIN OPEN c; FETCH c INTO r; CLOSE c; DELETE FROM t "
        "WHERE id = r.id; END$$",
        "CREATE TABLE u (was text); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT "
        "INTO u SELECT code FROM o; RETURN NULL; END'; CREATE TRIGGER a AFTER DELETE ON t REFERENCING OLD "
        "TABLE o EXECUTE FUNCTION f(); DELETE FROM t",
        "CREATE FUNCTION f(int DEFAULT 1) RETURNS SETOF t LANGUAGE plpgsql SET lock_timeout = 5 AS 'DECLARE "
        "r record; BEGIN FOR r IN SELECT * FROM t WHERE id > $1 LOOP r.code := repeat(r.code, 30); UPDATE t "
        "SET code = r.code WHERE id = r.id; RETURN NEXT r; END LOOP; END'; SELECT * FROM f()",
        "DO $$BEGIN DELETE FROM t WHERE id = 1; BEGIN CREATE TABLE u (); UPDATE t SET n = 0; EXCEPTION WHEN "
        "check_violation THEN EXECUTE 'UPDATE t SET code = $1' USING sqlerrm; END; END$$",
        "CREATE TABLE u (id int REFERENCES t); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS "
        "'BEGIN INSERT INTO u VALUES (NEW.id); NEW.n := 7; RETURN NEW; END'; CREATE TRIGGER a BEFORE UPDATE "
        "ON t FOR EACH ROW WHEN (NEW.id > 1) EXECUTE FUNCTION f(); CREATE CONSTRAINT TRIGGER b AFTER UPDATE "
        "ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f(); UPDATE t SET code = 'x'; SET CONSTRAINTS "
        "b IMMEDIATE",
        "CREATE TABLE u (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE u0 PARTITION OF u "
        "DEFAULT; INSERT INTO u VALUES (7); CREATE TABLE u1 PARTITION OF u FOR VALUES FROM (0) TO (5); "
        "UPDATE u SET id = 1; DROP TABLE u0",
        "CREATE UNIQUE INDEX ON t (lower(code)) WHERE n > 0; UPDATE t SET code = code || 'x' WHERE "
        "lower(code) = 'a' AND n = 1",
        "CREATE TABLE u (id int REFERENCES t ON DELETE CASCADE INITIALLY DEFERRED); INSERT INTO u VALUES "
        "(1), (4); INSERT INTO t VALUES (4, 'd', 4); DELETE FROM t WHERE id = 1",
        "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES t ON UPDATE CASCADE; UPDATE t SET id = id + 10; SELECT "
        "id FROM t FOR SHARE",
        R"(CREATE TABLE u AS SELECT jsonb_agg(t) || '{"b": "a value that is too long to be inline", "a": 1}' FROM t)",
        "CREATE TYPE e AS ENUM ('c', 'b', 'a'); ALTER TABLE t ALTER code TYPE e USING code::e; DROP TYPE e "
        "CASCADE",
        "CREATE DOMAIN d int CHECK (VALUE > 0); ALTER TABLE t ADD m d DEFAULT 1; DROP DOMAIN d CASCADE",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3) SELECT array_agg(n * 2.5) "
        "FROM r",
        "SELECT code FROM t WHERE code ~ '^[ab]' UNION SELECT string_agg(code, ',') FROM t ORDER BY 1",
        "SELECT count(*) > 0 FROM pg_stat_activity, pg_locks",
        "EXPLAIN (ANALYZE, TIMING off, SUMMARY off, BUFFERS off) UPDATE t SET n = 9",
        "INSERT INTO t (id) VALUES (setval('t_n_seq', 8)) RETURNING n",
        "SET work_mem = 64; SELECT count(*) FROM (SELECT DISTINCT repeat('x', 9000) || i FROM "
        "generate_series(1, 10) i ORDER BY 1) s",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code)",
        "CREATE USER a PASSWORD 'b'; ALTER USER a SET lock_timeout = 3; DROP USER a",
        "CREATE ROLE g; GRANT ALL ON t TO g WITH GRANT OPTION; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES "
        "TO g; "
        "SET LOCAL ROLE g; SELECT count(*) FROM t; RESET ROLE; ALTER TABLE t OWNER TO g; "
        "REASSIGN OWNED BY g TO CURRENT_USER; DROP OWNED BY g; DROP ROLE g",
        "CREATE TEMP TABLE staged (id serial PRIMARY KEY) ON COMMIT DROP; INSERT INTO staged DEFAULT VALUES; "
        "MERGE INTO staged USING generate_series(1, 900) n ON id = n WHEN MATCHED THEN DELETE "
        "WHEN NOT MATCHED THEN INSERT VALUES (n)",
        "SELECT stddev(n), percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 20) n "
        "GROUP BY ROLLUP (n % 2)",
        "DROP TABLE t",
        "CREATE VIEW u AS SELECT id + 1, 't'::regclass FROM t WHERE n > 1; SELECT *, pg_get_viewdef('u') "
        "FROM u",
        "CREATE VIEW u AS SELECT n FROM t; COMMENT ON VIEW u IS 'numbers'; ALTER TABLE t DROP n CASCADE",
        "CREATE SCHEMA s; ALTER TABLE t SET SCHEMA s; CREATE TABLE u AS TABLE s.t; DROP SCHEMA s CASCADE",
        "CREATE SEQUENCE q OWNED BY t.id; ALTER SEQUENCE q RESTART 7; ALTER TABLE t ALTER id SET DEFAULT "
        "nextval('q')"));

TEST(Refusal, LeavesNoSessionWithAPlanThatMissesAnotherSessionsChange) {
  with_engine([](TestEngine& engine) {
    TestSession other(engine);
    for (const std::string_view isolation : {"READ COMMITTED", "REPEATABLE READ"}) {
      for (const std::string_view change :
           {"CREATE UNIQUE INDEX ON t (code)", "ALTER TABLE t ADD CHECK (id < 4)", "ALTER TABLE t DROP n"}) {
        const auto tell = [&](Refusing refusing) {
          other.must(make_table);
          TestSession sql(engine);
          const auto insert = sql.prepare("INSERT INTO t (id, code) VALUES (4, 'd')");
          sql.must(fmt::format("BEGIN ISOLATION LEVEL {}; SELECT 1; SAVEPOINT s", isolation));
          other.must(change);
          std::string answer = refusing([&] { return sql.call(insert); });
          if (answer == "53200") {
            sql.must("ROLLBACK TO s");
            answer = sql.call(insert);
          }
          sql.must("COMMIT");
          return answer + " " + other("SELECT id FROM t WHERE code >= '' ORDER BY code");
        };
        const std::string right = tell([](Step step) { return step(); });
        for_each_refusal([&](Refusing refusing) { EXPECT_EQ(tell(refusing), right) << change; });
      }
    }
  });
}

// Drivers and pools would hide the error.
TEST(Refusal, NeverStopsABeginOrALittleHousekeeping) {
  with_engine([](TestEngine& engine) {
    for (const std::string_view chore :
         {"BEGIN", "SET search_path = x", "RESET ALL", "SAVEPOINT t", "RELEASE s"}) {
      for (const bool is_prepared : {false, true}) {
        for_each_refusal([&](Refusing refusing) {
          TestSession sql(engine);
          if (chore != "BEGIN") sql.must("BEGIN; SAVEPOINT s");
          EXPECT_EQ(refusing([&] { return is_prepared ? sql.call(sql.prepare(chore)) : sql(chore); }),
                    chore.substr(0, chore.find(' ')));
        });
      }
    }
  });
}

TEST(Refusal, NeverStopsATransactionFromEnding) {
  with_engine([](TestEngine& engine) {
    for (const std::string_view end : {"ROLLBACK", "ROLLBACK TO s", "COMMIT"}) {
      for (const bool is_prepared : {false, true}) {
        for_each_refusal([&](Refusing refusing) {
          TestSession sql(engine);
          sql.must(make_table);
          sql.must("BEGIN; CREATE TABLE u (); SAVEPOINT s; SET lock_timeout = 7; DROP TABLE t");
          EXPECT_EQ(refusing([&] { return is_prepared ? sql.call(sql.prepare(end)) : sql(end); }),
                    end.substr(0, end.find(' ')));
        });
      }
    }
  });
}

}  // namespace
}  // namespace spillway::sql
