// Schema is every object of every database at one moment.
//   S1. It is immutable, so threads share it.
//   S2. No two schemas of a process have the same version, so a plan is valid exactly as long as
//       its session's schema has the version that the plan was made for.
//   S3. A session's own schema lies over the committed one, and holds only what differs. Thousands of
//       sessions may need one at once, and none can be refused (V5 in catalog_view.h).
//   S4. A committed schema shares most of its lists with the one before. Each idle session may keep another.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "sql/catalog/sequence.h"
#include "sql/catalog/shared_map.h"
#include "sql/catalog/stored_view.h"
#include "sql/catalog/table.h"

namespace spillway::sql {

// New definitions by id, with null for an object that was dropped.
using ObjectChanges = std::map<ObjectId, std::shared_ptr<const Object>>;

enum class SchemaVersion : uint64_t {};

// Every lookup gives null if it finds nothing.
class Schema {
 public:
  Schema() = default;
  // It is a committed one if `previous` is, and otherwise lies over the same one.
  Schema(SchemaVersion version, const Schema& previous, const ObjectChanges& changes);
  Schema(SchemaVersion version, std::shared_ptr<const Schema> committed, const ObjectChanges& changes,
         std::vector<ObjectId> hidden_indexes);

  SchemaVersion version() const { return version_; }
  size_t bytes() const { return bytes_; }  // The sum of Object::bytes().

  std::shared_ptr<const Object> object(ObjectId id) const;
  std::shared_ptr<const Table> table(ObjectId id) const;
  // It touches no count of references, which all workers would share.
  template <typename Kind>
  const Kind* find(ObjectId id) const {
    const std::shared_ptr<const Object>* found = entry(id);
    return found != nullptr && *found ? (*found)->as<Kind>() : nullptr;
  }
  template <typename Kind>
  const Kind* find(ObjectId parent, std::string_view name) const {
    const Object* found = holder_of(parent, name);
    return found != nullptr && found->name == name ? found->as<Kind>() : nullptr;
  }

  // The object that has this name or id, or one of whose parts has it.
  const Object* holder_of(ObjectId parent, std::string_view name) const;
  const Object* holder_of(ObjectId id) const;
  // All that have a name which begins so.
  std::vector<const Object*> holders_by_prefix(ObjectId parent, std::string_view prefix) const;
  // As holder_of(), if it is a table.
  const Table* owner_of(ObjectId id) const;
  // It looks through all tables.
  const Table* owner_of(TreeId tree) const;

  // These are sorted by id.
  std::vector<const Object*> objects() const;
  std::vector<const Table*> tables() const;
  // The namespaces of a database, and all that lies in them.
  std::vector<const Object*> objects_in(ObjectId database) const;
  // The objects that lie in this one, as a table does in its namespace.
  std::vector<const Object*> members_of(ObjectId id) const;
  // Those, and the objects that depend on it or on one of its columns.
  std::vector<const Object*> dependents_of(ObjectId id) const;
  // The foreign keys that refer to it, each with its table.
  std::vector<std::pair<const Table*, const ForeignKey*>> foreign_keys_to(ObjectId table) const;
  // Those that its columns own.
  std::vector<const Sequence*> sequences_of(ObjectId table) const;

  // From a transaction whose snapshot is older than it (V3 in catalog_view.h), and from all while it is not
  // valid.
  bool hides(const Index& index) const;
  // Whether statements on the partition's table leave it out (V10 in catalog_view.h).
  bool omits(const Table& partition) const;

 private:
  const std::shared_ptr<const Object>* entry(ObjectId id) const;
  template <typename Kind>
  const Kind* if_unchanged(const Kind* committed) const;
  void apply(const ObjectChanges& changes);
  void add(const std::shared_ptr<const Object>& object);
  void forget(const Object& old, const Object* successor);

  SchemaVersion version_{};
  std::shared_ptr<const Schema> committed_;  // Null if this is a committed one.
  SharedMap<ObjectId, std::shared_ptr<const Object>>
      objects_;                           // Null for one of committed_ that was dropped.
  std::vector<ObjectId> hidden_indexes_;  // Ascending. A partition's id hides that it is leaving.
  size_t bytes_ = 0;
  SharedMap<std::pair<ObjectId, std::string_view>, const Object*> holders_by_name_;
  // These hold no pointers, which each change of an object would replace.
  SharedMap<ObjectId, ObjectId> holders_by_id_;
  SharedMap<std::pair<ObjectId, ObjectId>, bool> edges_;  // From an object to each of its dependents.
};

}  // namespace spillway::sql
