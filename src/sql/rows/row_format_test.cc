#include "sql/rows/row_format.h"

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(RowFormat, EveryTypeComesBackExactlyFromAKeyAndFromAValue) {
  const std::pair<std::string_view, std::string_view> samples[] = {
      {"boolean", "t"},
      {"smallint", "-32768"},
      {"int", "-2147483648"},
      {"bigint", "9223372036854775807"},
      {"numeric", "1.500"},
      {"numeric", "-1234567890123456789012345678901234.5670"},
      {"text", "naïve"},
      {"char(4)", "ab  "},
      {"bytea", "\\x00ff00"},
      {"uuid", "00112233-4455-6677-8899-aabbccddeeff"},
      {"date", "-infinity"},
      {"timestamptz", "1999-12-31 23:59:59.999999+00"},
      {"interval", "1 mon -2 days +03:00:00"},
  };
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    for (const auto& [type, text] : samples) {
      sql.must(fmt::format("CREATE TABLE t (k {0}, n int, v {0}, absent {0}, PRIMARY KEY (k, n))", type));
      sql.must(fmt::format("INSERT INTO t VALUES ('{0}', 7, '{0}')", text));
      EXPECT_EQ(sql(fmt::format("SELECT * FROM t WHERE k = '{}'", text)),
                fmt::format("{0}|7|{0}|NULL", text));
      sql.must("DROP TABLE t");
    }
  });
}

TEST(RowFormat, ChangingANumberMovesNoOtherByte) {
  Table table{.columns = {{"name", TypeId::text}, {"balance", TypeId::int8}, {"profile", TypeId::text}}};
  table.fields = fresh_fields(table);
  const auto encoded = [&](int64_t balance) {
    const Value row[] = {Value::of_bytes("alice"), Value::of_integer(balance),
                         Value::of_bytes("a long profile")};
    std::string value;
    RowFormat(table).encode_value(row, value);
    return value;
  };
  const std::string poor = encoded(0);
  const std::string rich = encoded(-1);
  ASSERT_EQ(poor.size(), rich.size());
  size_t changed = 0;
  for (size_t i = 0; i < poor.size(); ++i) changed += poor[i] != rich[i] ? 1 : 0;
  EXPECT_EQ(changed, sizeof(int64_t));
}

TEST(RowFormat, ALargeValueIsStoredButALargeKeyIsRefused) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (k text PRIMARY KEY, indexed text, v text); CREATE INDEX ON t (indexed)");
    sql.must("INSERT INTO t VALUES ('a', 'b', repeat('xy', 500000))");
    EXPECT_EQ(sql("SELECT v = repeat('xy', 500000) FROM t"), "t");
    EXPECT_EQ(sql("INSERT INTO t VALUES (repeat('k', 3000))"), "54000");
    EXPECT_EQ(sql("UPDATE t SET indexed = repeat('k', 3000)"), "54000");
    EXPECT_EQ(sql("SELECT count(*) FROM t WHERE k = repeat('k', 3000)"), "0");
    EXPECT_EQ(sql("SELECT count(*) FROM t WHERE indexed < repeat('k', 3000)"), "1");
    EXPECT_EQ(sql("DELETE FROM t WHERE k = repeat('k', 3000)"), "DELETE 0");
  });
}

}  // namespace
}  // namespace spillway::sql
