// TableDraft is a table's definition while CREATE or ALTER is changing it. It checks each change
// and names what has no name, as PostgreSQL does. Nothing is stored until create() or alter().
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/ddl/row_conversion.h"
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
  // It takes effect at the end, since it may name columns that come later.
  void add_constraint(const ast::ConstraintDef& constraint) { constraints_.push_back(&constraint); }
  void add_index(std::string_view name, IndexKind kind, std::vector<IndexColumn> columns);

  // ---- For a table that exists (table_draft_changes.cc)

  void drop_column(const ast::DropColumn& drop);
  void rename_column(std::string_view old_name, std::string_view new_name);
  void set_type(const ast::SetColumnType& change);
  void set_default(const ast::SetColumnDefault& change);
  void set_not_null(const ast::SetColumnNotNull& change);
  bool has_constraint(std::string_view name) const;
  void drop_constraint(std::string_view name);
  void rename_constraint(std::string_view old_name, std::string_view new_name);
  // It takes effect at the end, since it may name a constraint of the same statement.
  void validate_constraint(std::string_view name) { validations_.push_back(name); }
  void rename_table(std::string_view name);

  // ---- These bring the rows and indexes into line, and store the definition

  void create();
  void alter(std::string_view command, LockMode final_mode);

 private:
  void add_constraints();
  void validate_constraints();
  void add_check(const ast::ConstraintDef& constraint);
  void add_key(const ast::ConstraintDef& constraint);
  std::vector<IndexColumn> key_columns(const ast::ConstraintDef& constraint) const;

  void rename_in_checks(std::string_view old_name, std::string_view new_name);
  std::string text_of_default(const ast::Expr& written, const Column& column);
  bool mentions(const Check& check, const Table& table, size_t column);
  void spell_out_types(size_t position);
  [[noreturn]] void fail_undefined_constraint(std::string_view name) const;
  void require_unused_column_name(std::string_view name) const;
  [[noreturn]] void fail_duplicate_constraint(std::string_view name) const;
  bool try_claim(std::string_view name);
  void claim(std::string_view name);
  std::string choose_name(std::string_view middle, std::string_view label, bool is_relation);

  Execution& execution_;
  std::shared_ptr<const Table> old_;
  Table table_;
  std::vector<const ast::ConstraintDef*> constraints_;
  std::vector<std::string_view> validations_;
  struct DroppedSequence {
    std::string name;
    bool cascade;
  };
  std::vector<DroppedSequence> dropped_sequences_;
  bool has_new_type_ = false;
  std::vector<ColumnOrigin> origins_;  // One for each column, if the table exists.

  // Defaults and checks are bound once here, to find their mistakes.
  Plan scratch_;
  ParameterTypes no_parameters_{.may_grow = false};
  Planner planner_{scratch_, no_parameters_};
};

// WITH (...) after a table or an index.
void check_storage_options(ast::List<ast::Option> options);

}  // namespace spillway::sql
