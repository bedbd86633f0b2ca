#include "sql/executor/reference.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/rows/index_format.h"
#include "sql/rows/key_format.h"
#include "sql/state/session_rights.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/compare.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

void require_sound(bool is_sound, const ForeignKey& key) {
  if (!is_sound) fail(sqlstate::data_corrupted, R"(the definition of foreign key "{}" is damaged)", key.name);
}

const Table& existing_parent(const Table* parent, const ForeignKey& key) {
  require_sound(parent != nullptr, key);
  return *parent;
}

const Index& referenced_index(const Table& parent, const ForeignKey& key) {
  const auto found = std::ranges::find(parent.indexes, key.parent_index, &Index::id);
  require_sound(found != parent.indexes.end() && found->is_unique() && found->is_simple(), key);
  return *found;
}

std::vector<uint16_t> positions_numbered(const Table& table, std::span<const int16_t> numbers,
                                         const ForeignKey& key) {
  std::vector<uint16_t> positions;
  for (const int16_t number : numbers) {
    const std::optional<size_t> position = table.position_of_column(number);
    require_sound(position.has_value(), key);
    positions.push_back(static_cast<uint16_t>(position.value_or(0)));
  }
  return positions;
}

RowReader reader_of(const Table& table, std::span<const uint16_t> columns) {
  std::vector<bool> wanted(table.columns.size());
  for (const uint16_t column : columns) wanted[column] = true;
  return {table, wanted};
}

// Its first parts, as far as they are among the columns.
std::span<const IndexColumn> leading_parts(const Index& index, std::span<const uint16_t> columns) {
  const auto is_among = [&](const IndexColumn& part) { return std::ranges::count(columns, part.column) > 0; };
  return {index.columns.begin(), std::ranges::find_if_not(index.columns, is_among)};
}

// "Key (a, b)=(1, 2)", or only its first word if the user may not read those columns.
std::string describe_values(const Table& table, std::span<const uint16_t> columns,
                            std::span<const Value> values, const TimeZone& zone, SessionRights& rights) {
  if (!rights.may_read(table, columns)) return "Key";
  std::vector<std::string_view> names;
  std::vector<std::string> texts(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    names.emplace_back(table.columns[columns[i]].name);
    append_text(table.columns[columns[i]].type, values[i], zone, texts[i]);
  }
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

[[noreturn]] void fail_reference(const Reference& reference, std::string message, std::string detail) {
  SqlError error(sqlstate::foreign_key_violation, std::move(message));
  error.detail = std::move(detail);
  error.table = reference.child.name;
  error.constraint = reference.key.name;
  throw error;
}

}  // namespace

bool can_refer(Type child, Type parent) {
  const auto is_text = [](Type type) { return type.is(TypeId::text) || type.is(TypeId::varchar); };
  return child.unmodified() == parent.unmodified() || (is_integer(child) && is_integer(parent)) ||
         (is_text(child) && is_text(parent));
}

Reference::Reference(const Table& its_child, const ForeignKey& its_key, const Table* its_parent)
    : child(its_child),
      key(its_key),
      parent(existing_parent(its_parent, key)),
      parent_index(referenced_index(parent, key)),
      child_columns(positions_numbered(child, key.columns, key)),
      parent_columns(positions_numbered(parent, key.parent_columns, key)),
      child_reader(reader_of(child, child_columns)) {
  require_sound(
      child_columns.size() == parent_columns.size() && child_columns.size() == parent_index.columns.size(),
      key);
  for (const IndexColumn& part : parent_index.columns) {
    const size_t place = std::ranges::find(parent_columns, part.column) - parent_columns.begin();
    require_sound(place < parent_columns.size() &&
                      can_refer(child.columns[child_columns[place]].type, type_of(parent, part)),
                  key);
    places.push_back(place);
  }
  size_t most_parts = 0;
  for (const Index& index : child.indexes) {
    const size_t parts = index.is_simple() && index.is_sound ? leading_parts(index, child_columns).size() : 0;
    if (parts > most_parts) child_index = &index;
    most_parts = std::max(most_parts, parts);
  }
}

bool Reference::encode_parent_key(const Value* child_row, std::string& parent_key) const {
  parent_key.clear();
  const auto nulls =
      std::ranges::count_if(child_columns, [&](uint16_t column) { return child_row[column].is_null(); });
  if (nulls > 0) return !key.matches_full || nulls == std::ssize(child_columns);
  if (!parent_index.is_sound) fail_invalid_index(parent, parent_index);
  for (size_t i = 0; i < places.size(); ++i)
    append_key(key_field(parent, parent_index.columns[i]), child_row[child_columns[places[i]]], parent_key);
  return true;
}

void Reference::encode_own_key(const Value* parent_row, std::string& parent_key) const {
  parent_key.clear();
  if (std::ranges::any_of(parent_columns, [&](uint16_t column) { return parent_row[column].is_null(); }))
    return;
  for (const IndexColumn& part : parent_index.columns)
    append_key(key_field(parent, part), parent_row[part.column], parent_key);
}

void Reference::for_each_child(const View& view, std::span<const Value> values,
                               absl::FunctionRef<bool(Bytes)> visit) const {
  std::string begin;
  const auto searched =
      child_index == nullptr ? std::span<const IndexColumn>() : leading_parts(*child_index, child_columns);
  for (const IndexColumn& part : searched) {
    append_key(key_field(child, part),
               values[std::ranges::find(child_columns, part.column) - child_columns.begin()], begin);
  }
  if (begin.size() > max_key_bytes) return;
  std::string end = begin;
  const KeyRange range = advance_past_prefix(end) ? KeyRange{begin, end} : KeyRange{begin};
  const bool is_secondary = child_index != nullptr && !child_index->is_primary();

  std::vector<Value> row(child.columns.size());
  std::string stored;
  for (Cursor cursor = or_fail(view.scan(is_secondary ? child_index->tree : child.tree, range));
       or_fail(cursor.next());) {
    check_for_interrupts();
    const Bytes row_key =
        is_secondary ? row_key_in(child, *child_index, cursor.key(), cursor.value()) : cursor.key();
    if (is_secondary && !or_fail(view.get(child.tree, row_key, stored)))
      fail_stray_entry(child, *child_index);
    child_reader.read(row_key, is_secondary ? Bytes(stored) : cursor.value(), row.data());
    const auto equals = [&](uint16_t column, Value value) {
      return compare(child.columns[column].type, row[column], value) == 0;
    };
    if (std::ranges::equal(child_columns, values, equals) && !visit(row_key)) return;
  }
}

void Reference::fail_without_parent(const Value* child_row, const TimeZone& zone,
                                    SessionRights& rights) const {
  std::vector<Value> values;
  for (const uint16_t column : child_columns) values.push_back(child_row[column]);
  fail_reference(*this,
                 fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                             child.name, key.name),
                 std::ranges::any_of(values, &Value::is_null)
                     ? "MATCH FULL does not allow mixing of null and nonnull key values."
                     : fmt::format(R"({} is not present in table "{}".)",
                                   describe_values(child, child_columns, values, zone, rights), parent.name));
}

void Reference::fail_with_children(std::span<const Value> values, const TimeZone& zone,
                                   SessionRights& rights) const {
  fail_reference(
      *this,
      fmt::format(R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
                  parent.name, key.name, child.name),
      fmt::format(R"({} is still referenced from table "{}".)",
                  describe_values(parent, parent_columns, values, zone, rights), child.name));
}

}  // namespace spillway::sql
