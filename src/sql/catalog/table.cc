#include "sql/catalog/table.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/memory_account.h"
#include "sql/catalog/counter.h"
#include "sql/types/descriptor.h"

namespace spillway::sql {
namespace {

constexpr size_t name_bytes = 64;
constexpr size_t entry_bytes = 128;

}  // namespace

std::optional<size_t> Table::find_column(std::string_view column_name) const {
  const auto found = std::ranges::find(columns, column_name, &Column::name);
  if (found == columns.end()) return std::nullopt;
  return found - columns.begin();
}

int16_t Table::number_of_column(size_t position) const {
  const auto lies_before = [&](const int16_t& number) {
    const ptrdiff_t columns_before_it = number - 1 - (&number - dropped_numbers.data());
    return std::cmp_less_equal(columns_before_it, position);
  };
  const size_t gaps = std::ranges::partition_point(dropped_numbers, lies_before) - dropped_numbers.begin();
  return static_cast<int16_t>(position + gaps + 1);
}

const Index* Table::find_index(std::string_view index_name) const {
  const auto found = std::ranges::find(indexes, index_name, &Index::name);
  return found == indexes.end() ? nullptr : &*found;
}

const Sequence* Table::find_sequence(std::string_view sequence_name) const {
  for (const Column& column : columns) {
    if (column.sequence && column.sequence->name == sequence_name) return &*column.sequence;
  }
  return nullptr;
}

std::vector<std::string_view> Table::relation_names() const {
  std::vector<std::string_view> names{name};
  for (const Index& index : indexes) names.emplace_back(index.name);
  for (const Column& column : columns) {
    if (column.sequence) names.emplace_back(column.sequence->name);
  }
  return names;
}

std::vector<TreeId> Table::trees() const {
  std::vector<TreeId> all{tree};
  for (const Index& index : indexes) {
    if (!index.is_primary()) all.push_back(index.tree);
  }
  return all;
}

bool differ_only_in_names(const Table& one, const Table& other) {
  const auto rules_of = [](const Column& column) {
    return std::tuple(column.type, column.not_null, std::string_view(column.default_text),
                      column.sequence ? column.sequence->counter.get() : nullptr);
  };
  return one.trees() == other.trees() && one.fields == other.fields &&
         std::ranges::equal(one.columns, other.columns, {}, rules_of, rules_of) &&
         std::ranges::is_permutation(one.checks, other.checks, {}, &Check::id, &Check::id);
}

bool has_kept_names(const Table& old, const Table& now) {
  return old.name == now.name && old.columns.size() <= now.columns.size() &&
         std::ranges::equal(old.columns, std::span(now.columns).first(old.columns.size()), {}, &Column::name,
                            &Column::name);
}

size_t bytes_of_definition(const Table& table) {
  const auto bytes_of_list = []<typename Item>(const std::vector<Item>& items) {
    return items.size() * sizeof(Item);
  };
  size_t bytes = sizeof(Table) + sizeof(Counter) + name_bytes + 2 * entry_bytes +
                 bytes_of_list(table.columns) + bytes_of_list(table.dropped_numbers) +
                 bytes_of_list(table.fields) + bytes_of_list(table.indexes) + bytes_of_list(table.checks);
  for (const Column& column : table.columns) {
    bytes += name_bytes + with_rounding(column.default_text.size());
    if (column.sequence) bytes += sizeof(Counter) + name_bytes + entry_bytes;
  }
  for (const RowField& field : table.fields) bytes += with_rounding(field.backfill.size());
  for (const Index& index : table.indexes) bytes += name_bytes + entry_bytes + bytes_of_list(index.columns);
  for (const Check& check : table.checks)
    bytes += name_bytes + entry_bytes + with_rounding(check.text.size());
  return bytes;
}

size_t bytes_held_by(const Table& table) {
  constexpr size_t entry_of_check_bytes = 16;  // Only its id is listed.
  const auto is_inline = [](const std::string& text) { return text.size() <= std::string().capacity(); };
  size_t bytes = bytes_of_definition(table);
  bytes -= name_bytes * std::ranges::count_if(table.columns, is_inline, &Column::name);
  for (const Check& check : table.checks) {
    bytes -= entry_bytes - entry_of_check_bytes;
    if (is_inline(check.name)) bytes -= name_bytes;
    if (is_inline(check.text)) bytes -= with_rounding(check.text.size());
  }
  return bytes;
}

Type type_of_sequence(const Column& column) {
  if (column.identity != Identity::none) return column.type;
  const int64_t maximum = column.sequence->maximum;  // Nothing but its type sets it.
  if (maximum > INT32_MAX) return TypeId::int8;
  return maximum > INT16_MAX ? TypeId::int4 : TypeId::int2;
}

std::vector<RowField> fresh_fields(const Table& table) {
  const Index* const primary_key = table.primary_key();
  std::vector<RowField> fields;
  for (uint16_t position = 0; const Column& column : table.columns) {
    const bool is_in_key = primary_key != nullptr &&
                           std::ranges::count(primary_key->columns, position, &IndexColumn::column) > 0;
    if (!is_in_key || order_of(column.type).recovery.value == KeyRecovery::impossible) {
      fields.push_back(fresh_field(table, position));
    }
    ++position;
  }
  return fields;
}

RowField fresh_field(const Table& table, uint16_t column) {
  return {
      .column = column, .type = table.columns[column].type, .is_nullable = !table.columns[column].not_null};
}

}  // namespace spillway::sql
