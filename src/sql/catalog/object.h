// What every object of the catalog has: an id, a place, a name, dependencies and comments.
// Its owner and its grants are kept apart (rights.h).
//   CO1. Once it is in a Schema it never changes, so threads share it. DDL stores a changed copy.
//   CO2. Objects refer to each other by id, so a new name changes no other object.
//   CO3. A dependency is recorded in the object that needs the other. Whoever adds one holds the other's lock
//        in mode `shared`. So whoever holds that lock exclusively sees all dependents. The same goes for a
//        parent.
// To add a kind, derive from Object, and give it a case in records.cc and in ddl/dependents.cc.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "spillway/locks.h"
#include "sql/types/letter_case.h"

namespace spillway::sql {

// Names an object, a part of one, or a counter, and is never used again. Clients see it as an OID.
enum class ObjectId : uint32_t {};

// PostgreSQL's own numbers, where it has fixed ones.
inline constexpr ObjectId cluster_id{0};  // The parent of databases.
inline constexpr ObjectId main_database_id{1};
inline constexpr ObjectId pg_catalog_id{11};
inline constexpr ObjectId information_schema_id{13000};

// A session's temporary objects have the ids from this one on (temporaries.h). They too must fit a Type's
// modifier.
inline constexpr ObjectId temporary_namespace_id{0x3000'0000};
inline constexpr std::string_view temporary_namespace_name = "pg_temp";
constexpr bool is_temporary(ObjectId id) { return id >= temporary_namespace_id; }

// The numbers are stored.
enum class ObjectKind : uint8_t {
  database = 1,
  name_space,
  table,
  sequence,
  view,
  type,
  function,
  publication,
  subscription
};

// An object, a part of one that has an id of its own (an index or a check), or a column.
struct ObjectAddress {
  auto operator<=>(const ObjectAddress&) const = default;

  ObjectId id{};
  int16_t column = 0;  // Its number, or zero for the whole.
};

// The letters are those of pg_depend.
enum class DependencyKind : char {
  normal = 'n',     // Dropping the other takes CASCADE.
  automatic = 'a',  // The dependent goes with the other.
  internal = 'i',   // Likewise, and it cannot be dropped by itself.
};

struct ObjectDependency {
  auto operator<=>(const ObjectDependency&) const = default;

  ObjectAddress from;  // The dependent itself, one of its parts, or a column, which stands for its default.
  ObjectAddress on;
  DependencyKind kind = DependencyKind::normal;
};

struct Comment {
  // In place of a column: the comment is on the constraint that has this index's id, and not on the index.
  static constexpr int16_t of_constraint = -1;

  ObjectAddress on;
  std::string text;
};

struct Object {
  virtual ~Object() = default;

  virtual ObjectKind kind() const = 0;
  virtual std::shared_ptr<Object> copy() const = 0;
  // Its own and those of its parts. The names are unique within the parent.
  virtual std::vector<std::string_view> names() const { return {name}; }
  virtual std::vector<ObjectId> ids() const { return {id}; }
  // Roughly what it and its entries in a Schema take of the heap. Every name counts the same.
  virtual size_t bytes() const;

  // Null if it is of another kind.
  template <typename Kind>
  const Kind* as() const {
    return kind() == Kind::own_kind ? static_cast<const Kind*>(this) : nullptr;
  }

  // An empty one removes it.
  void set_comment(ObjectAddress address, std::string_view text);

  ObjectId id{};
  ObjectId parent{};  // The namespace of a relation, or the database of a namespace.
  std::string name;
  std::vector<ObjectDependency> dependencies;
  std::vector<Comment> comments;

 protected:
  static constexpr size_t name_bytes = 64;
  static constexpr size_t entry_bytes = 128;
  static constexpr size_t lock_bytes = 256;

  Object() = default;
  Object(const Object&) = default;
  Object(Object&&) = default;
  Object& operator=(const Object&) = default;
  Object& operator=(Object&&) = default;
};

// Every kind but a table, which is locked by its tree. All versions of an object share the lock.
struct TreelessObject : Object {
  size_t bytes() const override { return Object::bytes() + sizeof(TreelessObject) + lock_bytes; }

  ExternalLock lock;
};

template <typename Kind, ObjectKind its_kind, typename Base = TreelessObject>
struct ObjectOfKind : Base {
  static constexpr ObjectKind own_kind = its_kind;

  ObjectKind kind() const final { return own_kind; }
  std::shared_ptr<Object> copy() const final {
    return std::make_shared<Kind>(static_cast<const Kind&>(*this));
  }
};

// It can be neither dropped nor renamed, so the administrator always gets in.
inline constexpr std::string_view main_database_name = "spillway";

// A name that clients may connect to: that of a database, or an alias of one.
struct DatabaseEntry final : ObjectOfKind<DatabaseEntry, ObjectKind::database> {
  // An alias depends on its database, and a database on nothing.
  bool is_alias() const { return !dependencies.empty(); }
  ObjectId database() const { return is_alias() ? dependencies.front().on.id : id; }

  CaseRules case_rules = CaseRules::ascii;  // Of an alias, they mean nothing.
};

// PostgreSQL's own word for what SQL calls a schema, since a Schema is the set of all objects.
struct Namespace final : ObjectOfKind<Namespace, ObjectKind::name_space> {};

// "table", "schema" and so on.
std::string_view name_of(ObjectKind kind);

}  // namespace spillway::sql
