// For a caller that can tell one kind of transaction from another (txn/engine/contention_limiter.h). A
// `statement` is a hash that leaves out its constants.
#pragma once

#include <cstdint>

#include "spillway/transaction.h"

namespace spillway::txn {

// Call it before each statement that may lock rows. Only the first call of a transaction counts. It may wait,
// until an interrupt at most, and tells whether it has.
bool await_admission(Transaction& transaction, uint64_t statement);
// Whether that call could wait, so that what is fetched before it might go stale.
bool needs_admission(Transaction& transaction, uint64_t statement);

}  // namespace spillway::txn
