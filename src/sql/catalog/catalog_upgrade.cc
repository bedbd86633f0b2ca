#include "sql/catalog/catalog_upgrade.h"

#include <algorithm>
#include <map>
#include <span>

#include "sql/catalog/record_fields.h"
#include "sql/catalog/references.h"
#include "sql/catalog/sequence.h"
#include "sql/catalog/table_check.h"
#include "sql/parser/deparse.h"
#include "sql/parser/identifiers.h"

namespace spillway::sql {

namespace {

using namespace record_fields;
using IdsByName = std::map<std::string_view, ObjectId>;

constexpr uint8_t last_old_format = 4;

// The layout that formats 1 and 2 imply. They keep each backfill with its column.
void give_plain_layout(Table& table, std::span<const std::string> backfills) {
  table.fields = fresh_fields(table);
  for (RowField& field : table.fields) field.backfill = backfills[field.column];
  for (Index& index : table.indexes) {
    for (IndexColumn& key : index.columns) key.is_nullable = !table.columns.at(key.column).not_null;
  }
}

// Format 2 differs from format 1 only in how numerics are laid out in keys.
bool has_numeric_key(const Table& table) {
  const auto is_numeric = [&](const IndexColumn& key) {
    return table.columns[key.column].type.is(TypeId::numeric);
  };
  return std::ranges::any_of(
      table.indexes, [&](const Index& index) { return std::ranges::any_of(index.columns, is_numeric); });
}

// That of a serial column stayed what it was when the column got another, and nothing else set its maximum.
TypeId type_of_sequence(const Column& column, int64_t maximum) {
  if (column.identity != Identity::none) return column.type.id;
  if (maximum > INT32_MAX) return TypeId::int8;
  return maximum > INT16_MAX ? TypeId::int4 : TypeId::int2;
}

std::shared_ptr<Sequence> get_sequence(Decoder& in, CounterSource counters, Column& column) {
  auto sequence = std::make_shared<Sequence>();
  sequence->name = get_string(in);
  sequence->start = in.get<int64_t>();
  const CounterRange range{in.get<int64_t>(), in.get<int64_t>(), in.get<int64_t>()};
  require_well_formed(is_sound_type(column.type) && is_integer(column.type) && range.step != 0 &&
                      range.minimum < range.maximum);
  sequence->range = range;
  sequence->id = in.get<ObjectId>();
  sequence->counter = counters(sequence->id, sequence->start);
  sequence->type = type_of_sequence(column, range.maximum);

  if (column.identity != Identity::none) column.identity_sequence = sequence->id;
  // The name was not escaped, so this text may not parse.
  if (column.default_text == fmt::format("nextval('{}'::regclass)", quote_identifier(sequence->name))) {
    column.default_text = next_value_text(sequence->id);
  }
  return sequence;
}

IndexColumn get_index_column(Decoder& in) { return {in.get<uint16_t>(), get_flag(in), get_flag(in)}; }

Index get_index(Decoder& in) {
  return {in.get<ObjectId>(), get_string(in), in.get<IndexKind>(), in.get<TreeId>(),
          get_list(in, get_index_column)};
}

Check get_check(Decoder& in) { return {in.get<ObjectId>(), get_string(in), get_string(in)}; }

RowField get_field(Decoder& in) {
  return {
      in.get<uint16_t>(), {in.get<TypeId>(), in.get<int32_t>()}, get_flag(in), get_flag(in), get_string(in)};
}

void get_layout(Decoder& in, Table& table) {
  table.fields = get_list(in, get_field);
  for (Index& index : table.indexes) {
    for (IndexColumn& key : index.columns) key.is_nullable = get_flag(in);
  }
  for (Check& check : table.checks) check.is_valid = get_flag(in);
}

// A name that means nothing stays, and is looked up when it is used.
void link(std::string& text, const IdsByName& relations) {
  if (sequence_of_default(text) || !may_have_name_literals(text)) return;
  const StoredExpression stored(text);
  Respellings ids;
  for_each_name_literal(stored.node(), [&](const ast::Literal& literal, TypeId kind) {
    if (kind != TypeId::regclass) return;
    try {
      const QualifiedName name = read_qualified_name(literal.text);
      const auto found = relations.find(name.name);
      if (found != relations.end() && (name.schema.empty() || name.schema == "public"))
        ids[literal.offset] = text_of(found->second);
    } catch (const SqlError&) {
      return;  // It is not even a name.
    }
  });
  if (!ids.empty()) text = deparse_expression(stored.node(), ids);
}

}  // namespace

void decode_old_table(Bytes record, ObjectId name_space, CounterSource counters, Objects& objects) {
  Decoder in(record);
  const auto format = in.get<uint8_t>();
  require_well_formed(format > 0 && format <= last_old_format);

  const auto table = std::make_shared<Table>();
  std::vector<std::string> backfills;
  std::vector<std::shared_ptr<Sequence>> sequences;  // By column.
  table->id = in.get<ObjectId>();
  table->name = get_string(in);
  table->tree = in.get<TreeId>();
  table->columns = get_list(in, [&](Decoder&) {
    Column column{get_string(in),
                  {in.get<TypeId>(), in.get<int32_t>()},
                  get_flag(in),
                  get_string(in),
                  in.get<Identity>()};
    backfills.push_back(get_string(in));
    sequences.push_back(get_flag(in) ? get_sequence(in, counters, column) : nullptr);
    return column;
  });
  table->indexes = get_list(in, get_index);
  table->checks = get_list(in, get_check);
  if (table->primary_key() == nullptr) table->row_ids = counters(in.get<ObjectId>(), 1);
  if (format >= 3) get_layout(in, *table);
  if (format >= 4) table->dropped_numbers = get_list(in, [](Decoder& rest) { return rest.get<int16_t>(); });
  finish(in);

  require_well_formed(has_sound_columns(*table));
  if (format < 3) give_plain_layout(*table, backfills);
  require_well_formed(has_sound_fields(*table));
  if (format == 1 && has_numeric_key(*table)) {
    fail(sqlstate::data_corrupted,
         R"(an index of table "{}" holds numerics in an older format; drop it with the program that made it)",
         table->name);
  }

  const auto add = [&](std::shared_ptr<Object> object) {
    object->parent = name_space;
    objects.push_back(std::move(object));
  };
  for (size_t position = 0; position < sequences.size(); ++position) {
    if (!sequences[position]) continue;
    const bool is_serial = table->columns[position].identity == Identity::none;
    sequences[position]->attach_to({table->id, table->number_of_column(position)},
                                   is_serial ? DependencyKind::automatic : DependencyKind::internal);
    add(sequences[position]);
  }
  add(table);
}

void link_old_tables(const Objects& objects) {
  IdsByName relations;
  for (const std::shared_ptr<Object>& object : objects) relations[object->name] = object->id;
  for (const std::shared_ptr<Object>& object : objects) {
    if (object->kind() != ObjectKind::table) continue;
    auto& table = static_cast<Table&>(*object);
    for (Column& column : table.columns) link(column.default_text, relations);
    for (Check& check : table.checks) link(check.text, relations);
    record_dependencies(table);
  }
}

// It held the next number in 128 bits. One beyond 64 bits meant that the counter was used up.
std::optional<CounterPosition> decode_old_counter(Bytes record) {
  if (record.size() != sizeof(Int128)) return std::nullopt;
  Decoder in(record);
  const auto low = in.get<uint64_t>();
  const Int128 next = Int128{in.get<int64_t>()} << 64 | low;
  const auto value = static_cast<int64_t>(std::clamp<Int128>(next, INT64_MIN, INT64_MAX));
  return CounterPosition{.value = value, .is_spent = value != next, .is_old = true};
}

}  // namespace spillway::sql
