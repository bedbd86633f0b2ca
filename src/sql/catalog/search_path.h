// SearchPath is a session's database and its setting search_path, cut down to the namespaces that exist. With
// a Schema, it decides what every name means, so sessions with equal ones can share plans.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "sql/catalog/schema.h"

namespace spillway::sql {

// These two are in every database, and are not stored.
constexpr bool is_system_namespace(ObjectId id) { return id == pg_catalog_id || id == information_schema_id; }
std::optional<ObjectId> system_namespace_named(std::string_view name);

std::string_view name_of_namespace(const Schema& schema, ObjectId id);
// Of a database, an alias of one, or a namespace in one.
CaseRules case_rules_of(const Schema& schema, ObjectId id);
// As SQL writes it.
std::string qualified_name(const Schema& schema, ObjectId name_space, std::string_view name);

class SearchPath {
 public:
  SearchPath() = default;  // Only pg_catalog, in no database.
  SearchPath(const Schema& schema, std::optional<ObjectId> database, std::span<const std::string> names,
             bool is_replica = false);

  // Nothing if the session's database was dropped while it logged in.
  std::optional<ObjectId> database() const { return database_; }
  // As the setting lists them. The first is the current schema, in which relations are created.
  std::span<const ObjectId> listed() const { return listed_; }
  // Whether session_replication_role is `replica`. It decides which triggers, rules and foreign keys a plan has.
  bool is_replica() const { return is_replica_; }
  // With pg_temp and pg_catalog in front, unless the setting gives them a place.
  std::vector<ObjectId> searched() const;

  // Any of the database's, whether or not it is listed. The second fails with 3F000.
  std::optional<ObjectId> find_namespace(const Schema& schema, std::string_view name) const;
  ObjectId require_namespace(const Schema& schema, std::string_view name) const;

  bool operator==(const SearchPath&) const = default;
  bool operator<(const SearchPath& other) const {
    return std::tie(database_, is_replica_, listed_) <
           std::tie(other.database_, other.is_replica_, other.listed_);
  }

 private:
  std::optional<ObjectId> database_;
  bool has_temporaries_ = false;  // Then the schema is private, and no plan is shared.
  bool is_replica_ = false;
  absl::InlinedVector<ObjectId, 4> listed_;  // Every statement compares it, so it needs no other cache line.
};

// For binding the stored text of an object where there is no session in its database.
SearchPath search_path_of(const Schema& schema, const Object& object);

}  // namespace spillway::sql
