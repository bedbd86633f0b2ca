// Telling what ALTER TYPE ... RENAME VALUE does to a table from what ALTER TABLE does.
#pragma once

#include <span>

#include "sql/catalog/schema.h"
#include "sql/types/enumeration.h"

namespace spillway::sql {

// Whether an object is the same in both schemas, apart from renamed values. A renaming writes a table's rows
// anew, and respells the labels in its expressions.
bool is_unaltered(ObjectId id, const Schema& earlier, const Schema& later);

// Whether the value of one of them has another label in that schema.
bool is_any_renamed(std::span<const EnumLiteral> literals, const Schema& later);

// A value holds its label (EN1), so one that a variable or a cursor has kept may be older than a renaming.
// This looks into arrays and rows too. Nothing if all its labels are those of that schema.
std::optional<Value> with_renamed_labels(Type type, Value value, const Schema& later, Arena& arena);

}  // namespace spillway::sql
