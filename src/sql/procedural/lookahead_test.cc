#include <gtest/gtest.h>

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr io::Duration round_trip = std::chrono::milliseconds(10);

// Accounts whose numbers are 50 apart lie in different leaves. Each use of a story gets other accounts.
void with_cold_accounts(std::string_view function, const std::function<void(TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    {
      TestSession sql(engine);
      sql.must(R"(CREATE TABLE account (id int PRIMARY KEY, next int, balance int, profile text);
                  INSERT INTO account SELECT n, n + 50, 0, (SELECT string_agg(md5((n + k)::text), '') FROM generate_series(1, 14) k)
                    FROM generate_series(0, 9999) n)");
      sql.must(function);
    }
    engine.restart();
    engine.database().storage().delay_answers(round_trip);
    TestSession sql(engine);
    story(sql);
  });
}

int64_t round_trips_of(TestSession& sql, std::string_view text) {
  sql.must("BEGIN");
  const io::Instant start = io::now();
  sql.must(text);
  const io::Duration time = io::now() - start;
  sql.must("COMMIT");
  return time / round_trip;
}

TEST(FunctionLookahead, KeysInBranchesAndInVariablesAreFetchedAsSoonAsTheyAreKnown) {
  with_cold_accounts(R"(
    CREATE FUNCTION pay(payer int, payee int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE agent int;
    BEGIN
      UPDATE account SET balance = balance - 3 WHERE id = payer RETURNING next INTO agent;
      IF FOUND THEN
        UPDATE account SET balance = balance + 1 WHERE id = payee;
        UPDATE account SET balance = balance + 1 WHERE id = agent;
        UPDATE account SET balance = balance + 1 WHERE id = agent + 50;
      END IF;
    END $$)",
                     [](TestSession& sql) {
                       sql.must("SELECT pay(1000, 2000)");
                       EXPECT_EQ(round_trips_of(sql, "SELECT pay(3000, 4000)"), 2);
                       EXPECT_EQ(sql("SELECT id, balance FROM account WHERE id >= 3000 AND balance <> 0"),
                                 "3000|-3;3050|1;3100|1;4000|1");
                     });
}

TEST(FunctionLookahead, TheRoundsOfALoopWaitTogether) {
  for (const std::string_view control :
       {"FOR n IN first..first + 59", "FOREACH n IN ARRAY ARRAY(SELECT generate_series(first, first + 59))",
        "FOR n IN SELECT generate_series(first, first + 59)"}) {
    with_cold_accounts(fmt::format(R"(
      CREATE FUNCTION pay(first int) RETURNS void LANGUAGE plpgsql AS $$
      DECLARE n int;
      BEGIN
        {} LOOP UPDATE account SET balance = balance + 1 WHERE id = 50 * n; END LOOP;
      END $$)",
                                   control),
                       [&](TestSession& sql) {
                         sql.must("SELECT pay(0)");
                         EXPECT_EQ(round_trips_of(sql, "SELECT pay(100)"), 2) << control;
                         EXPECT_EQ(sql("SELECT count(*), sum(balance) FROM account WHERE balance <> 0"),
                                   "120|120");
                       });
  }
}

TEST(FunctionLookahead, AnErrorOfALaterRoundWaitsForItsTurn) {
  with_cold_accounts(R"(
    CREATE FUNCTION pay(last int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE r record;
    BEGIN
      FOR r IN SELECT n, 1 / (10 - n) AS share FROM generate_series(1, 20) n LOOP
        UPDATE account SET balance = balance + 1 WHERE id = r.n * 50 + 0 / (9 - r.n);
        EXIT WHEN r.n = last;
      END LOOP;
      RETURN r.n;
    END $$)",
                     [](TestSession& sql) {
                       EXPECT_EQ(sql("SELECT pay(8)"), "8");
                       EXPECT_EQ(sql("SELECT pay(8)"), "8");
                       EXPECT_EQ(sql("SELECT pay(9)"), "22012");
                       EXPECT_EQ(sql("SELECT sum(balance) FROM account"), "16");
                     });
}

}  // namespace
}  // namespace spillway::sql
