// Compares a table with its indexes without looking anything up. One pass over the table sums up a hash of
// each entry that an index should have, and one over the index does the same for those that it has. All
// workers take part, as background work.
//   IS1. All passes read one snapshot, so no commit comes between them.
//   IS2. The table is locked for one short round at a time, so DDL waits no longer than that.
//   IS3. The hash has 64 bits and a new seed each time. So a difference goes unnoticed once in 2^64 checks,
//        and what is reported is certain.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/status.h"
#include "io/tasks/worker_set.h"
#include "sql/catalog/catalog.h"

namespace spillway::sql {

struct IndexComparison {
  const Index* index;
  bool is_unreadable = false;
  bool lacks_a_row = false;
  bool has_stray_entry = false;
};

struct TableComparison {
  std::shared_ptr<const Table> table;
  uint64_t rows = 0;
  std::vector<IndexComparison> indexes;
};

// Fails as corrupt if the table itself cannot be read, as conflict if it is changed or dropped meanwhile, and
// as snapshot_too_old.
Result<TableComparison> compare_by_sums(Catalog& catalog, io::WorkerSet& workers, ObjectId table);

}  // namespace spillway::sql
