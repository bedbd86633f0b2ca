#include "sql/catalog/records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "sql/catalog/catalog_upgrade.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/stored_catalog.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {

namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::shared_ptr<Counter> no_counter(ObjectId /*id*/, int64_t /*first*/) { return nullptr; }

Table decoded(Bytes record) {
  Objects objects;
  if (static_cast<uint8_t>(record.front()) >= catalog_format) {
    objects.push_back(decode_object(record, no_counter));
  } else {
    decode_old_table(record, {}, no_counter, objects);
  }
  const auto* table = objects.back()->as<Table>();
  return table == nullptr ? Table() : *table;
}

// A table of one column, its primary key, as 0.2.0 wrote it. Its sequence and its index have the next ids.
struct OldTable {
  std::string record() const {
    std::string record;
    Encoder out(record);
    out.put(format).put(id).put_sized(name).put(tree);
    out.put<uint32_t>(1).put_sized("k").put(type.id).put(type.modifier).put<uint8_t>(1);
    out.put_sized(default_text).put(Identity::none).put_sized("").put<uint8_t>(is_serial);
    if (is_serial) out.put_sized(name + "_k_seq").put(std::array<int64_t, 4>{1, 1, 1, INT32_MAX}).put(id + 1);
    out.put<uint32_t>(1).put(id + 2).put_sized(name + "_pkey").put(IndexKind::primary_key).put(tree);
    out.put<uint32_t>(1).put<uint16_t>(0).put<uint8_t>(0).put<uint8_t>(0);
    out.put<uint32_t>(0);                   // Checks.
    if (format >= 3) out.put<uint32_t>(0);  // Fields.
    if (format >= 3) out.put<uint8_t>(0);   // The key has no room for NULL.
    if (format >= 4) out.put<uint32_t>(3).put(std::array<int16_t, 3>{1, 2, 4});  // Dropped columns.
    return record;
  }

  uint8_t format = 1;
  uint32_t id = 16384;
  std::string name = "t";
  TreeId tree{5};
  Type type = TypeId::int4;
  std::string default_text;
  bool is_serial = false;
};

TEST(CatalogRecords, IndexWithNumericsInTheOlderFormatIsRefusedRatherThanMisread) {
  EXPECT_EQ(decoded(OldTable{.format = 2, .type = TypeId::numeric}.record()).name, "t");
  EXPECT_THAT([&] { decoded(OldTable{.type = TypeId::numeric}.record()); },
              ThrowsMessage<SqlError>(HasSubstr("older format")));
}

TEST(CatalogRecords, AnOldTableKeepsTheNumbersOfItsColumns) {
  EXPECT_EQ(decoded(OldTable{.format = 3}.record()).number_of_column(0), 1);
  EXPECT_EQ(decoded(encode_object(decoded(OldTable{.format = 4}.record()))).number_of_column(0), 3);
}

TEST(CatalogRecords, AFormatFromTheFutureIsRefused) {
  std::string record = encode_object(decoded(OldTable().record()));
  ++record.front();
  EXPECT_THAT([&] { decoded(record); }, ThrowsMessage<SqlError>(HasSubstr("has format 6")));
}

