#include "sql/catalog/records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

std::string record_of_table_keyed_by(Type type) {
  Table table{.name = "t", .columns = {{.name = "k", .type = type, .not_null = true}}};
  table.indexes.push_back({.name = "t_pkey", .kind = IndexKind::primary_key, .columns = {{0}}});
  table.fields = fresh_fields(table);
  return encode_table(table);
}

Table decoded(Bytes record) {
  return decode_table(record, [](ObjectId, int64_t) { return nullptr; });
}

TEST(CatalogRecords, IndexWithNumericsInTheOlderFormatIsRefusedRatherThanMisread) {
  EXPECT_EQ(record_of_table_keyed_by(TypeId::int8).front(), 1);
  std::string record = record_of_table_keyed_by(TypeId::numeric);
  EXPECT_EQ(decoded(record).name, "t");
  record.front() = 1;
  EXPECT_THAT([&] { decoded(record); }, testing::ThrowsMessage<SqlError>(testing::HasSubstr("older format")));
}

}  // namespace
}  // namespace spillway::sql
