// SelectScope compiles one SELECT, and is what the names in its expressions mean.
#pragma once

#include <memory>

#include "sql/system/compiler.h"

namespace spillway::sql::system {

class SelectScope final : public Scope {
 public:
  // `outer` may be null.
  SelectScope(Compiler& compiler, SelectScope* outer) : compiler_(compiler), outer_(outer) {}

  Query compile(const PgQuery__SelectStmt& statement);
  // Applies the statement's ORDER BY and LIMIT to the rows of its two sides.
  Query compile_union(const PgQuery__SelectStmt& statement, Query both_sides);

  const Expression* column(std::string_view table, std::string_view name) override;
  const Expression* aggregate(const AggregateCall& call) override;
  PlannedSubquery subquery(const ast::SelectStmt& select) override;
  const Expression* function(std::string_view name, Expressions arguments) override;
  const Expression* intercept(const ast::Expr& expr) override;

 private:
  const Expression* bind(const Node& node);
  const Expression* bind_value(const Node& node) { return compiler_.binder().resolve(bind(node)); }
  const Expression* bind_clause(const Node* node, Type type, std::string_view clause);

  // select_scope.cc
  void add_from(const Node& item);
  void add_using_columns(const PgQuery__JoinExpr& join, size_t first_source);
  void add_source(Query query, std::string_view name, const PgQuery__Alias* alias);
  void add_where(const Node& condition);
  void add_target(const PgQuery__ResTarget& target);
  void add_all_columns(std::string_view table);
  const Expression* output_or_expression(const Node& node, bool outputs_by_name);
  Ordering ordering(NodeList clause, bool may_name_outputs);
  void check_grouped(const Expression& expression) const;
  bool is_own_column(const Expression& expression) const;
  bool reads_only_outer_columns(const Expression& expression) const;
  Query finish(const PgQuery__SelectStmt& statement);

  // special_forms.cc
  const Expression* sublink(const PgQuery__SubLink& link);
  const Expression* special_operator(const PgQuery__AExpr& operation);
  const Expression* special_cast(const PgQuery__TypeCast& cast);
  const Expression* special_call(const PgQuery__FuncCall& call);
  const Expression* collected(const PgQuery__FuncCall& call, bool as_string);
  const Expression* row_number(const PgQuery__WindowDef& window);
  const Expression* over_group(Type type, Compiler::Computation computation);

  // array_forms.cc
  const Expression* array_operator(std::string_view symbol, const Expression* left, const Expression* right);
  const Expression* element(const PgQuery__AIndirection& indirection);
  const Expression* expanded(const Expression* array);
  void add_function_source(const PgQuery__RangeFunction& item);

  Compiler& compiler_;
  SelectScope* const outer_;
  const std::shared_ptr<Select> select_ = std::make_shared<Select>();
  std::vector<ResultColumn> columns_;
  size_t sources_used_ = 0;  // By the condition that is being bound, counted from the first.
  bool past_where_ = false;
  const Expression* expanded_array_ = nullptr;
};

}  // namespace spillway::sql::system
