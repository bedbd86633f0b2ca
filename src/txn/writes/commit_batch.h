// A worker places its short commits in the log together: one reservation, one append and one wake for all,
// and one latch on each leaf that they share. journal/commits-in-batches.md has the reasons and the figures.
//   CB1. A commit holds its rows while it waits for the others. So a batch gathers only from transactions
//        that run back to back (TB6 in io/tasks/turn_batch.h), and ends as soon as somebody wants a row (Q4).
//   CB2. The batch releases the rows of all that it has placed, before any of their tasks runs again.
//   CB3. It changes nothing for a commit that would have to wait. That one's own task then places it.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "txn/context/context.h"

namespace spillway::txn {

// Returns the position after the commit, or no_lsn (CB3). `on_placed` gets that position while the rows are
// still locked. Another task may call it, so it must not suspend.
Lsn try_to_commit_in_batch(Context& context, std::span<const btree::Mutation> mutations,
                           absl::FunctionRef<void(Lsn)> on_placed);

}  // namespace spillway::txn
