// An index is computed without a session, so it can call a user's function only by taking in its body. That
// must be one immutable expression in SQL, of built-in parts.
//   IL1. Such a function cannot be changed while an index uses it, so the index's entries stay right (I4).
//   IL2. A statement takes in the body too, and so is recognised as asking for what the index holds.
#pragma once

#include "sql/catalog/stored_function.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// By its attributes. Its body may still not do.
bool may_be_inlined(const StoredFunction& function);
// Whether a name in its body, such as lower, means a user's overload when `caller` calls it. Then the body
// that an index would take in computes something else.
bool calls_an_overload(const StoredFunction& function, const Plan& caller);
// Whether it is unique and has taken in such a body, so that it would judge `caller`'s rows by other keys.
bool is_misread(const Table& table, const Index& index, const Plan& caller);
bool is_used_by_index(const Schema& schema, const StoredFunction& function);
[[noreturn]] void refuse_function_in_index();

// With the body in place of each call that `wants` it, and that can have it.
const Expression* inline_calls(const Expression& root, Planner& planner,
                               absl::FunctionRef<bool(const StoredFunction&)> wants);

}  // namespace spillway::sql
