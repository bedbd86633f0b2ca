// RowWriter makes the rows of a catalog relation from named fields.
#pragma once

#include <initializer_list>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/catalog/acl.h"
#include "sql/catalog/schema.h"
#include "sql/executor/execution.h"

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

// The columns of a relation, read from "name type" pairs. A column that a row leaves out is zero, false or
// empty. It is NULL if it is an array, or if its type ends in a question mark.
struct RowLayout {
  explicit RowLayout(std::string_view declaration);

  std::vector<ResultColumn> columns;
  std::vector<Value> defaults;
  std::shared_ptr<Arena> bytes = std::make_shared<Arena>();  // Of the defaults.
};

class RowWriter {
 public:
  RowWriter(const RowLayout& layout, Execution& execution, RowSink& sink)
      : layout_(layout), execution_(execution), sink_(sink) {}

  Execution& execution() const { return execution_; }
  // That of the snapshot, or else of the plan: the session's own may have changed since a cursor was declared.
  const Schema& schema() const;
  // The namespaces of the session's database, and all that lies in them.
  std::vector<const Object*> objects() const;
  template <typename Kind>
  std::vector<const Kind*> all() const {
    std::vector<const Kind*> found;
    for (const Object* object : objects()) {
      if (const auto* one = object->as<Kind>()) found.push_back(one);
    }
    return found;
  }
  std::vector<const Table*> tables() const { return all<Table>(); }
  const Acl& acl_of(const Object& object);  // It lasts until the next call.
  // Amends the row with the OID of the owner, and with the grants.
  void amend_rights(const Object& object, std::string_view owner_column, std::string_view acl_column);
  // For making values, such as arrays. They last until the end of the next add().
  Arena& arena() { return scratch_; }

  // Copies the values. A column of regclass or its kin takes an OID.
  void add(std::initializer_list<Field> fields);
  // Says more about the row that was added last.
  void amend(std::initializer_list<Field> fields);
  // Passes that row on.
  void flush();

 private:
  const RowLayout& layout_;
  Execution& execution_;
  RowSink& sink_;
  std::optional<std::pair<ObjectId, Acl>> last_acl_;
  Arena scratch_;
  std::vector<Value> row_;
  Arena row_bytes_;
};

}  // namespace spillway::sql::system
