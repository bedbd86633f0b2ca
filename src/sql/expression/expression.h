// Expression is a typed scalar expression, ready to run.
//   E1. It is immutable and lives in the Arena of its plan, so threads may share it.
//   E2. Evaluating it allocates only from the context's arena. The result may point there, or into
//       the row, the parameters or the expression.
//   E3. The two sides of a kComparison or kAny are ordered alike (see compare.h), but their types
//       may differ: two integer types, or varchar and text. A bigint may not fit an int column.
//   E4. BETWEEN appears as two comparisons, and IN as kAny or as an OR of comparisons.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/expression/context.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

enum class ExpressionKind : uint8_t {
  kConstant,    // `constant`. For a quoted literal of unknown type, `index` is its offset in the text.
  kParameter,   // context.parameters[index]
  kColumn,      // context.row[index]
  kComparison,  // arguments[0] `comparison` arguments[1]
  kAny,         // arguments[0] `comparison` ANY (the array arguments[1])
  kAll,
  kAnd,  // Of two or more arguments.
  kOr,
  kNot,
  kIsNull,
  kIsNotNull,
  kCase,  // Condition, result, condition, result, ..., and the result if none holds.
  kCoalesce,
  kOperator,  // `name` is its symbol. LIKE is "~~".
  kFunction,
  kCast,
  kSubquery,  // Made by the binder around a Subquery.
  kExternal,  // Made by the planner around an External.
};

enum class Comparison : uint8_t {
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
};

// The comparison that holds when the sides are swapped.
Comparison mirrored(Comparison comparison);
std::string_view symbol_of(Comparison comparison);

// Whether a node gives the same result for the same arguments: always, within a statement, or not.
enum class Stability : uint8_t { kImmutable, kStable, kVolatile };

// What the value of an expression, with all its arguments, depends on.
struct Dependencies {
  bool columns : 1 = false;
  bool parameters : 1 = false;
  bool statement : 1 = false;    // The time, a setting or a subquery: fixed while a statement runs.
  bool is_volatile : 1 = false;  // May differ at each evaluation.

  bool none() const { return !parameters && !statement && same_for_all_rows(); }
  bool same_for_all_rows() const { return !columns && !is_volatile; }
};

struct Expression;
using Expressions = std::span<const Expression* const>;
using Evaluator = Value (*)(const Expression&, EvaluationContext&);

struct Expression {
  Value evaluate(EvaluationContext& context) const {
    if (kind == ExpressionKind::kColumn) return context.row[index];
    if (kind == ExpressionKind::kConstant) return constant;
    if (kind == ExpressionKind::kParameter) return context.parameters[index];
    return evaluator(*this, context);
  }

  // As a WHERE clause judges it.
  bool holds(EvaluationContext& context) const { return evaluate(context).is_true(); }

  const Expression& argument(size_t position) const { return *arguments[position]; }

  ExpressionKind kind = ExpressionKind::kConstant;
  Comparison comparison = Comparison::kEqual;
  Stability stability = Stability::kImmutable;
  bool is_strict = false;  // NULL if any argument is.
  Dependencies depends_on = {};
  uint32_t index = 0;
  Type type = {};
  Evaluator evaluator = nullptr;
  Expressions arguments = {};
  Value constant = {};
  std::string_view name = {};           // Of a column, operator or function.
  const Expression* element = nullptr;  // Converts each element of an array, which it reads as column 0.
  const Subquery* subquery = nullptr;
  const External* external = nullptr;
  uint32_t weight = 1;  // The nodes that one evaluation may visit; subtrees can be shared.
};

}  // namespace spillway::sql
