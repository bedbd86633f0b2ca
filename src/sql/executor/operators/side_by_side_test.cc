#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr io::Duration round_trip = std::chrono::milliseconds(10);

// Account n has sent transfer n and received transfer n + 2000, and its partner is n + 500. Those that are 100
// apart share no leaf.
void with_cold_bank(const std::function<void(TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession(engine).must(R"(
      CREATE TABLE account (id int PRIMARY KEY, partner int, name text, profile text);
      CREATE TABLE transfer (id int PRIMARY KEY, source text, target text, amount int);
      INSERT INTO account SELECT n, n + 500, lpad(n::text, 200), lpad('', 100) FROM generate_series(0, 3999) n;
      INSERT INTO transfer SELECT n, lpad(n::text, 200), lpad(((n + 2000) % 4000)::text, 200), 1
        FROM generate_series(0, 3999) n;
      CREATE INDEX ON transfer (source);
      CREATE INDEX ON transfer (target))");
    engine.restart();
    engine.database().storage().delay_answers(round_trip);
    TestSession sql(engine);
    story(sql);
  });
}

// The first account is only there to fetch the inner pages.
void expect_round_trips(TestSession& sql, std::string_view query, std::string_view answer, int64_t expected) {
  const auto ask = [&](std::string_view account) {
    return sql(absl::StrReplaceAll(std::string(query), {{"#", std::string(account)}}));
  };
  EXPECT_EQ(ask("1100"), answer) << query;
  const io::Instant start = io::now();
  EXPECT_EQ(ask("1310"), answer) << query;
  EXPECT_EQ((io::now() - start) / round_trip, expected) << query;
}

TEST(SideBySide, TheRowsBehindSeveralRangesComeTogether) {
  for (const std::string_view query : {
           "SELECT (SELECT sum(amount) FROM transfer WHERE source = lpad('#', 200))"
           "     + (SELECT sum(amount) FROM transfer WHERE target = lpad('#', 200))",
           "SELECT sum(amount) FROM transfer WHERE source = lpad('#', 200) OR target = lpad('#', 200)",
           "SELECT sum(amount) FROM (SELECT amount FROM transfer WHERE source = lpad('#', 200) UNION ALL"
           "                         SELECT amount FROM transfer WHERE target = lpad('#', 200)) AS "
           "all_of_them",
       }) {
    with_cold_bank([&](TestSession& sql) { expect_round_trips(sql, query, "2", 2); });
  }
}

TEST(SideBySide, SoDoThoseOfTheSubqueriesOfOneRow) {
  for (const std::string_view query : {
           "SELECT (SELECT sum(amount) FROM transfer WHERE source = name)"
           "     + (SELECT sum(amount) FROM transfer WHERE target = name) FROM account WHERE id = #",
           "SELECT (SELECT sum(amount) FROM transfer WHERE source = name OR target = name) FROM account "
           "WHERE id = #",
       }) {
    with_cold_bank([&](TestSession& sql) { expect_round_trips(sql, query, "2", 3); });
  }
}

TEST(SideBySide, AndTheRowsThatOneRowIsJoinedWith) {
  with_cold_bank([](TestSession& sql) {
    expect_round_trips(
        sql,
        "SELECT sent.amount + partner.id - a.partner FROM account a JOIN transfer sent ON sent.id = a.partner"
        " LEFT JOIN account partner ON partner.id = a.partner WHERE a.id = #",
        "1", 2);
  });
}

TEST(SideBySide, AKeyThatCannotBeComputedFailsOnlyTheStatementThatNeedsIt) {
  with_cold_bank([](TestSession& sql) {
    constexpr std::string_view query =
        "SELECT (SELECT amount FROM transfer WHERE id = partner), CASE WHEN id > {} THEN"
        "       (SELECT amount FROM transfer WHERE id = 1 / a.id) END FROM account a WHERE id = 0";
    EXPECT_EQ(sql(fmt::format(query, 0)), "1|NULL");
    EXPECT_EQ(sql(fmt::format(query, -1)), "22012");
  });
}

}  // namespace
}  // namespace spillway::sql
