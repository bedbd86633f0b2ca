#include "sql/parser/set_values.h"

#include <fmt/format.h>

#include <vector>

#include "sql/parser/identifiers.h"
#include "sql/types/error.h"

namespace spillway::sql {

std::string value_of(const ast::SetStmt& statement) {
  const std::string_view name = statement.name;
  if (statement.values.size() > 1 && name != "search_path" && name != "datestyle") {
    fail(sqlstate::invalid_parameter_value, "SET {} takes only one argument", name);
  }
  std::vector<std::string> parts;
  for (const std::string_view value : statement.values) {
    parts.push_back(name == "search_path" ? quote_identifier(value) : std::string(value));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace spillway::sql
