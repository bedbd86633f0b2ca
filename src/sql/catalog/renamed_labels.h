// Telling what ALTER TYPE ... RENAME VALUE does to a table from what ALTER TABLE does.
#pragma once

#include "sql/catalog/schema.h"

namespace spillway::sql {

// Whether renamed values account for all that differs between two versions of a table, each with its schema.
// A renaming writes the rows anew, and respells the labels in the table's expressions.
bool differ_only_in_labels(const Table& old, const Schema& earlier, const Table& now, const Schema& later);

}  // namespace spillway::sql
