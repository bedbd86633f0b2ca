#include "sql/catalog/extensions.h"

#include <algorithm>

#include "sql/catalog/stored_function.h"

namespace spillway::sql {

std::optional<std::string_view> extension_of_function(std::string_view function) {
  if (function == "digest" || function == "hmac" || function == "gen_random_bytes") return "pgcrypto";
  if (function.starts_with("uuid_generate_") || function.starts_with("uuid_ns_") || function == "uuid_nil")
    return "uuid-ossp";
  return std::nullopt;
}

ObjectId namespace_of_extension(const Schema& schema, const SearchPath& path, std::string_view extension) {
  if (!path.database()) return pg_catalog_id;
  const auto is_in_the_way = [&](const Object* member) {
    return member->kind() == ObjectKind::function && extension_of_function(member->name) == extension;
  };
  const auto rank = [](const Object* space) { return std::pair(space->name != "public", space->id); };
  const Object* best = nullptr;
  for (const Object* space : schema.members_of(*path.database())) {
    if (space->kind() != ObjectKind::name_space || space->id == temporary_namespace_id) continue;
    if (best != nullptr && rank(best) < rank(space)) continue;
    if (std::ranges::none_of(schema.members_of(space->id), is_in_the_way)) best = space;
  }
  return best == nullptr ? pg_catalog_id : best->id;
}

std::optional<std::string> name_of_extension_function(const Schema& schema, const SearchPath& path,
                                                      std::string_view function) {
  const std::optional<std::string_view> extension = extension_of_function(function);
  if (!extension) return std::nullopt;
  const ObjectId space = namespace_of_extension(schema, path, *extension);
  const bool is_found_by_path = std::ranges::count(path.searched(), space) > 0 &&
                                find_functions(schema, path, {.name = function}).empty();
  return is_found_by_path ? std::string(function) : qualified_name(schema, space, function);
}

}  // namespace spillway::sql
