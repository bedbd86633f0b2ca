#include "sql/catalog/search_path.h"

#include <algorithm>
#include <set>

#include "sql/parser/identifiers.h"
#include "sql/types/error.h"

namespace spillway::sql {

std::optional<ObjectId> system_namespace_named(std::string_view name) {
  if (name == "pg_catalog") return pg_catalog_id;
  return name == "information_schema" ? std::optional(information_schema_id) : std::nullopt;
}

std::string_view name_of_namespace(const Schema& schema, ObjectId id) {
  if (const auto* found = schema.find<Namespace>(id)) return found->name;
  return id == information_schema_id ? "information_schema" : "pg_catalog";
}

CaseRules case_rules_of(const Schema& schema, ObjectId id) {
  const auto* space = schema.find<Namespace>(id);
  const auto* entry = schema.find<DatabaseEntry>(space != nullptr ? space->parent : id);
  if (entry != nullptr) entry = schema.find<DatabaseEntry>(entry->database());
  return entry != nullptr ? entry->case_rules : CaseRules::ascii;
}

std::string qualified_name(const Schema& schema, ObjectId name_space, std::string_view name) {
  return quote_identifier(name_of_namespace(schema, name_space)) + "." + quote_identifier(name);
}

SearchPath::SearchPath(const Schema& schema, std::optional<ObjectId> database,
                       std::span<const std::string> names, bool is_replica)
    : database_(database),
      has_temporaries_(schema.holder_of(temporary_namespace_id) != nullptr),
      is_replica_(is_replica) {
  std::set<ObjectId> seen;
  for (const std::string& name : names) {
    const std::optional<ObjectId> id = find_namespace(schema, name);
    if (id && seen.insert(*id).second) listed_.push_back(*id);
  }
}

std::vector<ObjectId> SearchPath::searched() const {
  std::vector<ObjectId> order(listed_.begin(), listed_.end());
  if (std::ranges::count(order, pg_catalog_id) == 0) order.insert(order.begin(), pg_catalog_id);
  if (has_temporaries_ && std::ranges::count(order, temporary_namespace_id) == 0)
    order.insert(order.begin(), temporary_namespace_id);
  return order;
}

std::optional<ObjectId> SearchPath::find_namespace(const Schema& schema, std::string_view name) const {
  const Namespace* found = database_ ? schema.find<Namespace>(*database_, name) : nullptr;
  return found != nullptr ? found->id : system_namespace_named(name);
}

ObjectId SearchPath::require_namespace(const Schema& schema, std::string_view name) const {
  if (const std::optional<ObjectId> id = find_namespace(schema, name)) return *id;
  fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", name);
}

SearchPath search_path_of(const Schema& schema, const Object& object) {
  const auto* space = schema.find<Namespace>(object.parent);
  return {schema, space == nullptr ? std::nullopt : std::optional(space->parent), {}};
}

}  // namespace spillway::sql
