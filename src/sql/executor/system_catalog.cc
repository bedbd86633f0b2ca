#include "sql/executor/system_catalog.h"

#include "sql/catalog/schema.h"
#include "sql/catalog/user_type.h"

namespace spillway::sql {

bool is_for_missing_object(const SqlError& error) {
  return error.state == sqlstate::undefined_table || error.state == sqlstate::undefined_object ||
         error.state == sqlstate::undefined_function || error.state == sqlstate::ambiguous_function ||
         error.state == sqlstate::invalid_schema_name;
}

std::optional<ObjectId> SystemCatalog::namespace_of(std::string_view qualifier, std::string_view name,
                                                    const SearchPath& path, const Schema& schema) const {
  const auto holds_it = [&](ObjectId space) {
    return is_system_namespace(space)
               ? find_relation(space, name) != nullptr
               : schema.holder_of(space, name) != nullptr && schema.find<UserType>(space, name) == nullptr;
  };
  if (!qualifier.empty()) {
    const std::optional<ObjectId> named = path.find_namespace(schema, qualifier);
    return named && holds_it(*named) ? named : std::nullopt;
  }
  for (const ObjectId space : path.searched()) {
    if (holds_it(space)) return space;
  }
  return std::nullopt;
}

}  // namespace spillway::sql
