#include "sql/catalog/extensions.h"

#include <algorithm>
#include <set>

#include "sql/catalog/stored_function.h"
#include "sql/parser/lexer.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// The text of a body is dumped as it was written.
std::set<std::string> namespaces_named_in_bodies(const Schema& schema, ObjectId database,
                                                 std::string_view extension) {
  std::set<std::string> names;
  for (const Object* object : schema.objects_in(database)) {
    const auto* function = object->as<StoredFunction>();
    if (function == nullptr) continue;
    check_for_interrupts();
    Lexer lexer(function->body);
    Token qualifier{};
    Token last{};
    for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
      if (last.is('.') && extension_of_function(name_in(token)) == extension)
        names.insert(name_in(qualifier));
      qualifier = std::exchange(last, token);
    }
  }
  return names;
}

}  // namespace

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
  const std::set<std::string> named = namespaces_named_in_bodies(schema, *path.database(), extension);
  const auto rank = [&](const Object* space) {
    return std::tuple(!named.contains(space->name), space->name != "public", space->id);
  };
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
