#include "sql/catalog/unbound_names.h"

#include <fmt/ranges.h>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/index_withdrawal.h"
#include "sql/catalog/search_path.h"
#include "sql/catalog/stored_texts.h"

namespace spillway::sql {

void refuse_unbound_name(Database& database, const Schema& schema, std::string_view name) {
  if (!or_fail(read_upgrade_stage(database)).has_bound_names) return;
  std::vector<std::string> holders;
  for (const Object* object : schema.objects()) {
    bool holds = false;
    for_each_sql_text(*object, [&](const std::string& text) {
      // An array's literal spells the name otherwise if it has quotes.
      for (const std::string_view before : {"'", "{", ",", ", ", "\""})
        holds |= text.find('\'') != std::string::npos &&
                 text.find(fmt::format("{}{}", before, name)) != std::string::npos;
    });
    if (holds) holders.push_back(qualified_name(schema, object->parent, object->name));
  }
  SqlError error(
      sqlstate::object_not_in_prerequisite_state,
      fmt::format(R"(the name "{}" in a view or a stored expression is bound to no object)", name));
  if (!holders.empty())
    error.detail = fmt::format("It stands in the definition of {}.", fmt::join(holders, " or "));
  error.hint =
      "Define that again, with the schema's name. To have the name looked up at each use, cast it to text "
      "first.";
  throw SqlError(std::move(error));
}

}  // namespace spillway::sql
