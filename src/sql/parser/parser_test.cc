#include "sql/parser/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <climits>
#include <thread>

#include "base/memory_account.h"
#include "io/real/environment.h"
#include "sql/expression/testing/evaluate.h"
#include "sql/parser/deparse.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

std::string repeated(std::string_view text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

std::string_view state_of_parsing(const std::string& text) {
  try {
    const ParseTree tree(text);
    return "ok";
  } catch (const SqlError& error) {
    return error.state.code;
  }
}

// Text that nests when `before` and `after` are repeated around a number.
struct Nesting {
  std::string_view before;
  std::string_view after;

  std::string at_depth(int depth) const { return repeated(before, depth) + "1" + repeated(after, depth); }
};

constexpr auto nestings = std::to_array<Nesting>({
    {"(", "+1)"},
    {"", "+1"},
    {"- ", ""},
    {"", "::int"},
    {"abs(", ")"},
    {"(SELECT ", ")"},
    {"ARRAY[", "]"},
    {"CASE WHEN true AND true THEN ", " END"},
    {"", " BETWEEN 1 AND 2 IS NULL"},
    {"", ", 1 UNION SELECT 1"},
    {"", ", 1 case, 1 UNION SELECT 1 end"},
    {"t.and + ", ""},
    {"", "+E'\\''/*/**/,*/||$a$,$a$"},
    {"E''\n'\\',' ||", ""},
});

TEST(Parser, NoNestingOverflowsTheStackOfATask) {
  io::RealEnvironment().run([] {
    for (const Nesting& nesting : nestings) {
      for (const int depth : {10, 22, 45, 70, 140, 300, 900}) evaluate_sql(nesting.at_depth(depth));
      EXPECT_EQ(state_of_parsing("SELECT " + nesting.at_depth(100'000)), "54001") << nesting.at_depth(1);
    }
    EXPECT_EQ(state_of_parsing("SELECT FROM t" + repeated(" JOIN t ON a AND b", 100'000)), "54001");
    EXPECT_EQ(evaluate_sql("1" + repeated("+1", 140)), "141::int4");
  });
}

TEST(Parser, NestingThatTheTokensDoNotShowIsRefusedToo) {
  io::RealEnvironment().run([] {
    for (const int depth : {100, 400, 1000}) {
      const std::string text =
          repeated("CREATE FUNCTION f() BEGIN ATOMIC ; ", depth) + repeated("END; ", depth);
      EXPECT_EQ(state_of_parsing(text), "54001") << depth;
    }
    EXPECT_EQ(evaluate_sql("1 + 1"), "2::int4");
  });
}

// The library writes the source of SET (a, b) out once for each name. This would take it petabytes.
TEST(Parser, TheLibraryIsStoppedWhenItHasTakenItsShareOfMemory) {
  const auto assignments = [](int depth) {
    return "SELECT " + repeated("(WITH w AS (UPDATE t SET (a,a,a,a,a,a,a,a,a,a) = ", depth) + "1" +
           repeated(") SELECT)", depth);
  };
  const MemoryAccount::Handle account = MemoryAccount::open(std::make_shared<UserMemory>(MemoryRank::reader));
  const ChargedTo reader(account.get());
  EXPECT_EQ(state_of_parsing(assignments(4)), "ok");
  EXPECT_EQ(state_of_parsing(assignments(14)), "53200");
  const std::string flat = "UPDATE t SET (a" + repeated(",a", 1800) + ") = (1" + repeated(",1", 1800) + ")";
  EXPECT_EQ(state_of_parsing(flat), "53200");
  EXPECT_EQ(state_of_parsing("SELECT 1"), "ok");
  EXPECT_LT(account->used_bytes(), 1 * MiB);
}

TEST(Parser, LongListsAreNotNesting) {
  EXPECT_EQ(state_of_parsing("INSERT INTO t VALUES (0, 0)" + repeated(", (1, 2)", 5000)), "ok");
  EXPECT_EQ(state_of_parsing("SELECT true" + repeated(" OR a BETWEEN 1 AND 2", 5000)), "ok");
  EXPECT_EQ(state_of_parsing("SELECT CASE" + repeated(" WHEN a THEN 1", 5000) + " END"), "ok");
  EXPECT_EQ(state_of_parsing(repeated("SELECT 1 FROM t JOIN u ON true;", 2000)), "ok");
}

TEST(Parser, SplitsStatementsAndLocatesErrors) {
  const ParseTree tree("SELECT ';' ;; COMMIT ");
  ASSERT_EQ(tree.statements().size(), 2U);
  EXPECT_EQ(first_output(tree)->as<ast::Literal>()->text, ";");
  EXPECT_TRUE(tree.statements()[1].is<ast::TransactionStmt>());
  EXPECT_THAT([] { ParseTree("SELECT 1 FRM t"); },
              testing::Throws<SqlError>(testing::Field(&SqlError::position, 14)));
}

std::string refusal_of(std::string_view text) {
  const ParseTree tree(text);
  const auto* refused = tree.statements().back().as<ast::RefusedStmt>();
  return refused == nullptr ? "accepted" : fmt::format("{} {}", refused->state.code, refused->message);
}

TEST(Parser, WhatTheTreeLacksIsRefusedByItsNameInSql) {
  const std::pair<std::string_view, std::string_view> features[] = {
      {"SELECT 1; CREATE EVENT TRIGGER g ON sql_drop EXECUTE FUNCTION f()", "CREATE EVENT TRIGGER"},
      {"CREATE POLICY p ON t", "CREATE POLICY"},
      {"DROP FOREIGN TABLE v", "DROP FOREIGN TABLE"},
      {"ALTER TABLE t ALTER c SET STORAGE plain", "ALTER TABLE ... SET STORAGE"},
      {"EXPLAIN EXECUTE p", "EXPLAIN of EXECUTE"},
      {"SELECT (SELECT 1 FROM t TABLESAMPLE system (1))", "TABLESAMPLE"},
      {"DELETE FROM t WHERE CURRENT OF c", "WHERE CURRENT OF"},
  };
  for (const auto& [text, feature] : features) {
    EXPECT_EQ(refusal_of(text), fmt::format("0A000 {} is not supported", feature));
  }
}

TEST(Parser, ExpressionThatCouldNotBeReadBackIsNotStored) {
  const ParseTree tree("SELECT 1" + repeated("::dec(5)[]", 140));
  EXPECT_THAT([&] { deparse_expression(*first_output(tree)); },
              testing::Throws<SqlError>(testing::Field(&SqlError::state, sqlstate::statement_too_complex)));
}

// DEFAULT and CHECK are stored this way, so a bracket that goes missing would change their meaning.
TEST(Parser, DeparsedExpressionMeansTheSame) {
  for (const std::string_view text : {"-5",
                                      "(1 + 2) * -3",
                                      "1 - (2 - 3)",
                                      "- (1 + 2)",
                                      "(-5)::text",
                                      "(1 + 2)::text || 'a''\\'",
                                      "NOT (true AND false)",
                                      "(true OR false) AND false",
                                      "(NOT true) IS NULL",
                                      "(true OR NULL) IS NULL",
                                      "(1 = 1) = (2 = 3)",
                                      "(true OR false) = false",
                                      "(false AND true) IS NOT TRUE",
                                      "(NOT NULL) IN (true, false)",
                                      "(true OR true) BETWEEN false AND false",
                                      "(true OR false)::int",
                                      "(1 IS NULL) = false",
                                      "'abc'::char",
                                      "char 'abc'",
                                      "'1'::numeric(5, 2)",
                                      "(1 IN (1, 2))::int",
                                      "(false AND false) IS DISTINCT FROM true",
                                      "('a' || 'b') LIKE 'a!b' ESCAPE '!'",
                                      "(true OR true) = ANY ('{f}')",
                                      "(date '2024-01-01' + interval '1 day') AT TIME ZONE 'Asia/Tokyo'",
                                      "extract(year FROM date '2024-01-01')",
                                      "trim(BOTH 'x' FROM 'xax')",
                                      "position('a' || 'b' IN 'cab')",
                                      "substring('abc' FOR 2)",
                                      "'t'::boolean",
                                      "- (-2147483648)::int8",
                                      "CASE 1 WHEN 2 THEN 3 ELSE -4 END",
                                      "2 NOT BETWEEN SYMMETRIC 3 AND 1",
                                      "(1, 2) < (1, 3)",
                                      "ARRAY[1, NULL]::text[]",
                                      "nullif(greatest(1, 2), coalesce(NULL, 3))",
                                      "'a' COLLATE \"C\"",
                                      "current_timestamp(2)"}) {
    const ParseTree tree(fmt::format("SELECT {}", text));
    const std::string deparsed = deparse_expression(*first_output(tree));
    EXPECT_THAT(evaluate_sql(text), testing::HasSubstr("::")) << text;
    EXPECT_EQ(evaluate_sql(deparsed), evaluate_sql(text)) << text << " became " << deparsed;
  }
}

TEST(Parser, ThreadsThatParseDoNotUseUpTheKeysOfTheProcess) {
  for (int count = 0; count < PTHREAD_KEYS_MAX; ++count)
    std::thread([] { const ParseTree tree("SELECT 1"); }).join();
  pthread_key_t key{};
  ASSERT_EQ(pthread_key_create(&key, nullptr), 0);
  pthread_key_delete(key);
}

}  // namespace
}  // namespace spillway::sql
