#include "sql/catalog/schema.h"

#include <algorithm>

#include "sql/catalog/counter.h"

namespace spillway::sql {

Schema::Schema(SchemaVersion version, Tables tables) : Schema(version, nullptr, std::move(tables), {}) {}

Schema::Schema(SchemaVersion version, std::shared_ptr<const Schema> committed, TableChanges changes,
               std::vector<ObjectId> hidden_indexes)
    : version_(version),
      committed_(std::move(committed)),
      tables_(std::move(changes)),
      hidden_indexes_(std::move(hidden_indexes)),
      bytes_(committed_ ? committed_->bytes() : 0) {
  std::ranges::sort(hidden_indexes_);
  for (const auto& [id, table] : tables_) {
    if (const auto old = committed_ ? committed_->table(id) : nullptr) bytes_ -= bytes_of_definition(*old);
    if (!table) continue;
    bytes_ += bytes_of_definition(*table);
    for (const std::string_view name : table->relation_names()) owners_[name] = table.get();
    owners_by_id_[id] = table.get();
    for (const Index& index : table->indexes) owners_by_id_[index.id] = table.get();
    for (const Check& check : table->checks) owners_by_id_[check.id] = table.get();
    for (const Column& column : table->columns) {
      if (column.sequence) owners_by_id_[column.sequence->counter->id()] = table.get();
    }
  }
}

std::vector<const Table*> Schema::tables() const {
  std::vector<const Table*> tables;
  if (committed_) {
    tables = committed_->tables();
    std::erase_if(tables, [&](const Table* table) { return tables_.contains(table->id); });
  }
  for (const auto& [id, table] : tables_) {
    if (table) tables.push_back(table.get());
  }
  if (committed_) std::ranges::sort(tables, {}, &Table::id);
  return tables;
}

std::shared_ptr<const Table> Schema::table(ObjectId id) const {
  if (const auto found = tables_.find(id); found != tables_.end()) return found->second;
  return committed_ ? committed_->table(id) : nullptr;
}

bool Schema::hides(const Index& index) const { return std::ranges::binary_search(hidden_indexes_, index.id); }

template <typename Key>
const Table* Schema::unchanged_owner_of(Key key) const {
  const Table* owner = committed_ ? committed_->owner_of(key) : nullptr;
  return owner == nullptr || tables_.contains(owner->id) ? nullptr : owner;
}

const Table* Schema::owner_of(std::string_view relation_name) const {
  const auto found = owners_.find(relation_name);
  return found == owners_.end() ? unchanged_owner_of(relation_name) : found->second;
}

const Table* Schema::owner_of(TreeId tree) const {
  for (const auto& [id, table] : tables_) {
    if (!table) continue;
    if (table->tree == tree || std::ranges::count(table->indexes, tree, &Index::tree) > 0) return table.get();
  }
  return unchanged_owner_of(tree);
}

const Table* Schema::owner_of(ObjectId id) const {
  const auto found = owners_by_id_.find(id);
  return found == owners_by_id_.end() ? unchanged_owner_of(id) : found->second;
}

const Table* Schema::find_table(std::string_view name) const {
  const Table* owner = owner_of(name);
  return owner != nullptr && owner->name == name ? owner : nullptr;
}

}  // namespace spillway::sql
