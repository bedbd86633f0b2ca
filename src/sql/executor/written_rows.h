// WrittenRows is the keys of the rows that one statement has written, for those that could meet a row
// again and must not change it twice.
#pragma once

#include <string>
#include <utility>

#include "spillway/keys.h"
#include "sql/executor/workspace.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

class WrittenRows {
 public:
  explicit WrittenRows(Workspace& workspace) : memory_(workspace) {}

  bool contains(TreeId table, Bytes key) const { return rows_.contains(Row(table, key)); }
  void add(TreeId table, Bytes key) {
    memory_.use(sizeof(Row) + key.size(), "remembering the rows that a statement has written");
    rows_.emplace(table, key);
  }

 private:
  using Row = std::pair<TreeId, std::string>;

  MemoryGrant memory_;
  HashSet<Row> rows_;
};

}  // namespace spillway::sql
