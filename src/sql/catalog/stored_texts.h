// The SQL text that an object of the catalog holds.
#pragma once

#include <concepts>
#include <string>
#include <type_traits>

#include "sql/catalog/stored_function.h"
#include "sql/catalog/table.h"
#include "sql/catalog/user_type.h"

namespace spillway::sql {

// The defaults, checks, conditions and keys of a table, a domain or a function, as a StoredExpression reads them.
// Some are empty.
template <typename Kind>
void for_each_stored_expression(Kind& object, const auto& visit) {
  if constexpr (std::same_as<std::remove_const_t<Kind>, Table>) {
    for (auto& column : object.columns) visit(column.default_text);
    for (auto& check : object.checks) visit(check.text);
    for (auto& trigger : object.triggers) visit(trigger.condition);
    for (auto& index : object.indexes) for_each_text_of(index, visit);
  } else if constexpr (std::same_as<std::remove_const_t<Kind>, UserType>) {
    visit(object.default_text);
    for (auto& check : object.checks) visit(check.text);
  } else {
    for (auto& parameter : object.parameters) visit(parameter.default_text);
  }
}

// Those, and the query of a view or the body of a function.
void for_each_sql_text(const Object& object, const auto& visit) {
  if (const auto* table = object.as<Table>()) for_each_stored_expression(*table, visit);
  if (const auto* type = object.as<UserType>()) for_each_stored_expression(*type, visit);
  if (const auto* function = object.as<StoredFunction>()) {
    for_each_stored_expression(*function, visit);
    visit(function->body);
  }
  if (const StoredView* view = view_in(object)) visit(view->query);
}

}  // namespace spillway::sql
