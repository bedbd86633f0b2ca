#include "sql/parser/normalizer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spillway::sql {
namespace {

using testing::ElementsAre;

TEST(Normalizer, ReplacesLiteralsWithTypedParameters) {
  Normalizer normalizer;
  ASSERT_TRUE(
      normalizer.normalize("update t1 SET a = a-5, b='x' /* = 1 */ WHERE \"=2\"=5000000000 AND'y'<1.5;"));
  EXPECT_EQ(normalizer.text(), "update t1 SET a = a-$1, b=$2 /* = 1 */ WHERE \"=2\"=$3 AND $4<$5;");
  EXPECT_THAT(normalizer.literals(), ElementsAre("5", "x", "5000000000", "y", "1.5"));
  using enum TypeId;
  EXPECT_THAT(normalizer.types(), ElementsAre(int4, unknown, int8, unknown, numeric));
}

TEST(Normalizer, GoesOnAfterAListOfPositions) {
  Normalizer normalizer;
  ASSERT_TRUE(
      normalizer.normalize("SELECT 1, (SELECT a ORDER BY 1), CASE a WHEN 2 THEN 3 END ORDER BY (SELECT a "
                           "LIMIT 1), t.limit, 2 OFFSET 4"));
  EXPECT_EQ(normalizer.text(),
            "SELECT $1, (SELECT a ORDER BY 1), CASE a WHEN $2 THEN $3 END ORDER BY (SELECT a LIMIT 1), "
            "t.limit, 2 OFFSET $4");
}

TEST(Normalizer, LeavesLiteralsThatAParameterWouldChange) {
  Normalizer normalizer;
  for (const std::string_view text :
       {"SELECT a, b FROM t ORDER BY 1, 2", "SELECT DISTINCT ON (1) a FROM t", "SELECT -2147483648",
        "SELECT a = date '2024-01-01'", "SELECT a = 'it''s'", "SELECT a = 'one'\n'string'",
        "SELECT a = E'\\n'", "SELECT a = $$ = 1$$"}) {
    ASSERT_TRUE(normalizer.normalize(text));
    EXPECT_EQ(normalizer.text(), text);
  }
  for (const std::string_view text : {"", "BEGIN", "SELECT 1; SELECT 2", "SELECT $1, 2", "SELECT a = 1x",
                                      "SELECT ('1.5') BETWEEN a AND b"}) {
    EXPECT_FALSE(normalizer.normalize(text)) << text;
  }
}

TEST(Normalizer, KeyTellsTheTypesOfLiteralsApart) {
  const auto key_of = [](std::string_view text) {
    Normalizer normalizer;
    EXPECT_TRUE(normalizer.normalize(text));
    return std::string(normalizer.cache_key());
  };
  EXPECT_EQ(key_of("SELECT a / 1"), key_of("SELECT a / 22"));
  EXPECT_NE(key_of("SELECT a / 1"), key_of("SELECT a / 1.0"));
  EXPECT_NE(key_of("SELECT a / 1"), key_of("SELECT a / '1'"));
}

}  // namespace
}  // namespace spillway::sql
