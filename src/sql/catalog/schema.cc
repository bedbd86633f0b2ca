#include "sql/catalog/schema.h"

#include <algorithm>

namespace spillway::sql {

Schema::Schema(SchemaVersion version, Tables tables) : version_(version), tables_(std::move(tables)) {
  for (const auto& [id, table] : tables_) {
    for (const std::string_view name : table->relation_names()) owners_[name] = table.get();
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

const Table* Schema::find_table(std::string_view name) const {
  const Table* owner = owner_of(name);
  return owner != nullptr && owner->name == name ? owner : nullptr;
}

}  // namespace spillway::sql
