// Which type converts to which, when, and how.
#pragma once

#include <cstdint>
#include <optional>

#include "sql/expression/expression.h"

namespace spillway::sql {

// Where a conversion happens. Each allows the casts of those before it, too.
enum class Coercion : uint8_t { implicit, assignment, explicit_cast };

// Modifiers do not matter. Unknown converts to anything.
bool can_cast(Type from, Type to, Coercion coercion);

// The operand's type must be known, and the cast must exist. It enforces the modifier of `to`.
const Expression* make_cast(const Expression* operand, Type to, Coercion coercion, Arena& arena);

// The cast to regclass or its kin of a name that a view, a default or a check has quoted.
const Expression* make_stored_reference(const Expression* name, Type to, Arena& arena);

// Reads a quoted literal. One whose meaning depends on the time or the session's zone is read again
// for each statement, because sessions share plans.
const Expression* make_literal(const Expression& quoted, Type type, const TimeContext& in_utc, Arena& arena);

// The nearest real. Fails with 22003 if that is an infinity or a zero, and the number is not.
double narrow_to_real(double number);

// Whether values of `from` can be used as they are where `to` is expected, and are ordered alike.
bool is_subtype(Type from, Type to);

// The type that CASE, VALUES and the like give to their branches, which may still fail to convert
// to it. Nothing if they are of different categories.
std::optional<Type> common_type(Expressions expressions);

}  // namespace spillway::sql
