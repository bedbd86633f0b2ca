// Names and strings as they are written in SQL text.
#pragma once

#include <string>
#include <string_view>

namespace spillway::sql {

// In double quotes wherever PostgreSQL's quote_ident would put them.
std::string quote_identifier(std::string_view name);
std::string quote_literal(std::string_view text);

struct QualifiedName {
  std::string schema;  // Empty if none was given.
  std::string name;
  std::string database;  // Likewise.
};

// Reads a name that comes inside a string, as that of nextval('public."Order_id_seq"') does.
QualifiedName read_qualified_name(std::string_view text);

}  // namespace spillway::sql
