// Reading the definition of one column.
#pragma once

#include "sql/catalog/table.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

void check_column_name(std::string_view name);
Type read_column_type(const ast::TypeName& name);

// Without its default, keys and checks. Its sequence, if it has one, still lacks a name and a counter.
Column read_column(const ast::ColumnDef& definition);

// A sequence that ended where the one integer type does ends where the other does.
void fit_sequence(Sequence& sequence, Type from, Type to);

}  // namespace spillway::sql
