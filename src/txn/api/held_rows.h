#pragma once

#include "spillway/transaction.h"

namespace spillway::txn {

// False if the transaction has surely not locked that row by itself, as opposed to all of its tree.
bool may_have_locked(Transaction& transaction, TreeId tree, Bytes key);

// Releases a lock that a locked read has just taken, and that the transaction did not have before. The row must
// be neither written nor marked. False if a savepoint has been rolled back to since that read.
[[nodiscard]] bool try_to_give_back(Transaction& transaction, TreeId tree, Bytes key);

}  // namespace spillway::txn
