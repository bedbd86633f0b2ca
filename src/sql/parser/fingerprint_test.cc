#include "sql/parser/fingerprint.h"

#include <gtest/gtest.h>

namespace spillway::sql {
namespace {

std::string text_of(std::string_view statement) { return Fingerprint::of(statement).text; }
QueryId id_of(std::string_view statement) { return Fingerprint::of(statement).id; }

TEST(Fingerprint, ShowsNoValueHoweverItIsSpelt) {
  EXPECT_EQ(text_of("UPDATE t SET a = a - 5, b = -1.5e3 WHERE c = 'it''s' AND d = $2;"),
            "UPDATE t SET a = a - $3, b = $4 WHERE c = $5 AND d = $2");
  EXPECT_EQ(text_of("select /* card 4111 */ E'a\\'b', $x$ c $x$ -- 4111\n , \"d 1\""),
            "select $1, $2 , \"d 1\"");
  EXPECT_EQ(text_of("ALTER USER till PASSWORD 'cut off with"), "ALTER USER till PASSWORD $1");
}

TEST(Fingerprint, IsSharedByStatementsThatDifferOnlyInValuesAndSpelling) {
  const QueryId id = id_of("UPDATE t SET a = a + 5 WHERE b = 'x'");
  EXPECT_EQ(id_of("update t set a=a+ -7 where b=$1; -- again"), id);
  EXPECT_NE(id_of("UPDATE t SET a = a - 5 WHERE b = 'x'"), id);
  EXPECT_NE(id_of(R"(UPDATE "T" SET a = a + 5 WHERE b = 'x')"),
            id_of(R"(UPDATE "t" SET a = a + 5 WHERE b = 'x')"));
  EXPECT_EQ(id_of(" -- nothing"), QueryId{});
}

TEST(Fingerprint, ALongTextIsCutBetweenCharactersAndStillCountsInFull) {
  std::string statement = "select x";
  while (statement.size() < 2 * Fingerprint::max_text_bytes) statement += "€";
  EXPECT_LE(text_of(statement + "a").size(), Fingerprint::max_text_bytes);
  EXPECT_TRUE(text_of("(" + statement).ends_with("€"));
  EXPECT_NE(id_of(statement + "a"), id_of(statement + "b"));
}

}  // namespace
}  // namespace spillway::sql
