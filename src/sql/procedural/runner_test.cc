// What PostgreSQL cannot be asked: how functions meet other sessions' DDL, and our own limits.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

std::string function_text(std::string_view head, std::string_view body) {
  return fmt::format("CREATE OR REPLACE FUNCTION {} LANGUAGE plpgsql AS $${}$$", head, body);
}

TEST(Functions, APreparedCallFollowsANewBodyAndANewIndex) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must("CREATE TABLE t (id serial PRIMARY KEY, n int)");
    sql.must(function_text("f() RETURNS void", "BEGIN INSERT INTO t (n) VALUES (1); END"));
    const auto call = sql.prepare("SELECT f()");
    sql.call(call);
    other.must("CREATE UNIQUE INDEX ON t (n)");
    EXPECT_EQ(sql.call(call), "23505");
    other.must(function_text("f() RETURNS void", "BEGIN INSERT INTO t (n) VALUES (2); END"));
    sql.call(call);
    EXPECT_EQ(sql("SELECT sum(n) FROM t WHERE n > 0"), "3");
    other.must("DROP FUNCTION f");
    EXPECT_EQ(sql.call(call), "42883");
  });
}

TEST(Functions, NobodyElseRunsABodyThatIsNotCommitted) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must(function_text("f() RETURNS int", "BEGIN RETURN 1; END"));
    sql.must("BEGIN; " + function_text("f() RETURNS int", "BEGIN RETURN 2; END"));
    EXPECT_EQ(sql("SELECT f()"), "2");
    EXPECT_EQ(other("SELECT f()"), "1");
    sql.must("ROLLBACK");
    EXPECT_EQ(sql("SELECT f()"), "1");
  });
}

TEST(Functions, TheResultOfAConstantCallDoesNotPassToAnotherRole) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE ROLE teller; CREATE TABLE secret AS SELECT 7 AS n");
    sql.must(function_text("peek() RETURNS int IMMUTABLE", "BEGIN RETURN n FROM secret; END"));
    sql.must(function_text("f() RETURNS int", "BEGIN RETURN peek(); END"));
    EXPECT_EQ(sql("SELECT f()"), "7");
    sql.must("SET ROLE teller");
    EXPECT_EQ(sql("SELECT f()"), "42501");
  });
}

TEST(Functions, EveryKindOfNestingEndsInAnError) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    for (const std::string_view opening : {"BEGIN ", "LOOP ", "IF true THEN "}) {
      std::string body = "BEGIN ";
      for (int level = 0; level < 30'000; ++level) body += opening;
      EXPECT_EQ(sql(fmt::format("DO $${}$$", body)), "54001") << opening;
    }
    sql.must(function_text("f(n int) RETURNS int", "BEGIN EXECUTE 'SELECT f(1)'; END"));
    EXPECT_EQ(sql("SELECT f(1)"), "54001");
    sql.must(function_text("f(n int DEFAULT 1) RETURNS int", "BEGIN RETURN n; END"));
    sql.must(function_text("f(n int DEFAULT f()) RETURNS int", "BEGIN RETURN n; END"));
    EXPECT_EQ(sql("SELECT f()"), "54001");
    EXPECT_EQ(sql("DROP FUNCTION f"), "DROP FUNCTION");
    EXPECT_EQ(sql("DO $$DECLARE s text := 'x'; BEGIN LOOP s := s || s; END LOOP; END$$"), "53200");
  });
}

TEST(Functions, ARowThatOutlivesItsTypeIsNeverMisread) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (n bigint)");
    sql.must(function_text("f(r t) RETURNS text", "BEGIN RETURN r.n; END"));
    EXPECT_EQ(sql("DO $$DECLARE r t := ROW(1); BEGIN ALTER TABLE t ALTER n TYPE text; PERFORM f(r); END$$"),
              "42804");
  });
}

TEST(Triggers, APreparedWriteFiresOneThatAnotherSessionHasCreated) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)");
    sql.must(function_text("refuse() RETURNS trigger", "BEGIN RAISE 'no'; END"));
    for (const std::string_view text :
         {"INSERT INTO t VALUES (2, 2)", "INSERT INTO t SELECT i, i FROM generate_series(2, 500) i",
          "UPDATE t SET n = n + 1 WHERE id = 1", "UPDATE t SET n = n + 1", "DELETE FROM t WHERE id = 1",
          "DELETE FROM t", "INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 5"}) {
      for (const std::string_view timing : {"BEFORE", "AFTER"}) {
        const auto write = sql.prepare(text);
        other.must(fmt::format(
            "CREATE TRIGGER r {} INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION refuse()",
            timing));
        EXPECT_EQ(sql.call(write), "P0001") << timing << " " << text;
        other.must("DROP TRIGGER r ON t");
      }
    }
  });
}

TEST(Triggers, NoneCanLeaveAnOrphanBySkippingACascade) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON DELETE "
        "CASCADE)");
    sql.must("INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)");
    sql.must(function_text("skip() RETURNS trigger", "BEGIN RETURN NULL; END"));
    sql.must("CREATE TRIGGER skip BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION skip()");
    EXPECT_EQ(sql("DELETE FROM parent"), "23503");
  });
}

TEST(Functions, AJoinThatReadsAheadOfItsLimitLeavesNoHalfOfAFailedCall) {
  with_engine([](TestEngine& engine) {
    TestSession session(engine);
    session.must(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 2000), 0; "
        "CREATE TABLE seen (id int PRIMARY KEY, code int UNIQUE); "
        "CREATE FUNCTION note(id int) RETURNS bool LANGUAGE plpgsql AS "
        "'BEGIN INSERT INTO seen VALUES (id, 0); RETURN true; END'; "
        "CREATE FUNCTION is_sound(id int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN note(id); "
        "END'");
    const std::string join = "b.n FROM t a LEFT JOIN t b ON b.id = a.n WHERE is_sound(a.id) LIMIT 1";
    EXPECT_EQ(session("SELECT " + join), "23505");
    session.must("DO $$ BEGIN PERFORM " + join + "; EXCEPTION WHEN unique_violation THEN NULL; END $$");
    EXPECT_EQ(session("SELECT count(id + code) FROM seen"), "0");
  });
}

}  // namespace

}  // namespace spillway::sql
