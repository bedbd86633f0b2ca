// NodeBinder is the part of Binder that knows the parse tree: one method for each kind of node.
#pragma once

#include <vector>

#include "sql/expression/binding/binder.h"

namespace spillway::sql {

class NodeBinder {
 public:
  NodeBinder(Binder& binder, Scope& scope) : binder_(binder), scope_(scope), arena_(binder.arena()) {}

  const Expression* bind(const Node& node);

 private:
  using Operands = std::vector<const Expression*>;

  // bind_values.cc
  Operands bind_all(NodeList list);
  const Expression* bind_constant(const PgQuery__AConst& constant);
  const Expression* bind_column(const PgQuery__ColumnRef& reference);
  const Expression* bind_cast(const PgQuery__TypeCast& cast);
  const Expression* cast_explicitly(const Expression* operand, Type type);
  const Expression* bind_array(const PgQuery__AArrayExpr& array, std::optional<Type> element);
  const Expression* bind_collate(const PgQuery__CollateClause& clause);
  const Expression* bind_connective(const PgQuery__BoolExpr& connective);
  const Expression* bind_boolean_test(const PgQuery__BooleanTest& test);
  const Expression* bind_case(const PgQuery__CaseExpr& choice);
  const Expression* bind_coalesce(const PgQuery__CoalesceExpr& coalesce);
  const Expression* bind_extreme(const PgQuery__MinMaxExpr& extreme);

  // bind_operators.cc
  const Expression* bind_operation(const PgQuery__AExpr& operation);
  const Expression* bind_binary(std::string_view symbol, const Node& left, const Node& right);
  const Expression* compare_rows(std::string_view symbol, const Node& left, const Node& right);
  const Expression* bind_between(const PgQuery__AExpr& between);
  const Expression* bind_in(std::string_view symbol, const Node& left, NodeList items);
  const Expression* bind_is_distinct(const Node& left, const Node& right);
  const Expression* bind_nullif(const Node& left, const Node& right);
  const Expression* quantify(ExpressionKind kind, std::string_view symbol, const Expression* left,
                             const Expression* array);
  const Expression* bind_subquery(const PgQuery__SubLink& link);

  // bind_calls.cc
  const Expression* bind_call(const PgQuery__FuncCall& call);
  const Expression* bind_aggregate(std::string_view name, const PgQuery__FuncCall& call);
  const Expression* bind_value_function(const PgQuery__SQLValueFunction& function);
  const Expression* call_function(std::string_view name, Expressions arguments);

  Binder& binder_;
  Scope& scope_;
  Arena& arena_;
  bool inside_aggregate_ = false;
};

}  // namespace spillway::sql
