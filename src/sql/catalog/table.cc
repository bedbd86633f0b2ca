#include "sql/catalog/table.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/memory_account.h"
#include "sql/catalog/counter.h"
#include "sql/types/descriptor.h"

namespace spillway::sql {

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

std::optional<size_t> Table::position_of_column(int16_t number) const {
  const auto later = std::ranges::lower_bound(dropped_numbers, number);
  const bool is_dropped = later != dropped_numbers.end() && *later == number;
  if (number < 1 || std::cmp_greater(number, last_column_number()) || is_dropped) return std::nullopt;
  return number - 1 - (later - dropped_numbers.begin());
}

std::vector<std::string_view> Table::names() const {
  std::vector<std::string_view> names{name};
  for (const Index& index : indexes) names.emplace_back(index.name);
  return names;
}

std::vector<ObjectId> Table::ids() const {
  std::vector<ObjectId> ids{id};
  for (const Index& index : indexes) ids.push_back(index.id);
  for (const Check& check : checks) ids.push_back(check.id);
  for (const ForeignKey& key : foreign_keys) ids.push_back(key.id);
  for (const Trigger& trigger : triggers) ids.push_back(trigger.id);
  for (const InheritedTrigger& trigger : inherited_triggers) ids.push_back(trigger.id);
  for (const Rule& rule : rules) ids.push_back(rule.id);
  return ids;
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
    return std::tuple(column.type, column.not_null, std::string_view(column.default_text), column.identity,
                      column.identity_sequence, column.domain, column.is_generated, column.is_outdated);
  };
  return one.trees() == other.trees() && one.fields == other.fields && one.triggers == other.triggers &&
         one.rules == other.rules && one.is_populated == other.is_populated &&
         one.is_unlogged == other.is_unlogged && one.has_full_identity == other.has_full_identity &&
         one.partition_of.table == other.partition_of.table &&
         std::ranges::equal(one.columns, other.columns, {}, rules_of, rules_of) &&
         one.inherited_triggers == other.inherited_triggers &&
         std::ranges::equal(one.indexes, other.indexes, {}, &Index::is_sound, &Index::is_sound) &&
         std::ranges::equal(one.foreign_keys, other.foreign_keys, {}, &ForeignKey::id, &ForeignKey::id) &&
         std::ranges::is_permutation(one.checks, other.checks, {}, &Check::id, &Check::id);
}

bool has_kept_names(const Table& old, const Table& now) {
  return old.name == now.name && old.columns.size() <= now.columns.size() &&
         std::ranges::equal(old.columns, std::span(now.columns).first(old.columns.size()), {}, &Column::name,
                            &Column::name);
}

size_t Table::bytes() const {
  const auto bytes_of_list = []<typename Item>(const std::vector<Item>& items) {
    return items.size() * sizeof(Item);
  };
  size_t bytes = sizeof(Table) + sizeof(Counter) + lock_bytes + Object::bytes() + bytes_of_list(columns) +
                 bytes_of_list(dropped_numbers) + bytes_of_list(fields) + bytes_of_list(indexes) +
                 bytes_of_list(checks);
  if (definition) bytes += definition->bytes();
  for (const Column& column : columns) {
    bytes += name_bytes + with_rounding(column.default_text.size());
  }
  for (const ForeignKey& key : foreign_keys)
    bytes += sizeof key + name_bytes + entry_bytes + 2 * bytes_of_list(key.columns);
  for (const Trigger& trigger : triggers) {
    bytes += sizeof trigger + name_bytes + entry_bytes + with_rounding(trigger.condition.size()) +
             bytes_of_list(trigger.columns) + bytes_of_list(trigger.condition_columns) +
             bytes_of_list(trigger.arguments);
    for (const std::string& argument : trigger.arguments) bytes += with_rounding(argument.size());
  }
  bytes += rules.size() * (sizeof(Rule) + name_bytes + entry_bytes);
  for (const RowField& field : fields) bytes += with_rounding(field.backfill.size());
  for (const Index& index : indexes) {
    bytes += name_bytes + entry_bytes + bytes_of_list(index.columns) + bytes_of_list(index.included);
    for_each_text_of(index, [&](const std::string& text) { bytes += with_rounding(text.size()); });
  }
  for (const Check& check : checks) bytes += name_bytes + entry_bytes + with_rounding(check.text.size());
  return bytes;
}

size_t Table::bytes_held() const {
  constexpr size_t entry_of_check_bytes = 16;  // Only its id is listed.
  const auto is_inline = [](const std::string& text) { return text.size() <= std::string().capacity(); };
  size_t bytes = this->bytes();
  bytes -= name_bytes * std::ranges::count_if(columns, is_inline, &Column::name);
  for (const Check& check : checks) {
    bytes -= entry_bytes - entry_of_check_bytes;
    if (is_inline(check.name)) bytes -= name_bytes;
    if (is_inline(check.text)) bytes -= with_rounding(check.text.size());
  }
  return bytes;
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