TEST(CatalogRecords, AForgedRecordIsRefusedOrGivesATableWhosePartsFit) {
  Table honest;
  honest.tree = TreeId{5};
  honest.columns = {{"k", TypeId::int4, true}, {"s", Type(TypeId::varchar, 14)}, {"n", TypeId::int8}};
  honest.indexes = {{.kind = IndexKind::primary_key, .tree = honest.tree, .columns = {{0}}},
                    {.tree = TreeId{6}, .columns = {{.column = 1, .is_nullable = true}}}};
  honest.fields = fresh_fields(honest);
  honest.fields.insert(honest.fields.begin(), {.column = 2, .type = TypeId::int4, .is_retired = true});
  honest.dropped_numbers = {1, 4};

  for (const std::string& record :
       {OldTable().record(), OldTable{.format = 4, .is_serial = true}.record(), encode_object(honest)}) {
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

// `sale` has a serial column with this next number, and `refund` draws from that sequence too.
void write_old_catalog(Database& database, int64_t next_of_sale = 100) {
  Transaction transaction(database);
  or_fail(transaction.begin());
  for (OldTable table :
       {OldTable{.id = 16384,
                 .name = "sale",
                 .default_text = "nextval('sale_k_seq'::regclass)",
                 .is_serial = true},
        OldTable{.id = 16390, .name = "refund", .default_text = "(nextval('public.SALE_k_seq') + 0)"}}) {
    table.tree = or_fail(transaction.create_tree());
    or_fail(
        transaction.put(first_tree, record_key(RecordKind::old_table, ObjectId{table.id}), table.record()));
  }
  for (const auto& [id, next] : {std::pair<uint32_t, int64_t>(0, 16416), {16385, next_of_sale}}) {
    std::string record;
    Encoder(record).put(next).put<int64_t>(0);
    or_fail(transaction.put(first_tree, record_key(RecordKind::counter, ObjectId{id}), record));
  }
  or_fail(transaction.commit());
}

TEST(CatalogUpgrade, OnAFullLogOldTablesAreReadAndTheFirstChangeFinishesTheUpgrade) {
  with_engine([](TestEngine& engine) {
    write_old_catalog(*engine.database());
    log::Tail& tail = engine.database().storage().tail();
    tail.set_space_limit({.refuse_from = tail.end(), .cause = "the log is at its limit"});
    const io::Deadline soon = io::after(std::chrono::seconds(2));  // It waits for one refusal.
    engine.reopen();
    EXPECT_LT(io::now(), soon);
    {
      TestSession sql(engine);
      EXPECT_EQ(sql("SELECT count(*), pg_get_serial_sequence('sale', 'k') FROM sale, refund"),
                "0|public.sale_k_seq");
      EXPECT_THAT(sql("DROP TABLE refund"), testing::StartsWith("53"));
      tail.set_space_limit({.refuse_from = tail.end() + 1 * GiB});
      sql.must("DROP TABLE refund");
    }
    engine.restart();
    EXPECT_EQ(TestSession(engine)("INSERT INTO sale DEFAULT VALUES RETURNING k, to_regclass('refund')"),
              "100|NULL");
  });
}

TEST(CatalogUpgrade, ASequenceWhoseBlockReachedBeyondItsLimitStandsAtThatLimit) {
  with_engine([](TestEngine& engine) {
    write_old_catalog(*engine.database(), int64_t{INT32_MAX} + 5000);
    engine.restart();
    TestSession sql(engine);
    const std::string limit = sql("SELECT max_value FROM pg_sequences");
    EXPECT_EQ(sql("SELECT last_value, is_called FROM sale_k_seq"), limit + "|t");
    EXPECT_EQ(sql("SELECT nextval('sale_k_seq')"), "2200H");
    sql.must("ALTER SEQUENCE sale_k_seq AS bigint NO MAXVALUE");
    EXPECT_EQ(sql("SELECT nextval('sale_k_seq') - 1"), limit);
  });
}

TEST(CatalogUpgrade, OldTablesBecomeObjectsAlsoAfterACrashHalfWay) {
  for (const bool has_crashed : {false, true}) {
    with_engine([&](TestEngine& engine) {
      write_old_catalog(*engine.database());
      if (has_crashed) {
        Transaction transaction(*engine.database());
        or_fail(transaction.begin());
        const auto main = new_database(main_database_id, main_database_name, {}).front();
        or_fail(transaction.put(first_tree, record_key(RecordKind::object, main->id), encode_object(*main)));
        or_fail(transaction.commit());
      }
      engine.restart();
      {
        TestSession sql(engine);
        EXPECT_EQ(sql("INSERT INTO sale DEFAULT VALUES RETURNING k"), "100");
        sql.must("ALTER SEQUENCE sale_k_seq RENAME TO numbers");
        EXPECT_EQ(sql("INSERT INTO refund DEFAULT VALUES RETURNING k"), "101");
      }
      engine.restart();
      TestSession sql(engine);
      EXPECT_EQ(sql("SELECT datname FROM pg_database"), "spillway");
      EXPECT_EQ(sql("INSERT INTO refund DEFAULT VALUES RETURNING k > 101"), "t");
      EXPECT_EQ(sql("DROP TABLE sale"), "2BP01");
      EXPECT_EQ(sql("DROP TABLE sale, refund; SELECT count(*) FROM pg_sequence"), "0");
    });
  }
}

}  // namespace

}  // namespace spillway::sql
