// The bounds on what transactions may use. docs/reference/transactions.md says what happens at each.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "pool/local/directory_options.h"

namespace spillway::txn {

// Of one transaction.
inline constexpr size_t max_savepoints = 65'536;
inline constexpr size_t max_tree_changes = 16'384;

struct Limits {
  // Beyond either of these, private writes move from memory into staging trees.
  size_t write_set_bytes = 24 * MiB;
  size_t all_write_sets_bytes = 96 * MiB;
  // So many of a transaction's row locks stay in memory. The others spill with its writes.
  size_t resident_row_locks = 256;
  // How far behind the end of the log a snapshot may fall, if the disk has room. That is nearly three hours
  // at 120,000 transactions a second.
  uint64_t history_bytes = 256 * GiB;
  pool::DirectoryOptions directory;
};

}  // namespace spillway::txn
