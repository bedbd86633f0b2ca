// The evaluator of this folder still reads libpg_query's tree. This file goes when the evaluator does.
#pragma once

#include "sql/expression/binding/builtin_names.h"
#include "sql/parser/parser.h"
#include "sql/parser/transformer/transformer.h"

namespace spillway::sql::system {

using Node = RawNode;
using NodeList = RawNodes;

inline const Node& raw_of(const void* raw) { return *static_cast<const Node*>(raw); }
inline std::string_view last_name(NodeList name) { return string_of(*name.back()); }

inline std::string_view builtin_name(NodeList name) {
  reject(name.size() > 2, "a name in another database");
  return sql::builtin_name({name.size() == 2 ? string_of(*name[0]) : "", last_name(name)});
}

inline Type resolve_type(const PgQuery__TypeName& name) {
  Arena arena;
  return sql::resolve_type(Transformer(arena).type_name(name));
}

inline std::string default_column_name(const Node& node) {
  Arena arena;
  const ast::Expr value = Transformer(arena).expression(node);
  return ast::column_name({&value});
}

}  // namespace spillway::sql::system
