#include "sql/catalog/table.h"

#include <algorithm>

namespace spillway::sql {

std::optional<size_t> Table::find_column(std::string_view column_name) const {
  const auto found = std::ranges::find(columns, column_name, &Column::name);
  if (found == columns.end()) return std::nullopt;
  return found - columns.begin();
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

std::string quoted_if_needed(std::string_view name) {
  const bool is_plain =
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz_0123456789") == std::string_view::npos;
  if (is_plain && name.find_first_not_of("0123456789") == 0) return std::string(name);
  std::string quoted = "\"";
  for (const char character : name) quoted.append(character == '"' ? 2 : 1, character);
  return quoted + '"';
}

}  // namespace spillway::sql
