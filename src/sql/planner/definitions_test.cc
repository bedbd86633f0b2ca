#include <absl/strings/str_replace.h>

#include "sql/catalog/engine_errors.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

// Leaves `literal`, which has 13 characters, in the definitions of a table, as an earlier version might have.
void store_definitions_with(TestEngine& engine, std::string_view literal) {
  constexpr std::string_view accepted = "2020-01-01   ";
  TestSession(engine).must(
      fmt::format("CREATE TABLE other (id int DEFAULT 7); CREATE TABLE old (id int, day date DEFAULT '{0}' "
                  "CONSTRAINT late CHECK (day >= '{0}'))",
                  accepted));
  {
    Transaction transaction(*engine.database());
    or_fail(transaction.begin());
    for (Cursor records = or_fail(transaction.scan(first_tree, {})); or_fail(records.next());) {
      const std::string changed =
          absl::StrReplaceAll(std::string(records.value()), {{std::string(accepted), std::string(literal)}});
      if (changed != records.value()) or_fail(transaction.put(first_tree, records.key(), changed));
    }
    or_fail(transaction.commit());
  }
  engine.restart();
}

constexpr std::string_view defaults =
    "SELECT column_default FROM information_schema.columns WHERE table_name IN ('old', 'other') "
    "AND column_default IS NOT NULL ORDER BY table_name";
constexpr std::string_view check =
    "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'late'";

TEST(StoredDefinitions, ALiteralThatOnlyAnEarlierVersionAcceptedKeepsItsMeaning) {
  with_engine([](TestEngine& engine) {
    store_definitions_with(engine, "2020-01-01-05");
    TestSession sql(engine);
    EXPECT_EQ(sql("INSERT INTO old (id) VALUES (1) RETURNING day"), "2020-01-01");
    EXPECT_EQ(sql("INSERT INTO old VALUES (2, '2019-12-31')"), "23514");
    EXPECT_EQ(sql("INSERT INTO old VALUES (2, '2020-01-01-05')"), "22007");
    EXPECT_EQ(sql("ALTER TABLE old ADD CHECK (day >= '2020-01-01-05')"), "22007");
    EXPECT_EQ(sql(defaults), "'2020-01-01'::date;7");
    EXPECT_EQ(sql(check), "CHECK ((day >= '2020-01-01'::date))");
    for (const char* action : {"RENAME day TO since", "DROP id", "ALTER since TYPE timestamp"})
      EXPECT_EQ(sql(fmt::format("ALTER TABLE old {}", action)), "ALTER TABLE") << action;
    EXPECT_EQ(sql("INSERT INTO old DEFAULT VALUES RETURNING since"), "2020-01-01 00:00:00");
  });
}

TEST(StoredDefinitions, OneThatCannotBeReadIsShownAsItIsAndCanBeDropped) {
  with_engine([](TestEngine& engine) {
    store_definitions_with(engine, "the other day");
    TestSession sql(engine);
    EXPECT_EQ(sql(defaults), "'the other day';7");
    EXPECT_THAT(sql(check), testing::HasSubstr("'the other day'"));
    EXPECT_EQ(sql("INSERT INTO old VALUES (1, '2021-01-01')"), "22007");
    sql.must("ALTER TABLE old DROP CONSTRAINT late, ALTER day DROP DEFAULT; INSERT INTO old DEFAULT VALUES");
  });
}

}  // namespace
}  // namespace spillway::sql
