// Expression is a typed scalar expression, ready to run.
//   E1. It is immutable and lives in the Arena of its plan, so threads may share it.
//   E2. Evaluating it allocates only from the context's arena. The result may point there, or into
//       the row, the parameters or the expression.
//   E3. The two sides of a comparison or any are ordered alike (see compare.h), but their types
//       may differ: two integer types, or varchar and text. A bigint may not fit an int column.
//   E4. BETWEEN appears as two comparisons, and IN as any or as an OR of comparisons.
//   E5. It is at most max_expression_depth nodes deep, not counting the plans of its subqueries (O4).
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/expression/context.h"
#include "sql/types/interrupts.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

// One node of the parse tree may become many: a comparison of two rows takes two levels for each field.
inline constexpr uint32_t max_expression_depth = 2500;

enum class ExpressionKind : uint8_t {
  constant,    // `constant`. For a quoted literal of unknown type, `index` is its offset in the text.
  parameter,   // context.parameters[index]
  column,      // context.row[index]
  comparison,  // arguments[0] `comparison` arguments[1]
  any,         // arguments[0] `comparison` ANY (the array arguments[1])
  all,
  logical_and,  // Of two or more arguments.
  logical_or,
  logical_not,
  is_null,
  is_not_null,
  case_when,  // Condition, result, condition, result, ..., and the result if none holds.
  coalesce,
  operation,  // `name` is its symbol. LIKE is "~~".
  function,
  cast,
  subquery,  // Made by the binder around a Subquery.
  external,  // Made by the planner around an External. For a user's function, `index` is its OID.
};

enum class Comparison : uint8_t {
  equal,
  not_equal,
  less,
  less_or_equal,
  greater,
  greater_or_equal,
};

// The comparison that holds when the sides are swapped.
Comparison mirrored(Comparison comparison);
std::string_view symbol_of(Comparison comparison);

// Whether a node gives the same result for the same arguments: always, within a statement, or not.
enum class Stability : uint8_t { immutable, stable, volatile_call };

// What the value of an expression, with all its arguments, depends on.
struct Dependencies {
  bool columns : 1 = false;
  bool parameters : 1 = false;
  bool statement : 1 = false;    // The time, a setting or a subquery: fixed while a statement runs.
  bool is_volatile : 1 = false;  // May differ at each evaluation.

  bool none() const { return !parameters && !statement && same_for_all_rows(); }
  bool same_for_all_rows() const { return !columns && !is_volatile; }
};

// As in Expression.
struct Domains {
  friend bool operator==(Domains, Domains) = default;

  uint32_t own = 0;
  uint32_t of_elements = 0;
};

struct Expression;
using Expressions = std::span<const Expression* const>;
using Evaluator = Value (*)(const Expression&, EvaluationContext&);

struct Expression {
  Value evaluate(EvaluationContext& context) const {
    if (kind == ExpressionKind::column) return context.row[index];
    if (kind == ExpressionKind::constant) return constant;
    if (kind == ExpressionKind::parameter) return context.parameters[index];
    // Afterwards, since nested calls do their work on the way back.
    const Value result = evaluator(*this, context);
    check_for_interrupts();
    return result;
  }

  // As a WHERE clause judges it.
  bool holds(EvaluationContext& context) const { return evaluate(context).is_true(); }

  const Expression& argument(size_t position) const { return *arguments[position]; }
  Domains domains() const { return {domain, element_domain}; }

  ExpressionKind kind = ExpressionKind::constant;
  Comparison comparison = Comparison::equal;
  Stability stability = Stability::immutable;
  bool is_strict = false;  // NULL if any argument is.
  // The subquery of an EXISTS, IN or ANY that PostgreSQL turns into a join if all of WHERE hangs on it.
  bool is_semi_join = false;
  bool has_c_collation = false;  // Set on what a query outputs, for whoever binds a reference to it.
  Dependencies depends_on = {};
  uint32_t index = 0;
  Type type = {};
  uint32_t domain = 0;          // Over `type`, or zero.
  uint32_t element_domain = 0;  // Likewise, over the type of an array's elements.
  Evaluator evaluator = nullptr;
  Expressions arguments = {};
  Value constant = {};
  std::string_view name = {};           // Of a column, operator or function.
  const Expression* element = nullptr;  // Converts or tests each element of an array, in a row of its own.
  const Subquery* subquery = nullptr;
  const External* external = nullptr;
  uint32_t weight = 1;  // The nodes that one evaluation may visit; subtrees can be shared.
  uint32_t depth = 1;
};

}  // namespace spillway::sql
