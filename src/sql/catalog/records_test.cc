#include "sql/catalog/records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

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

TEST(CatalogRecords, OnlyATableThatHasLostAColumnNeedsTheFormatWithNumbers) {
  Table table = decoded(record_of_table_keyed_by(TypeId::int8));
  table.fields.push_back({.type = TypeId::int4, .is_retired = true});  // All that DROP COLUMN used to leave.
  EXPECT_EQ(encode_table(table).front(), 3);
  EXPECT_EQ(decoded(encode_table(table)).number_of_column(0), 1);
  table.dropped_numbers = {1, 2, 4};
  EXPECT_EQ(encode_table(table).front(), 4);
  EXPECT_EQ(decoded(encode_table(table)).number_of_column(0), 3);
}

TEST(CatalogRecords, AForgedRecordIsRefusedOrGivesATableWhosePartsFit) {
  Table honest{.name = "t",
               .tree = TreeId{5},
               .columns = {{"k", TypeId::int4, true}, {"s", Type(TypeId::varchar, 14)}, {"n", TypeId::int8}}};
  honest.indexes = {{.kind = IndexKind::primary_key, .tree = honest.tree, .columns = {{0}}},
                    {.tree = TreeId{6}, .columns = {{.column = 1, .is_nullable = true}}}};
  honest.fields = fresh_fields(honest);
  const std::string plain = encode_table(honest);
  honest.fields.insert(honest.fields.begin(), {.column = 2, .type = TypeId::int4, .is_retired = true});
  const std::string altered = encode_table(honest);
  honest.dropped_numbers = {1, 4};

  for (const std::string& record : {plain, altered, encode_table(honest)}) {
    for (size_t at = 0; at < record.size(); ++at) {
      for (const char byte : {'\x00', '\x01', '\x03', '\x18', '\x7f', '\xff'}) {
        std::string forged = record;
        forged[at] = byte;
        try {
          const Table table = decoded(forged);
          for (const Column& column : table.columns) EXPECT_NE(to_string(column.type), "");
          std::set<int> numbers(table.dropped_numbers.begin(), table.dropped_numbers.end());
          for (size_t i = 0; i < table.columns.size(); ++i) numbers.insert(table.number_of_column(i));
          EXPECT_EQ(numbers.size(), table.last_column_number());
          for (const Index& index : table.indexes) {
            for (const IndexColumn& part : index.columns) EXPECT_LT(part.column, table.columns.size());
          }
          for (const RowField& field : table.fields) {
            if (field.column != RowField::no_column) EXPECT_LT(field.column, table.columns.size());
          }
        } catch (const SqlError& error) {
          EXPECT_EQ(error.state, sqlstate::data_corrupted);
        }
      }
    }
  }
}

}  // namespace
}  // namespace spillway::sql
