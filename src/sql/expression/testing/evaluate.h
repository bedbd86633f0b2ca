// Runs expressions without a database.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/expression/binding/binder.h"
#include "sql/parser/parser.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

// A scope without columns, aggregates or subqueries.
class EmptyScope : public Scope {
 public:
  const Expression* column(std::string_view table, std::string_view name) override;
  const Expression* aggregate(const AggregateCall& call) override;
  PlannedSubquery subquery(const ast::SubqueryExpr& link) override;
};

// The first output column of a SELECT, or null if `tree` is anything else.
const ast::Expr* first_output(const ParseTree& tree);

struct EvaluationOptions {
  TimeContext time;
  std::span<const Type> parameter_types;
  std::span<const std::string_view> parameters;
  bool are_forged = false;  // The parameters are texts, and are taken as they are.
};

// What "SELECT expression" gives, as "value::type", or the SQLSTATE with which it fails.
std::string evaluate_sql(std::string_view expression, const EvaluationOptions& options = {});

}  // namespace spillway::sql
