// regclass, regtype and regnamespace: OIDs that are read and written as names. Each is the type oid
// with a modifier, which is the OID of the relation in which its names are found.
#pragma once

#include <optional>
#include <string>

#include "sql/system/compiler.h"

namespace spillway::sql::system {

std::optional<Type> reference_type_named(std::string_view name);

// From a name or a number.
const Expression* as_reference(Compiler& compiler, const Expression* value, Type type);
// A reference as text, or an array of them as text[]. Any other expression is returned as it is.
const Expression* spelt_out(Compiler& compiler, const Expression* value);

// Whether it is one of the three types, or an array of one.
bool is_reference(Type type);
// Ordinary functions and casts would take a reference for its number. Fails if one of them would show that.
void check_references_keep_their_names(const Expression& expression);

// The OID of the relation that this text names, or NULL.
Value find_class(Evaluation& evaluation, std::string_view name);
// The row of a catalog relation that has this OID in its first column, or null.
const Row* find_row(Evaluation& evaluation, std::string_view relation, Value oid);

// Whether the search path finds the relation of this row of pg_class by its bare name.
bool is_visible(Evaluation& evaluation, const Row& relation);

}  // namespace spillway::sql::system
