#include "sql/catalog/temporaries.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/codec.h"
#include "sql/catalog/catalog_view.h"
#include "sql/catalog/records.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

std::string key_of_temporary_tree(TreeId tree) {
  std::string key;
  Encoder(key).put(RecordKind::temporary_tree).put(tree);
  return key;
}

std::vector<TreeId> trees_if_table(const Object* object) {
  const Table* table = object == nullptr ? nullptr : object->as<Table>();
  return table == nullptr ? std::vector<TreeId>() : table->trees();
}

Status drop_recorded_trees(Database& database, const std::vector<TreeId>& trees) {
  if (trees.empty()) return {};
  Transaction transaction(database, Confirmation::deferred);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  for (const TreeId tree : trees) {
    if (const Status dropped = transaction.drop_tree(tree); !dropped.is(Code::not_found))
      RETURN_IF_ERROR(dropped);
    RETURN_IF_ERROR(transaction.erase(first_tree, key_of_temporary_tree(tree)));
  }
  return transaction.commit();
}

Result<std::vector<TreeId>> recorded_trees(Database& database) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  const std::string begin(1, static_cast<char>(RecordKind::temporary_tree));
  const std::string end(1, static_cast<char>(begin[0] + 1));
  ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(first_tree, {begin, end}));
  for (std::vector<TreeId> trees;;) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return trees;
    Decoder key(cursor.key().substr(1));
    trees.push_back(key.get<TreeId>());
    RETURN_IF_ERROR(key.finish("record of a temporary tree"));
  }
}

}  // namespace

void TemporaryRegistry::apply(const CatalogView* session, const ObjectChanges::value_type& change) {
  const std::lock_guard held(mutex_);
  ObjectChanges& own = objects_[session];
  own.erase(change.first);
  if (change.second) own.insert(change);
}

void TemporaryRegistry::forget(const CatalogView* session) {
  const std::lock_guard held(mutex_);
  objects_.erase(session);
}

std::vector<TemporaryRegistry::Dependent> TemporaryRegistry::dependents_outside(const CatalogView* session,
                                                                                ObjectId id) const {
  const auto is_on_it = [&](const ObjectDependency& dependency) { return dependency.on.id == id; };
  std::vector<Dependent> found;
  if (is_temporary(id)) return found;  // Each session counts those ids by itself.
  const std::lock_guard held(mutex_);
  for (const auto& [owner, objects] : objects_) {
    if (owner == session) continue;
    for (const auto& [own_id, object] : objects) {
      if (std::ranges::any_of(object->dependencies, is_on_it)) found.push_back({owner->backend_id(), object});
    }
  }
  return found;
}

void check_temporary_or_not(const Object& object) {
  const bool is_own = is_temporary(object.id);
  if (object.id == temporary_namespace_id)
    return reject(object.name != temporary_namespace_name, "renaming pg_temp");
  reject(is_own != is_temporary(object.parent), "moving an object into or out of the temporary schema");
  const auto* table = object.as<Table>();
  if (is_own && table == nullptr && object.kind() != ObjectKind::sequence &&
      object.kind() != ObjectKind::function)
    unsupported(fmt::format("a temporary {}", name_of(object.kind())));
  if (table != nullptr) {
    reject(is_own && (table->is_partitioned() || table->is_partition()),
           "partitioning with temporary tables");
    for (const ForeignKey& key : table->foreign_keys) {
      if (is_temporary(key.parent) == is_own) continue;
      fail(sqlstate::invalid_table_definition, "constraints on {0} tables may reference only {0} tables",
           is_own ? "temporary" : "permanent");
    }
  }
  for (const ObjectDependency& dependency : object.dependencies) {
    if (!is_own && is_temporary(dependency.on.id))
      unsupported(fmt::format("a {} that depends on a temporary object", name_of(object.kind())));
  }
}

Status record_temporary_trees(Transaction& transaction, const Object* old, const Object* now) {
  for (const TreeId tree : trees_if_table(old))
    RETURN_IF_ERROR(transaction.erase(first_tree, key_of_temporary_tree(tree)));
  for (const TreeId tree : trees_if_table(now))
    RETURN_IF_ERROR(transaction.put(first_tree, key_of_temporary_tree(tree), ""));
  return {};
}

void drop_temporary_trees(Database& database, const ObjectChanges& objects) {
  std::vector<TreeId> trees;
  for (const auto& [id, object] : objects)
    std::ranges::copy(trees_if_table(object.get()), std::back_inserter(trees));
  drop_recorded_trees(database, trees).ignore();
}

void drop_abandoned_temporary_trees(Database& database) {
  if (const Result<std::vector<TreeId>> trees = recorded_trees(database); trees.ok())
    drop_recorded_trees(database, *trees).ignore();
}

}  // namespace spillway::sql
