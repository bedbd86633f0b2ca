#include "sql/rows/index_format.h"

#include "base/check.h"
#include "sql/expression/tree.h"
#include "sql/rows/key_format.h"
#include "sql/types/error.h"

namespace spillway::sql {

IndexFormat::IndexFormat(const Table& table, const Index& index) : table_(&table), index_(&index) {
  CHECK(index.is_simple());
}

std::vector<uint16_t> IndexFormat::columns() const {
  std::vector<uint16_t> found;
  const auto note = [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) found.push_back(static_cast<uint16_t>(node.index));
    return true;
  };
  for (const IndexColumn& part : index_->columns) {
    if (keys_.empty()) found.push_back(part.column);
  }
  for (const Expression* key : keys_) sql::visit(*key, note);
  if (predicate_ != nullptr) sql::visit(*predicate_, note);
  return found;
}

void IndexFormat::encode(const Value* row, Bytes row_key, std::string& key) const {
  key.clear();
  bool has_null = false;
  const auto append = [&](const IndexColumn& part, Value value) {
    append_key(key_field(*table_, part), value, key);
    has_null |= value.is_null();
  };
  if (keys_.empty()) [[likely]] {
    for (const IndexColumn& part : index_->columns) append(part, row[part.column]);
  } else {
    Arena arena;
    const std::vector<Value> values = values_of(row, arena);
    if (values.empty()) return;
    for (size_t i = 0; i < values.size(); ++i) append(index_->columns[i], values[i]);
  }
  if ((has_null && !index_->equates_nulls) || !index_->is_unique()) key.append(row_key);
  check_key_size(*index_, key);
}

bool IndexFormat::can_conflict(const Value* row) const {
  if (keys_.empty())
    return index_->equates_nulls || std::ranges::none_of(index_->columns, [&](const IndexColumn& part) {
             return row[part.column].is_null();
           });
  Arena arena;
  const std::vector<Value> values = values_of(row, arena);
  return !values.empty() && (index_->equates_nulls || std::ranges::none_of(values, &Value::is_null));
}

std::vector<Value> IndexFormat::values_of(const Value* row, Arena& arena) const {
  const TimeContext no_time;  // I4.
  StatementCache cache;
  EvaluationContext context{.row = row, .arena = &arena, .time = &no_time, .cache = &cache};
  std::vector<Value> values;
  if (predicate_ != nullptr && !predicate_->holds(context)) return values;
  for (size_t i = 0; i < index_->columns.size(); ++i)
    values.push_back(keys_.empty() ? row[index_->columns[i].column] : keys_[i]->evaluate(context));
  return values;
}

Bytes row_key_in(const Table& table, const Index& index, Bytes entry_key, Bytes entry_value) {
  if (index.is_unique()) return entry_value;
  for (const IndexColumn& column : index.columns) skip_key(key_field(table, column), entry_key);
  return entry_key;
}

void check_key_size(const Index& index, Bytes key) {
  if (key.size() <= max_key_bytes) return;
  fail(sqlstate::program_limit_exceeded, R"(index row size {} exceeds maximum {} for index "{}")", key.size(),
       max_key_bytes, index.name);
}

void fail_misread_index(const Index& index) {
  SqlError error(
      sqlstate::feature_not_supported,
      fmt::format(
          R"(unique index "{}" would give this row another key than its function does, which calls a user's overload)",
          index.name));
  error.hint = "Give the overload another name, or define the index with a function that names pg_catalog.";
  throw SqlError(std::move(error));
}

void fail_invalid_index(const Table& table, const Index& index) {
  SqlError error(
      sqlstate::data_corrupted,
      fmt::format(R"(index "{}" may disagree with its table, and cannot tell whether a key exists)",
                  index.name));
  error.hint =
      "It is being checked or built anew. `spillway status` says if a duplicate must be deleted first.";
  error.table = table.name;
  throw error;
}

void fail_stray_entry(const Table& table, const Index& index) {
  SqlError error(sqlstate::data_corrupted,
                 fmt::format(R"(index "{}" points to a row that does not exist)", index.name));
  error.hint = "Drop the index or its constraint, and create it again.";
  error.table = table.name;
  throw error;
}

}  // namespace spillway::sql
