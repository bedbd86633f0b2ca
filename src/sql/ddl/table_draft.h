// TableDraft is a table's definition while CREATE or ALTER is changing it. It checks each addition
// and names what has no name, as PostgreSQL does. Nothing is stored until finish().
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class TableDraft {
 public:
  TableDraft(Execution& execution, std::string_view new_name);
  // The caller has locked the table.
  TableDraft(Execution& execution, std::shared_ptr<const Table> old);

  const Table& table() const { return table_; }

  void add_column(const ast::ColumnDef& definition);
  // It takes effect in finish(), since it may name columns that come later.
  void add_constraint(const ast::ConstraintDef& constraint) { constraints_.push_back(&constraint); }
  void add_index(std::string_view name, IndexKind kind, std::vector<IndexColumn> columns);

  // Brings the table's rows and indexes into line, and stores the definition.
  void finish();

 private:
  void add_check(const ast::ConstraintDef& constraint);
  void add_key(const ast::ConstraintDef& constraint);
  std::vector<IndexColumn> key_columns(const ast::ConstraintDef& constraint) const;

  bool has_constraint(std::string_view name) const;
  [[noreturn]] void fail_duplicate_constraint(std::string_view name) const;
  bool try_claim(std::string_view name);
  void claim(std::string_view name);
  std::string choose_name(std::string_view middle, std::string_view label, bool is_relation);

  Execution& execution_;
  std::shared_ptr<const Table> old_;
  Table table_;
  std::vector<const ast::ConstraintDef*> constraints_;

  // Defaults and checks are bound once here, to find their mistakes.
  Plan scratch_;
  ParameterTypes no_parameters_{.may_grow = false};
  Planner planner_{scratch_, no_parameters_};
};

// WITH (...) after a table or an index.
void check_storage_options(ast::List<ast::Option> options);

}  // namespace spillway::sql
