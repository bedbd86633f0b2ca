// NodeBinder is the part of Binder that knows the parse tree: one method for each kind of node.
#pragma once

#include <vector>

#include "sql/expression/binding/binder.h"

namespace spillway::sql {

class NodeBinder {
 public:
  NodeBinder(Binder& binder, Scope& scope) : binder_(binder), scope_(scope), arena_(binder.arena()) {}

  const Expression* bind(const ast::Expr& node);

 private:
  using Operands = std::vector<const Expression*>;

  // bind_values.cc
  const Expression* bind(const ast::Literal& literal);
  const Expression* bind(const ast::ParameterRef& reference);
  const Expression* bind(const ast::ColumnRef& reference);
  const Expression* bind(const ast::Star& star);
  const Expression* bind(const ast::DefaultValue& value);
  const Expression* bind(const ast::TypeCast& cast);
  const Expression* bind(const ast::Collate& clause);
  const Expression* bind(const ast::ArrayExpr& array, std::optional<Type> element = std::nullopt);
  const Expression* bind(const ast::RowExpr& row);
  const Expression* bind(const ast::Subscript& subscript);
  const Expression* bind(const ast::FieldSelect& selection);
  const Expression* bind(const ast::Connective& connective);
  const Expression* bind(const ast::IsTest& test);
  const Expression* bind(const ast::CaseExpr& choice);
  const Expression* bind(const ast::FirstOf& first);
  // For a part that only chooses a branch, and so passes no collation on to the result.
  const Expression* bind_key(const ast::Expr& node);
  Operands bind_all(ast::Exprs list);
  Operands bind_fields(const ast::RowExpr& row, bool is_compared = true);  // With its stars expanded.
  const Expression* cast_explicitly(const Expression* operand, Type type);
  const Expression* cast_to_named_type(const Expression* operand, NamedType named);
  const Expression* as_domain(const Expression* value, uint32_t domain);

  // bind_operators.cc
  const Expression* bind(const ast::OperatorCall& call);
  const Expression* bind(const ast::AnyOrAll& test);
  const Expression* bind(const ast::Between& between);
  const Expression* bind(const ast::InList& list);
  const Expression* bind(const ast::IsDistinct& test);
  const Expression* bind(const ast::NullIf& call);
  const Expression* bind(const ast::SubqueryExpr& link);
  const Expression* bind_binary(std::string_view symbol, const ast::Expr& left, const ast::Expr& right);
  const Expression* compare_rows(std::string_view symbol, const Operands& lefts, const Operands& rights);
  const Expression* compare_row_with_subquery(std::string_view symbol, const ast::RowExpr& left,
                                              const ast::SubqueryExpr& link);
  const Expression* bind_row_membership(const ast::SubqueryExpr& link, const PlannedSubquery& planned);
  const Expression* compare_with_infinity(std::string_view symbol, const ast::Expr& left,
                                          const ast::Expr& right);
  const Expression* bind_is_distinct(const ast::Expr& left, const ast::Expr& right);
  const Expression* quantify(ExpressionKind kind, std::string_view symbol, const Expression* left,
                             const Expression* array);

  // bind_calls.cc
  const Expression* bind(const ast::FunctionCall& call);
  const Expression* bind(const ast::KeywordFunction& function);
  const Expression* bind_aggregate(std::string_view name, const ast::FunctionCall& call);
  static Domains domains_of_aggregate(std::string_view name, Expressions inputs);
  std::vector<OrderKey> bind_order(ast::List<ast::SortItem> items);
  Operands bind_arguments(std::string_view function, ast::Exprs list);
  bool has_closer_overload(const ast::FunctionCall& call);
  const Expression* call_any_function(const ast::FunctionCall& call, Expressions arguments);
  const Expression* call_function(std::string_view name, Expressions arguments);
  const Expression* call_type(const ast::FunctionCall& call, const Expression* argument);
  const Expression* call_unlisted_function(std::string_view name, Expressions arguments);
  const Expression* call_routine(std::string_view name, std::span<const Routine> candidates,
                                 Expressions arguments);
  // A set is expanded for every row, so it cannot stand where only some rows would reach it.
  void forbid_sets_since(size_t earlier_set_calls, std::string_view construct) const;

  // bind_windows.cc
  const Expression* bind_window_call(std::string_view name, const ast::FunctionCall& call);
  void bind_window_arguments(const ast::FunctionCall& call, WindowCall& window);
  FrameBound bind_frame_bound(const WindowCall& window, ast::WindowFrame::Edge edge, const ast::Expr* offset);

  Binder& binder_;
  Scope& scope_;
  Arena& arena_;
  bool inside_aggregate_ = false;
  size_t set_calls_ = 0;  // These two count the calls that it has bound so far.
  size_t window_calls_ = 0;
};

}  // namespace spillway::sql
