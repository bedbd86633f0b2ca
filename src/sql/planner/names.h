// The tables and columns that the expressions of one query may name.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/expression/expression.h"

namespace spillway::sql {

// The position of a Requirement in its plan, counted from 1.
enum class RequirementId : uint32_t { none };

// An input or output column of a query.
struct NamedValue {
  ResultColumn describe() const {
    return {name,
            value->type,
            table_oid,
            column_number,
            value->domain,
            value->element_domain,
            value->has_c_collation};
  }

  std::string name;
  const Expression* value = nullptr;
  uint32_t table_oid = 0;
  int16_t column_number = 0;
  bool is_hidden = false;                       // A star leaves it out.
  RequirementId reading = RequirementId::none;  // To which it is added, if the query names it.
};

using NamedValues = std::vector<NamedValue>;

// With the domain and the collation of that output of a query.
const Expression* as_output(const Expression* value, const ResultColumn& output, Arena& arena);

// The columns of a table whose row begins at slot `first`.
NamedValues columns_of(const Table& table, Slot first, Arena& arena,
                       RequirementId reading = RequirementId::none);

// Null if there is none. Fails with 42702 if there are several.
const NamedValue* find_named(std::span<const NamedValue> columns, std::string_view name);

class Names {
 public:
  // What the name of a table stands for as a value.
  enum class Shape : uint8_t { row, scalar };

  Names() = default;
  // `schema` is that of a relation that goes by its own name.
  Names(std::string alias, NamedValues columns, std::string_view schema = {});

  // Fails with 42712 if the two share an alias, unless it is the name of relations in different schemas.
  void add(const Names& other);
  void replace_unqualified(NamedValues columns) { unqualified_ = std::move(columns); }

  // For each of its tables that is still a plain row.
  void set_shape(Shape shape) {
    for (Aliased& table : tables_) table.shape = table.shape == Shape::row ? shape : table.shape;
  }
  Shape shape_of(std::string_view alias) const { return find_table(alias)->shape; }
  // Anonymous unless it is set, for a relation or for a function that returns the rows of a named type.
  void set_row_type(Type type) { tables_.front().row_type = type; }
  Type row_type_of(std::string_view alias) const { return find_table(alias)->row_type; }

  // A value that is true where the table has a row, and NULL where an outer join has found none. The first
  // gives it to each table that has none yet.
  void set_witness(const Expression* witness);
  const Expression* witness_of(std::string_view alias) const { return find_table(alias)->witness; }
  void replace_values(absl::FunctionRef<const Expression*(const NamedValue&)> replacement);

  // A relation's own columns. Empty unless aliases, or a view that is older than they are, give it others.
  void set_present_columns(NamedValues columns) { tables_.front().present_columns = std::move(columns); }
  const NamedValues& present_columns(std::string_view alias) const {
    return find_table(alias)->present_columns;
  }

  // For one stored table, whose key lies in that slot. No star includes it.
  void add_ctid(Slot key, Arena& arena, RequirementId reading);
  void add_system_column(std::string_view name, Slot slot, Arena& arena,
                         RequirementId reading = RequirementId::none);  // Likewise, of type oid.
  bool empty() const { return tables_.empty(); }
  bool has_table(std::string_view alias) const { return find_table(alias) != nullptr; }
  // What * or alias.* stands for. Fails with 42P01 on an unknown alias.
  std::span<const NamedValue> columns(std::string_view alias = {}) const;
  // The same as a select list. Empty if one of the columns has no name that means it alone.
  std::string select_list(std::string_view alias) const;
  std::vector<std::string> aliases() const;
  // Null if there is no such table or column. `alias` may be empty.
  const NamedValue* find(std::string_view alias, std::string_view name) const;

  // Nothing if there is no such relation.
  std::optional<std::span<const NamedValue>> columns_in(std::string_view schema,
                                                        std::string_view relation) const;

 private:
  struct Aliased {
    std::string alias;
    NamedValues columns;
    std::string schema;
    Shape shape = Shape::row;
    Type row_type = TypeId::record;
    NamedValues system_columns = {};
    NamedValues present_columns = {};
    const Expression* witness = nullptr;
  };

  const Aliased* find_table(std::string_view alias) const;

  std::vector<Aliased> tables_;
  NamedValues unqualified_;
};

}  // namespace spillway::sql
