#include "sql/executor/writes/violations.h"

#include <fmt/format.h>

#include <numeric>

#include "sql/catalog/partitions.h"
#include "sql/catalog/search_path.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

constexpr size_t shown_characters = 64;

std::string text_of(Execution& execution, Type type, Value value) {
  if (value.is_null()) return "null";
  std::string text;
  append_text(type, value, execution.time().zone, text);
  return text;
}

// An UPDATE of one column would otherwise show all the others.
std::string failing_row(Execution& execution, const Table& table, const Value* row) {
  std::vector<uint16_t> all(table.columns.size());
  std::iota(all.begin(), all.end(), 0);
  if (!execution.session().rights.may_read(table, all)) return {};
  std::vector<std::string> values;
  for (const Column& column : table.columns) {
    const std::string text = text_of(execution, column.type, *row++);
    const std::string_view shown = first_characters(text, shown_characters);
    values.push_back(fmt::format("{}{}", shown, shown.size() < text.size() ? "..." : ""));
  }
  return fmt::format("Failing row contains ({}).", fmt::join(values, ", "));
}

}  // namespace

void fail_not_null(Execution& execution, const Table& table, const Column& column, const Value* row) {
  SqlError error(sqlstate::not_null_violation,
                 fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                             column.name, table.name));
  error.detail = failing_row(execution, table, row);
  error.schema = name_of_namespace(execution.schema(), table.parent);
  error.table = table.name;
  error.column = column.name;
  throw error;
}

void fail_check(Execution& execution, const Table& table, const Check& check, const Value* row) {
  SqlError error(
      sqlstate::check_violation,
      fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table.name, check.name));
  error.detail = failing_row(execution, table, row);
  error.schema = name_of_namespace(execution.schema(), table.parent);
  error.table = table.name;
  error.constraint = check.name;
  throw error;
}

void fail_no_partition(Execution& execution, const Table& table, const Value* row) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const uint16_t column : partition_columns(table)) {
    names.push_back(table.columns[column].name);
    values.push_back(text_of(execution, table.columns[column].type, row[column]));
  }
  SqlError error(sqlstate::check_violation,
                 fmt::format(R"(no partition of relation "{}" found for row)", table.name));
  if (execution.session().rights.may_read(table, partition_columns(table)))
    error.detail = fmt::format("Partition key of the failing row contains ({}) = ({}).",
                               fmt::join(names, ", "), fmt::join(values, ", "));
  error.schema = name_of_namespace(execution.schema(), table.parent);
  error.table = table.name;
  throw error;
}

void fail_partition_bounds(Execution& execution, const Table& partition, const Value* row) {
  SqlError error(sqlstate::check_violation,
                 fmt::format(R"(new row for relation "{}" violates partition constraint)", partition.name));
  error.detail = failing_row(execution, partition, row);
  error.schema = name_of_namespace(execution.schema(), partition.parent);
  error.table = partition.name;
  throw error;
}

void fail_unique(Execution& execution, const Table& table, const Index& index, const Value* row) {
  const IndexFormat format = execution.plan().format_of(table, index);
  Arena arena;
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const Value value : format.values_of(row, arena)) {
    const IndexColumn& part = index.columns[names.size()];
    names.push_back(part.is_computed() ? label_of(*format.keys()[names.size()])
                                       : table.columns[part.column].name);
    values.push_back(text_of(execution, type_of(table, part), value));
  }
  SqlError error(sqlstate::unique_violation,
                 fmt::format(R"(duplicate key value violates unique constraint "{}")", index.name));
  if (execution.session().rights.may_read(table, format.columns()))
    error.detail =
        fmt::format("Key ({})=({}) already exists.", fmt::join(names, ", "), fmt::join(values, ", "));
  error.schema = name_of_namespace(execution.schema(), table.parent);
  error.table = table.name;
  error.constraint = index.name;
  throw error;
}

void fail_changed_by_function() {
  SqlError error(sqlstate::triggered_data_change_violation,
                 "the row was already modified by an operation triggered by the current command");
  error.hint = "Use an AFTER trigger to change other rows of the table.";
  throw error;
}

}  // namespace spillway::sql
