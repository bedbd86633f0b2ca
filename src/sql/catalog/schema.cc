#include "sql/catalog/schema.h"

#include <algorithm>

#include "base/check.h"
#include "sql/catalog/counter.h"

namespace spillway::sql {
namespace {

std::vector<ObjectId> ids_in(const Table& table) {
  std::vector<ObjectId> ids{table.id};
  for (const Index& index : table.indexes) ids.push_back(index.id);
  for (const Check& check : table.checks) ids.push_back(check.id);
  for (const Column& column : table.columns) {
    if (column.sequence) ids.push_back(column.sequence->counter->id());
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace

Schema::Schema(SchemaVersion version, const Schema& previous, const TableChanges& changes)
    : Schema(previous) {
  CHECK(!committed_);
  version_ = version;
  // First all that goes, since one table may have taken a name from another.
  for (const auto& [id, table] : changes) {
    if (const auto old = previous.table(id)) forget(*old, table.get());
  }
  for (const auto& [id, table] : changes) {
    if (table) add(table);
  }
}

Schema::Schema(SchemaVersion version, std::shared_ptr<const Schema> committed, const TableChanges& changes,
               std::vector<ObjectId> hidden_indexes)
    : version_(version),
      committed_(std::move(committed)),
      hidden_indexes_(std::move(hidden_indexes)),
      bytes_(committed_->bytes()) {
  std::ranges::sort(hidden_indexes_);
  for (const auto& [id, table] : changes) {
    if (const auto old = committed_->table(id)) bytes_ -= bytes_of_definition(*old);
    if (table) {
      add(table);
    } else {
      tables_.put(id, nullptr);
    }
  }
}

void Schema::add(const std::shared_ptr<const Table>& table) {
  bytes_ += bytes_of_definition(*table);
  tables_.put(table->id, table);
  for (const std::string_view name : table->relation_names()) owners_.put(name, table.get());
  for (const ObjectId id : ids_in(*table)) {
    const ObjectId* owner = committed_ ? nullptr : owners_by_id_.find(id);
    if (owner == nullptr || *owner != table->id) owners_by_id_.put(id, table->id);  // S4.
  }
}

void Schema::forget(const Table& old, const Table* successor) {
  bytes_ -= bytes_of_definition(old);
  tables_.erase(old.id);
  for (const std::string_view name : old.relation_names()) owners_.erase(name);
  const std::vector<ObjectId> kept = successor != nullptr ? ids_in(*successor) : std::vector<ObjectId>();
  for (const ObjectId id : ids_in(old)) {
    if (!std::ranges::binary_search(kept, id)) owners_by_id_.erase(id);
  }
}

std::vector<const Table*> Schema::tables() const {
  std::vector<const Table*> tables;
  if (committed_) {
    tables = committed_->tables();
    std::erase_if(tables, [&](const Table* table) { return tables_.find(table->id) != nullptr; });
  }
  tables_.for_each([&](const std::shared_ptr<const Table>& table) {
    if (table) tables.push_back(table.get());
  });
  if (committed_) std::ranges::sort(tables, {}, &Table::id);
  return tables;
}

std::shared_ptr<const Table> Schema::table(ObjectId id) const {
  if (const auto* found = tables_.find(id)) return *found;
  return committed_ ? committed_->table(id) : nullptr;
}

bool Schema::hides(const Index& index) const { return std::ranges::binary_search(hidden_indexes_, index.id); }

template <typename Key>
const Table* Schema::unchanged_owner_of(Key key) const {
  const Table* owner = committed_ ? committed_->owner_of(key) : nullptr;
  return owner == nullptr || tables_.find(owner->id) != nullptr ? nullptr : owner;
}

const Table* Schema::owner_of(std::string_view relation_name) const {
  const Table* const* found = owners_.find(relation_name);
  return found == nullptr ? unchanged_owner_of(relation_name) : *found;
}

const Table* Schema::owner_of(TreeId tree) const {
  const Table* owner = nullptr;
  tables_.for_each([&](const std::shared_ptr<const Table>& table) {
    if (owner != nullptr || !table) return;
    if (table->tree == tree || std::ranges::count(table->indexes, tree, &Index::tree) > 0)
      owner = table.get();
  });
  return owner == nullptr ? unchanged_owner_of(tree) : owner;
}

const Table* Schema::owner_of(ObjectId id) const {
  const ObjectId* found = owners_by_id_.find(id);
  return found == nullptr ? unchanged_owner_of(id) : tables_.find(*found)->get();
}

const Table* Schema::find_table(std::string_view name) const {
  const Table* owner = owner_of(name);
  return owner != nullptr && owner->name == name ? owner : nullptr;
}

}  // namespace spillway::sql
