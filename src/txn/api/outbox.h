// What a transactional outbox needs of a transaction, beyond the public API.
#pragma once

#include "spillway/transaction.h"
#include "txn/context/numbered_row.h"

namespace spillway::txn {

struct Outbox {
  // Once, and no rollback to a savepoint may follow. The row must outlive the transaction.
  static Status add_to_commit(Transaction& transaction, TreeId tree, NumberedRow& row);

  // Making, truncating or dropping a tree counts too. What was rolled back does not.
  static bool has_written(const Transaction& transaction);
  static bool has_written(const Transaction& transaction, TreeId tree);

  // Waits for the transactions that may be writing to the tree now. Unlike a lock, it keeps nobody out.
  static Status await_writers(Transaction& transaction, TreeId tree);
};

}  // namespace spillway::txn
