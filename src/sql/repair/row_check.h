// Compares every table with its indexes, and reads every long row, beside the traffic. A leaf that has lost
// a change is sound by itself, so the check of the trees cannot find this (docs/guide/damaged-pages.md).
// It goes by sums (index_sums.h). Where that fails, as on a damaged table, it looks up each row and each
// entry, which is far slower:
//   RK1. A row and its entries are compared within one view, so no commit can come between them.
//   RK2. Each batch is a transaction of its own. So no snapshot grows old, and DDL waits only for one batch.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/tasks/worker_set.h"
#include "sql/catalog/catalog.h"

namespace spillway::sql {

struct Findings {
  uint64_t rows = 0;
  std::vector<std::string> problems;  // A line for each, up to a limit.
  std::set<ObjectId> bad_indexes;
  bool has_bad_rows = false;  // The table's own tree is damaged.
};

// These two throw if they are broken off. The first checks one tree of a table against the others, from the
// key `from` on, and tells after each batch where the next begins.
void check_tree(Catalog& catalog, TreeId tree, Bytes from, Findings& findings,
                absl::FunctionRef<void(Bytes next)> after_batch);
void check_table(Catalog& catalog, io::WorkerSet& workers, const Table& table, Findings& findings);

// How reports and commands name a table: `database.schema.table`, unless it is in `public` of the main
// database.
std::string full_name(const Catalog& catalog, const Table& table);
// Such as `id = '7'`. Empty if the table has no primary key, or the bytes are not a whole key of it. A key
// of some types, such as numeric, can only be read from its row's value.
std::string describe_key(const Table& table, Bytes key, Bytes value = {});

// Gives a sentence about what it has read. Fails as corrupt with a line for each table or index to mend.
Result<std::string> check_rows(Catalog& catalog, io::WorkerSet& workers);

}  // namespace spillway::sql
