#include "sql/catalog/records.h"

#include <algorithm>

#include "base/codec.h"
#include "sql/catalog/counter.h"
#include "sql/catalog/table_check.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr uint8_t newest_format = 4;

// The layout that formats 1 and 2 imply. They keep each backfill with its column.
void give_plain_layout(Table& table, std::span<const std::string> backfills) {
  table.fields = fresh_fields(table);
  for (RowField& field : table.fields) field.backfill = backfills[field.column];
  for (Index& index : table.indexes) {
    for (IndexColumn& key : index.columns) key.is_nullable = !table.columns.at(key.column).not_null;
  }
}

std::vector<std::string> backfills_by_column(const Table& table) {
  std::vector<std::string> backfills(table.columns.size());
  for (const RowField& field : table.fields) {
    if (!field.is_retired) backfills[field.column] = field.backfill;
  }
  return backfills;
}

bool has_plain_layout(const Table& table) {
  Table plain = table;
  give_plain_layout(plain, backfills_by_column(table));
  return plain.fields == table.fields && std::ranges::all_of(table.checks, &Check::is_valid) &&
         std::ranges::equal(plain.indexes, table.indexes, {}, &Index::columns, &Index::columns);
}

// Format 2 differs only in how numerics are laid out in keys. So a table without such a key keeps format 1,
// and programs from before and after the change can both use it. Likewise, format 3 only adds a part for what
// ALTER TABLE has made of the layout, and format 4 one for the numbers of dropped columns.
uint8_t format_of(const Table& table) {
  if (!table.dropped_numbers.empty()) return 4;
  if (!has_plain_layout(table)) return 3;
  for (const Index& index : table.indexes) {
    for (const IndexColumn& key : index.columns) {
      if (table.columns.at(key.column).type.is(TypeId::numeric)) return 2;
    }
  }
  return 1;
}

void require_well_formed(bool is_well_formed) {
  if (!is_well_formed) fail(sqlstate::data_corrupted, "a catalog record is malformed");
}

void finish(const Decoder& decoder) { require_well_formed(decoder.ok() && decoder.at_end()); }

template <typename Item, typename Put>
void put_list(Encoder& out, const std::vector<Item>& items, Put put) {
  out.put(static_cast<uint32_t>(items.size()));
  for (const Item& item : items) put(out, item);
}

template <typename Get>
auto get_list(Decoder& in, Get get) {
  std::vector<decltype(get(in))> items;
  for (auto count = in.get<uint32_t>(); count > 0 && in.ok(); --count) items.push_back(get(in));
  items.shrink_to_fit();  // As bytes_of_definition() takes it to be.
  return items;
}

bool get_flag(Decoder& in) { return in.get<uint8_t>() != 0; }
std::string get_string(Decoder& in) { return std::string(in.get_sized()); }

void put_sequence(Encoder& out, const Sequence& sequence) {
  out.put_sized(sequence.name).put(sequence.start).put(sequence.increment);
  out.put(sequence.minimum).put(sequence.maximum).put(sequence.counter->id());
}

Sequence get_sequence(Decoder& in, CounterSource counters) {
  Sequence sequence{get_string(in), in.get<int64_t>(), in.get<int64_t>(), in.get<int64_t>(),
                    in.get<int64_t>()};
  sequence.counter = counters(in.get<ObjectId>(), sequence.start);
  return sequence;
}

void put_column(Encoder& out, const Column& column, Bytes backfill) {
  out.put_sized(column.name).put(column.type.id).put(column.type.modifier).put<uint8_t>(column.not_null);
  out.put_sized(column.default_text).put(column.identity).put_sized(backfill);
  out.put<uint8_t>(column.sequence.has_value());
  if (column.sequence) put_sequence(out, *column.sequence);
}

Column get_column(Decoder& in, CounterSource counters, std::string& backfill) {
  Column column{.name = get_string(in),
                .type = {in.get<TypeId>(), in.get<int32_t>()},
                .not_null = get_flag(in),
                .default_text = get_string(in),
                .identity = in.get<Identity>()};
  backfill = get_string(in);
  if (get_flag(in)) column.sequence = get_sequence(in, counters);
  return column;
}

void put_index_column(Encoder& out, const IndexColumn& column) {
  out.put(column.column).put<uint8_t>(column.descending).put<uint8_t>(column.nulls_first);
}

IndexColumn get_index_column(Decoder& in) { return {in.get<uint16_t>(), get_flag(in), get_flag(in)}; }

void put_index(Encoder& out, const Index& index) {
  out.put(index.id).put_sized(index.name).put(index.kind).put(index.tree);
  put_list(out, index.columns, put_index_column);
}

