#include "sql/catalog/schema.h"

#include <algorithm>
#include <set>

#include "sql/catalog/partitions.h"

namespace spillway::sql {

namespace {

std::set<ObjectId> needed_by(const Object& object) {
  std::set<ObjectId> ids{object.parent};
  for (const ObjectDependency& dependency : object.dependencies) ids.insert(dependency.on.id);
  return ids;
}

}  // namespace

Schema::Schema(SchemaVersion version, const Schema& previous, const ObjectChanges& changes)
    : Schema(previous) {
  version_ = version;
  apply(changes);
}

Schema::Schema(SchemaVersion version, std::shared_ptr<const Schema> committed, const ObjectChanges& changes,
               std::vector<ObjectId> hidden_indexes)
    : version_(version),
      committed_(std::move(committed)),
      hidden_indexes_(std::move(hidden_indexes)),
      bytes_(committed_->bytes()) {
  std::ranges::sort(hidden_indexes_);
  apply(changes);
}

void Schema::apply(const ObjectChanges& changes) {
  // First all that goes, since one object may have taken a name from another.
  for (const auto& [id, successor] : changes) {
    const std::shared_ptr<const Object> old = object(id);
    if (old) bytes_ -= old->bytes();
    if (old && objects_.find(id) != nullptr) forget(*old, successor.get());
  }
  for (const auto& [id, object] : changes) {
    if (object) {
      add(object);
    } else if (committed_) {
      objects_.put(id, nullptr);
    }
  }
}

// An entry that is there already is left alone, so that its chunk stays shared (S4).
void Schema::add(const std::shared_ptr<const Object>& object) {
  bytes_ += object->bytes();
  objects_.put(object->id, object);
  for (const std::string_view name : object->names())
    holders_by_name_.put({object->parent, name}, object.get());
  for (const ObjectId id : object->ids()) {
    const ObjectId* holder = committed_ ? nullptr : holders_by_id_.find(id);
    if (holder == nullptr || *holder != object->id) holders_by_id_.put(id, object->id);
  }
  for (const ObjectId id : needed_by(*object)) {
    if (edges_.find({id, object->id}) == nullptr) edges_.put({id, object->id}, true);
  }
}

void Schema::forget(const Object& old, const Object* successor) {
  objects_.erase(old.id);
  for (const std::string_view name : old.names()) {
    // ALTER TABLE gives a new sequence the name of one that it drops only afterwards.
    const Object* const* holder = holders_by_name_.find({old.parent, name});
    if (holder != nullptr && *holder == &old) holders_by_name_.erase({old.parent, name});
  }

  std::vector<ObjectId> kept = successor != nullptr ? successor->ids() : std::vector<ObjectId>();
  std::ranges::sort(kept);
  for (const ObjectId id : old.ids()) {
    if (!std::ranges::binary_search(kept, id)) holders_by_id_.erase(id);
  }
  const std::set<ObjectId> still_needed = successor != nullptr ? needed_by(*successor) : std::set<ObjectId>();
  for (const ObjectId id : needed_by(old)) {
    if (!still_needed.contains(id)) edges_.erase({id, old.id});
  }
}

const std::shared_ptr<const Object>* Schema::entry(ObjectId id) const {
  const auto* found = objects_.find(id);
  return found == nullptr && committed_ ? committed_->entry(id) : found;
}

std::shared_ptr<const Object> Schema::object(ObjectId id) const {
  const auto* found = entry(id);
  return found == nullptr ? nullptr : *found;
}

std::shared_ptr<const Table> Schema::table(ObjectId id) const {
  return std::dynamic_pointer_cast<const Table>(object(id));
}

template <typename Kind>
const Kind* Schema::if_unchanged(const Kind* committed) const {
  return committed == nullptr || objects_.find(committed->id) != nullptr ? nullptr : committed;
}

const Object* Schema::holder_of(ObjectId parent, std::string_view name) const {
  if (const Object* const* found = holders_by_name_.find({parent, name})) return *found;
  return committed_ ? if_unchanged(committed_->holder_of(parent, name)) : nullptr;
}

std::vector<const Object*> Schema::holders_by_prefix(ObjectId parent, std::string_view prefix) const {
  std::vector<const Object*> holders;
  if (committed_) holders = committed_->holders_by_prefix(parent, prefix);
  std::erase_if(holders, [&](const Object* object) { return if_unchanged(object) == nullptr; });
  holders_by_name_.scan_from({parent, prefix}, [&](const std::pair<ObjectId, std::string_view>& name) {
    const bool matches = name.first == parent && name.second.starts_with(prefix);
    if (matches) holders.push_back(*holders_by_name_.find(name));
    return matches;
  });
  return holders;
}

const Object* Schema::holder_of(ObjectId id) const {
  if (const ObjectId* found = holders_by_id_.find(id)) return objects_.find(*found)->get();
  return committed_ ? if_unchanged(committed_->holder_of(id)) : nullptr;
}

const Table* Schema::owner_of(ObjectId id) const {
  const Object* holder = holder_of(id);
  return holder == nullptr ? nullptr : holder->as<Table>();
}

const Table* Schema::owner_of(TreeId tree) const {
  const Table* owner = nullptr;
  objects_.for_each([&](const std::shared_ptr<const Object>& object) {
    const Table* table = owner == nullptr && object ? object->as<Table>() : nullptr;
    if (table == nullptr) return;
    if (table->tree == tree || std::ranges::count(table->indexes, tree, &Index::tree) > 0) owner = table;
  });
  return owner == nullptr && committed_ ? if_unchanged(committed_->owner_of(tree)) : owner;
}

std::vector<const Object*> Schema::objects() const {
  std::vector<const Object*> objects;
  if (committed_) objects = committed_->objects();
  std::erase_if(objects, [&](const Object* object) { return if_unchanged(object) == nullptr; });
  objects_.for_each([&](const std::shared_ptr<const Object>& object) {
    if (object) objects.push_back(object.get());
  });
  if (committed_) std::ranges::sort(objects, {}, &Object::id);
  return objects;
}

std::vector<const Table*> Schema::tables() const {
  std::vector<const Table*> tables;
  for (const Object* object : objects()) {
    if (const auto* table = object->as<Table>()) tables.push_back(table);
  }
  return tables;
}

std::vector<const Object*> Schema::dependents_of(ObjectId id) const {
  std::vector<const Object*> dependents;
  if (committed_) dependents = committed_->dependents_of(id);
  std::erase_if(dependents, [&](const Object* object) { return if_unchanged(object) == nullptr; });
  edges_.scan_from({id, ObjectId{}}, [&](const std::pair<ObjectId, ObjectId>& edge) {
    if (edge.first == id) dependents.push_back(objects_.find(edge.second)->get());
    return edge.first == id;
  });
  if (committed_) std::ranges::sort(dependents, {}, &Object::id);
  return dependents;
}

std::vector<const Object*> Schema::members_of(ObjectId id) const {
  std::vector<const Object*> members = dependents_of(id);
  // A view that says 'audit'::regnamespace depends on a namespace in which it does not lie.
  std::erase_if(members, [&](const Object* object) { return object->parent != id; });
  return members;
}

std::vector<const Object*> Schema::objects_in(ObjectId database) const {
  std::vector<const Object*> objects;
  for (const Object* space : members_of(database)) {
    if (space->kind() != ObjectKind::name_space) continue;
    objects.push_back(space);
    std::ranges::copy(members_of(space->id), std::back_inserter(objects));
  }
  std::ranges::sort(objects, {}, &Object::id);
  return objects;
}

std::vector<std::pair<const Table*, const ForeignKey*>> Schema::foreign_keys_to(ObjectId table) const {
  std::vector<std::pair<const Table*, const ForeignKey*>> keys;
  for (const Object* dependent : dependents_of(table)) {
    const auto* child = dependent->as<Table>();
    for (size_t i = 0; child != nullptr && i < child->foreign_keys.size(); ++i) {
      if (child->foreign_keys[i].parent == table) keys.emplace_back(child, &child->foreign_keys[i]);
    }
  }
  return keys;
}

std::vector<const Sequence*> Schema::sequences_of(ObjectId table) const {
  std::vector<const Sequence*> sequences;
  for (const Object* dependent : dependents_of(table)) {
    if (const auto* sequence = dependent->as<Sequence>()) sequences.push_back(sequence);
  }
  return sequences;
}

bool Schema::omits(const Table& partition) const {
  return partition.partition_of.is_leaving && !std::ranges::binary_search(hidden_indexes_, partition.id);
}

bool Schema::hides(const Index& index) const {
  // The entries of any index lie in the order of the primary key too, which a partition may still lack.
  const Table* table = owner_of(index.id);
  const Index* primary = table == nullptr ? nullptr : table->primary_key();
  if (!index.is_sound || !index.is_valid || (primary != nullptr && !primary->is_valid) ||
      std::ranges::binary_search(hidden_indexes_, index.id))
    return true;
  if (table == nullptr || !table->is_partitioned() || index.is_constraint()) return false;
  // One search cannot serve copies that sort differently. Each partition can still use its own.
  return std::ranges::any_of(partitions_of(*this, *table), [&](const Table* partition) {
    const Index* copy = inherited_copy(partition->indexes, index.id);
    return copy != nullptr && !sort_alike(index, *copy);
  });
}

}  // namespace spillway::sql
