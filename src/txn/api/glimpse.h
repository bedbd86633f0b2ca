#pragma once

#include <string>
#include <utility>
#include <vector>

#include "spillway/transaction.h"

namespace spillway::txn {

// The keys and values of some of the first rows of a range, for hints only: they may be newer than any snapshot
// and not durable, and lack the transaction's own writes. They count as no read, and as no use of their leaves,
// which a second cursor would make look hot. It soon gives up on a page that does not come.
std::vector<std::pair<std::string, std::string>> glimpse_rows(Transaction& transaction, TreeId tree,
                                                              const KeyRange& range, Direction direction,
                                                              size_t most_rows);

}  // namespace spillway::txn
