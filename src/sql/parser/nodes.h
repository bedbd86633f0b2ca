// Helpers for walking a parse tree.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "sql/parser/parser.h"
#include "sql/types/type.h"

namespace spillway::sql {

using NodeList = std::span<const Node* const>;

// protobuf-c splits a list into two members: nodes(select.target_list, select.n_target_list).
inline NodeList nodes(Node* const* first, size_t count) { return {first, count}; }

// The items of a List node.
NodeList items_of(const Node& list);
// The text of a String node, or nothing for any other node.
std::string_view string_of(const Node& node);
// The last part of a dotted name.
inline std::string_view last_name(NodeList name) { return string_of(*name.back()); }
// The same, for the name of a type, function or operator, all of which lie in pg_catalog.
std::string_view builtin_name(NodeList name);
// The name of the node's message, such as "CreateTrigStmt", for errors.
std::string_view kind_name(const Node& node);

// Calls `visit` for the node and those below it, parents first. False skips a node's children.
void walk(const Node& node, absl::FunctionRef<bool(const Node&)> visit);

// The type that a cast or a column definition names. "serial" is not a type.
Type resolve_type(const PgQuery__TypeName& name);

// The name that PostgreSQL gives to an output column without an alias.
std::string default_column_name(const Node& expression);

}  // namespace spillway::sql
