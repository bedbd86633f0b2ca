#include "sql/catalog/schema.h"

#include <algorithm>

#include "sql/catalog/counter.h"

namespace spillway::sql {

Schema::Schema(SchemaVersion version, Tables tables) : version_(version), tables_(std::move(tables)) {
  for (const auto& [id, table] : tables_) {
    for (const std::string_view name : table->relation_names()) owners_[name] = table.get();
    owners_by_id_[id] = table.get();
    for (const Index& index : table->indexes) owners_by_id_[index.id] = table.get();
    for (const Check& check : table->checks) owners_by_id_[check.id] = table.get();
    for (const Column& column : table->columns) {
      if (column.sequence) owners_by_id_[column.sequence->counter->id()] = table.get();
    }
  }
}

const Table* Schema::owner_of(std::string_view relation_name) const {
  const auto found = owners_.find(relation_name);
  return found == owners_.end() ? nullptr : found->second;
}

const Table* Schema::owner_of(TreeId tree) const {
  for (const auto& [id, table] : tables_) {
    if (table->tree == tree || std::ranges::count(table->indexes, tree, &Index::tree) > 0) return table.get();
  }
  return nullptr;
}

const Table* Schema::owner_of(ObjectId id) const {
  const auto found = owners_by_id_.find(id);
  return found == owners_by_id_.end() ? nullptr : found->second;
}

const Table* Schema::find_table(std::string_view name) const {
  const Table* owner = owner_of(name);
  return owner != nullptr && owner->name == name ? owner : nullptr;
}

}  // namespace spillway::sql
