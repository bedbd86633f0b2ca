// The built-in operators and functions, and the choice among those that share a name.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/expression/set_call.h"
#include "sql/types/composite.h"

namespace spillway::sql {

class Binder;

namespace ast {
struct Expr;
struct ObjectName;
}  // namespace ast

// A routine that names these takes arrays of any type. All stand for one type of element, which is the common
// type of the arguments in their places.
inline constexpr Type any_element = TypeId::unknown;
inline constexpr Type any_array = any_element.array();
// In a choice only: it takes each value as it is, and fits none exactly.
inline constexpr Type any_value = TypeId::void_type;

struct Routine {
  std::string_view name;
  std::vector<Type> parameters;
  Type result;
  // If it has neither this nor a generator, it is an overload that PostgreSQL has and we lack. That must
  // still take part in the choice, or a call would quietly mean something else.
  Evaluator evaluator;
  Stability stability = Stability::immutable;
  bool accepts_nulls = false;  // Otherwise the result is NULL if any argument is.
  // If it returns a set. With an evaluator too, that makes an array of the whole set, which is then the
  // generator's one argument.
  RowGenerator generator = nullptr;
  std::vector<CompositeField> outputs = {};  // If its result is a record.
  RowSuccessor successor = nullptr;          // If each value of the set is made from the one before.
  Evaluator unicode_evaluator = nullptr;     // In place of the evaluator, under CaseRules::unicode.
  uint32_t stored_function = 0;              // The OID of the one that it stands for in a choice.
  bool is_stand_in = false;                  // For a built-in function that is bound by code of its own.
  Domains result_domains = {};               // Of a polymorphic one that has been chosen for a call.
};

using Routines = std::vector<Routine>;

Routines number_routines();
Routines string_routines();
Routines binary_string_routines();
Routines bit_string_routines();
Routines pattern_routines();
Routines datetime_routines();
Routines calendar_routines();
Routines session_routines();
Routines array_routines();
Routines regular_expression_routines();
Routines set_routines();
Routines text_conversion_routines();
Routines datetime_format_routines();
Routines number_format_routines();
Routines exponential_routines();
Routines trigonometric_routines();
Routines bucket_routines();
Routines period_routines();
Routines json_routines();
Routines jsonb_routines();
Routines network_routines();
Routines time_of_day_routines();
// Those of the extensions pgcrypto and uuid-ossp, which are found in any schema.
Routines identifier_routines();
bool is_extension_function(std::string_view name);

Routines builtin_routines();  // All of the above.
std::span<const Routine> routines_named(std::string_view name);
// What set_config() means in a stored expression. It fails with 42501 for a parameter that bears_on_rights().
// The catalog of 0.4.0 has this name in the definitions that it took over from 0.3.0.
inline constexpr std::string_view plain_set_config_name = "spillway_set_plain_config";

// Whether PostgreSQL 15 has a function of this name that is meant to be called from SQL.
bool is_postgres_function(std::string_view name);

// Whether a call by that name can mean a function that is built in, here or in PostgreSQL.
bool is_builtin_function(const ast::ObjectName& name);

// The domain that any_element stands for. Zero unless all the arguments that have a type agree on one.
uint32_t deduce_domain(std::span<const Type> parameters, Expressions arguments);

// `kind` is operation or function. Nothing if no candidate fits; 42725 if no single one fits best. The result
// has real types in place of any_element and any_array.
std::optional<Routine> choose_routine(ExpressionKind kind, std::string_view name,
                                      std::span<const Routine> candidates, Expressions arguments);
[[noreturn]] void no_such_routine(ExpressionKind kind, std::string_view name, Expressions arguments);

// The type in which two values are compared.
Type comparison_type(std::string_view symbol, const Expression* left, const Expression* right);
// 1 for 'Infinity'::numeric, -1 for its negative, and otherwise 0. Those can only be compared with.
int sign_of_infinity(const ast::Expr& node);

// date(x) is another way to write x::date.
std::optional<Type> conversion_named(std::string_view name);
// A number that was written without quotes, in the narrowest type that holds it.
const Expression* make_number(std::string_view text, Arena& arena);

// Converts an argument for a parameter, without a cast where its values fit as they are.
const Expression* pass_as(const Expression* argument, Type parameter, Binder& binder);
const Expression* make_call(ExpressionKind kind, const Routine& routine, Expressions arguments,
                            Binder& binder);

}  // namespace spillway::sql
