// The rows of each relation in relations.cc that has any.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/execution.h"
#include "sql/settings/user.h"

namespace spillway::sql::system {

class RowWriter;

inline constexpr int64_t utf8_encoding = 6;

// The definitions of a domain are shown as those of a table whose one column is its value.
Table as_table(const UserType& domain);

// What adbin and conbin hold. As in PostgreSQL, it means something only to pg_get_expr.
std::string expression_handle(const Table& table, const Column& column);
std::string expression_handle(const Table& table, const Check& check);
// Zero if the text is no handle.
std::string expression_handle(const Table& table, const Index& index);
std::string predicate_handle(const Table& table, const Index& index);
ObjectId table_of_handle(std::string_view handle);

// Any type in pg_type, including those that no statement may name.
std::optional<Type> described_type(int64_t oid);

int64_t collation_of(Type type);

// From the schema.
void fill_classes(RowWriter& writer);
void fill_attributes(RowWriter& writer);
void fill_defaults(RowWriter& writer);
void fill_indexes(RowWriter& writer);
void fill_constraints(RowWriter& writer);

// Always the same.
void fill_types(RowWriter& writer);
void fill_enum_labels(RowWriter& writer);
void fill_tablespaces(RowWriter& writer);
void fill_access_methods(RowWriter& writer);
void fill_collations(RowWriter& writer);

// Those of its key, and then the included ones.
std::vector<IndexColumn> all_parts_of(const Index& index);

}  // namespace spillway::sql::system
