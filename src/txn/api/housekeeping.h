// Ways to look at other transactions that do not raise the snapshot floor (G8 in engine/gate.h). They are for
// the database's own work, which would otherwise raise it all the time, and tells no client what it has seen.
#pragma once

#include <vector>

#include "spillway/transaction.h"

namespace spillway::txn {

struct Housekeeping {
  // As Transaction::locks() and blockers(). Whoever does show these to a client calls observe_others() on
  // that client's transaction.
  static LockReport locks_of(const Transaction& transaction);
  static std::vector<TransactionTag> blockers_of(const Transaction& transaction);

  // Whether somebody waits for one of its locks, those of its session among them.
  static bool is_waited_for(Transaction& transaction);
  // Before a statement that may lock many rows. It may wait for memory, until an interrupt at most. `statement` is a
  // hash that leaves out its constants.
  static void begin_writing_statement(Transaction& transaction, uint64_t statement);

  // For an object that only writes, and concludes nothing from its locks.
  static void never_observe(Transaction& transaction);

  // For the other parts of this folder.
  static Session& session_of(Transaction& transaction) { return *transaction.session_; }
};

}  // namespace spillway::txn
