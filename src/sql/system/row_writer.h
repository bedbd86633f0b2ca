// RowWriter makes the rows of a catalog relation from named fields.
#pragma once

#include <initializer_list>
#include <string_view>
#include <variant>

#include "sql/catalog/table.h"
#include "sql/system/relations.h"

namespace spillway::sql::system {

struct Field {
  template <typename T>
    requires std::is_integral_v<T> || std::is_enum_v<T>
  Field(std::string_view column, T number)
      : name(column), value(Value::of_integer(static_cast<int64_t>(number))) {}
  Field(std::string_view column, std::string_view text) : name(column), value(Value::of_bytes(text)) {}
  Field(std::string_view column, Value given) : name(column), value(given) {}

  std::string_view name;
  Value value;
};

class RowWriter {
 public:
  RowWriter(const Relation& relation, Evaluation& evaluation);

  Evaluation& evaluation() const { return evaluation_; }
  std::vector<const Table*> tables() const;

  // Copies the values.
  void add(std::initializer_list<Field> fields);
  // Says more about the row that was added last.
  void amend(std::initializer_list<Field> fields);

  Rows take_rows() { return std::move(rows_); }

 private:
  Evaluation& evaluation_;
  std::vector<ResultColumn> columns_;
  Row defaults_;
  Rows rows_;
};

}  // namespace spillway::sql::system
