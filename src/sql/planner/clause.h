// Clause binds the expressions of one clause of a statement, and is the Scope in which it does so.
#pragma once

#include <string_view>
#include <vector>

#include "sql/executor/operators/aggregation.h"
#include "sql/planner/names.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class BoundSelect;
class InnerQuery;
class SetCalls;
class Windows;

class Clause : public Scope {
 public:
  // Aggregates are allowed only if there is a list to collect them in. `title` is for errors.
  Clause(Planner& planner, const Names& names, std::string_view title,
         std::vector<Aggregate>* aggregates = nullptr)
      : planner_(planner), names_(names), title_(title), aggregates_(aggregates) {}

  // Likewise for the calls that return sets, and for window functions.
  void allow(SetCalls& sets) { sets_ = &sets; }
  void allow(Windows& windows) { windows_ = &windows; }

  // Whether that is how a plain Clause refuses an aggregate, a window function, or a function that returns a
  // set.
  static bool needs_query(const SqlError& error) {
    return error.state == sqlstate::grouping_error || error.state == sqlstate::windowing_error ||
           error.state == sqlstate::feature_not_supported;
  }

  // Its type may be unknown.
  const Expression* bind(const ast::Expr& node);
  const Expression* bind_value(const ast::Expr& node) { return planner_.binder().resolve(bind(node)); }
  // Null if the node is.
  const Expression* bind_condition(const ast::Expr* node);
  // A select list or RETURNING, with its stars expanded. The types may be unknown.
  NamedValues bind_targets(ast::List<ast::SelectItem> targets);

  const Expression* column(std::string_view table, std::string_view name) override;
  const Expression* qualified_column(const ast::ColumnRef& name) override;
  void begin_aggregate() override;
  const Expression* aggregate(const AggregateCall& call) override;
  PlannedSubquery subquery(const ast::SubqueryExpr& link) override;
  NamedType type(const ast::TypeName& written) override { return planner_.find_type(written); }
  const Expression* constrain(const Expression* value, uint32_t domain) override;
  std::optional<std::vector<RowMember>> whole_row(const ast::Expr& node) override;
  bool expands_when_compared(const ast::Star& star) override;
  std::optional<std::vector<RowMember>> row_value(const ast::Expr& node) override;
  const Expression* table_value(const ast::Star& table) override;
  void note_bare_name(const ast::ColumnRef& name) override;
  const Expression* with_written_fields(const ast::Expr& node, const Expression* row) override;
  const Expression* row_witness(const ast::Expr& node) override;
  const Expression* set_call(const SetCall& call) override;
  const Expression* window_call(const WindowCall& call) override;
  std::span<const Routine> system_routines(const ast::ObjectName& name) override;
  const Expression* function(std::string_view name, Expressions arguments) override;
  const Expression* stored_aggregate(const ast::FunctionCall& call,
                                     absl::FunctionRef<const Expression*(const ast::Expr&)> bind) override;
  bool has_stored_functions(const ast::FunctionCall& call) override;
  bool prefers_stored_function(const ast::FunctionCall& call, Expressions arguments,
                               std::span<const Routine> rivals) override;
  const Expression* stored_call(const ast::FunctionCall& call, Expressions arguments,
                                std::span<const Routine> rivals) override;
  // Null unless its text is that of a function's statement.
  virtual Variables* variables() const;

 protected:
  // `plan` is called while the subquery is still the innermost, and sees to it that `inner` gets its root.
  PlannedSubquery bind_subquery(
      const ast::SelectStmt& select,
      absl::FunctionRef<void(const std::shared_ptr<BoundSelect>&, InnerQuery& inner)> plan);
  void plan_subquery(const ast::SubqueryExpr& link, BoundSelect& query, InnerQuery& inner);

  Planner& planner_;

 private:
  std::optional<std::vector<RowMember>> written_row(const ast::Expr& node);
  std::optional<std::vector<RowMember>> present_row(const ast::Expr& node);
  void expand_star(std::string_view table, NamedValues& targets);
  void expand_row(const ast::SelectItem& entry, NamedValues& targets);
  bool has_column(std::string_view table, std::string_view name) const;
  const Expression* variable(std::string_view qualifier, std::string_view name);
  const Expression* table_column(std::string_view table, std::string_view name);
  bool is_outer_table(std::string_view table) const;
  const Names* names_with_table(std::string_view table) const;
  const Expression* pass_from(const Names& names, const Expression* value, std::string_view name);
  bool has_only_outer_columns(Expressions values) const;
  const Expression* outer_aggregate(AggregateCall call, std::optional<size_t> earlier_arguments);

  const Names& names_;
  std::string_view title_;
  std::vector<Aggregate>* aggregates_;
  SetCalls* sets_ = nullptr;
  Windows* windows_ = nullptr;
  // How many values the query around had passed to this one when the present aggregate began.
  std::optional<size_t> passed_before_aggregate_;
};

}  // namespace spillway::sql