Index get_index(Decoder& in) {
  return {in.get<ObjectId>(), get_string(in), in.get<IndexKind>(), in.get<TreeId>(),
          get_list(in, get_index_column)};
}

void put_check(Encoder& out, const Check& check) {
  out.put(check.id).put_sized(check.name).put_sized(check.text);
}

Check get_check(Decoder& in) { return {in.get<ObjectId>(), get_string(in), get_string(in)}; }

void put_field(Encoder& out, const RowField& field) {
  out.put(field.column).put(field.type.id).put(field.type.modifier).put<uint8_t>(field.is_nullable);
  out.put<uint8_t>(field.is_retired).put_sized(field.backfill);
}

RowField get_field(Decoder& in) {
  return {
      in.get<uint16_t>(), {in.get<TypeId>(), in.get<int32_t>()}, get_flag(in), get_flag(in), get_string(in)};
}

void put_layout(Encoder& out, const Table& table) {
  put_list(out, table.fields, put_field);
  for (const Index& index : table.indexes) {
    for (const IndexColumn& key : index.columns) out.put<uint8_t>(key.is_nullable);
  }
  for (const Check& check : table.checks) out.put<uint8_t>(check.is_valid);
}

void get_layout(Decoder& in, Table& table) {
  table.fields = get_list(in, get_field);
  for (Index& index : table.indexes) {
    for (IndexColumn& key : index.columns) key.is_nullable = get_flag(in);
  }
  for (Check& check : table.checks) check.is_valid = get_flag(in);
}

}  // namespace

std::string record_key(RecordKind kind, ObjectId id) {
  std::string key;
  Encoder(key).put(kind).put(id);
  return key;
}

ObjectId id_in_record_key(Bytes key) {
  Decoder in(key.substr(1));
  const auto id = in.get<ObjectId>();
  finish(in);
  return id;
}

std::string name_key(std::string_view name) {
  return static_cast<char>(RecordKind::name) + std::string(name);
}

std::string encode_counter(Int128 next) {
  std::string record;
  Encoder(record).put(static_cast<uint64_t>(next)).put(static_cast<int64_t>(next >> 64));
  return record;
}

Int128 decode_counter(Bytes record) {
  Decoder in(record);
  const auto low = in.get<uint64_t>();
  const auto high = in.get<int64_t>();
  finish(in);
  return Int128{high} << 64 | low;
}

std::string encode_table(const Table& table) {
  require_well_formed(has_sound_columns(table) && has_sound_fields(table));  // Or no successor could open.
  std::string record;
  Encoder out(record);
  const uint8_t format = format_of(table);
  out.put(format).put(table.id).put_sized(table.name).put(table.tree);
  const std::vector<std::string> backfills = backfills_by_column(table);
  auto backfill = backfills.begin();
  put_list(out, table.columns,
           [&](Encoder& rest, const Column& column) { put_column(rest, column, *backfill++); });
  put_list(out, table.indexes, put_index);
  put_list(out, table.checks, put_check);
  if (table.primary_key() == nullptr) out.put(table.row_ids->id());
  if (format >= 3) put_layout(out, table);
  if (format >= 4)
    put_list(out, table.dropped_numbers, [](Encoder& rest, int16_t number) { rest.put(number); });
  return record;
}

Table decode_table(Bytes record, CounterSource counters) {
  Decoder in(record);
  const auto version = in.get<uint8_t>();
  if (version == 0 || version > newest_format) {
    fail(sqlstate::data_corrupted, "the catalog has format {}, and this program reads {}", version,
         newest_format);
  }
  std::vector<std::string> backfills;
  Table table{.id = in.get<ObjectId>(),
              .name = get_string(in),
              .tree = in.get<TreeId>(),
              .columns = get_list(
                  in, [&](Decoder& rest) { return get_column(rest, counters, backfills.emplace_back()); }),
              .indexes = get_list(in, get_index),
              .checks = get_list(in, get_check)};
  if (table.primary_key() == nullptr) table.row_ids = counters(in.get<ObjectId>(), 1);
  if (version >= 3) get_layout(in, table);
  if (version >= 4) table.dropped_numbers = get_list(in, [](Decoder& rest) { return rest.get<int16_t>(); });
  finish(in);
  require_well_formed(has_sound_columns(table));
  if (version < 3) give_plain_layout(table, backfills);
  require_well_formed(has_sound_fields(table));
  if (version != format_of(table)) {
    fail(sqlstate::data_corrupted,
         R"(an index of table "{}" holds numerics in an older format; drop it with the program that made it)",
         table.name);
  }
  return table;
}

}  // namespace spillway::sql
