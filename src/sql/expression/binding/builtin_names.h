// The names of types, functions and collations, all of which lie in pg_catalog.
#pragma once

#include "sql/parser/ast/expressions.h"
#include "sql/types/error.h"
#include "sql/types/type.h"

namespace spillway::sql {

inline bool may_be_builtin(const ast::ObjectName& object) {
  return object.schema.empty() || object.schema == "pg_catalog";
}

inline std::string_view builtin_name(const ast::ObjectName& object) {
  if (!may_be_builtin(object)) {
    unsupported(fmt::format(R"(a type, function or collation of schema "{}")", object.schema));
  }
  return object.name;
}

// The type that a cast or a column definition names. "serial" is not a type.
inline Type resolve_type(const ast::TypeName& written) {
  const Type type = type_named(builtin_name(written.name), written.modifiers);
  return written.is_array ? type.array() : type;
}

}  // namespace spillway::sql
