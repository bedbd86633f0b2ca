// How a Transaction comes to record outcomes (outcomes.h). Without a source the last two do nothing.
#pragma once

#include "spillway/transaction.h"

namespace spillway::txn {

class OutcomeRow;

// For all its later commits. The source must outlive those. Null ends that.
void set_outcome_source(Transaction& transaction, OutcomeRow* source);

// The open transaction has an effect that is not in the log, such as a NOTIFY. Its commit records an outcome even
// if it writes nothing else.
void require_outcome(Transaction& transaction);

// Call it before a statement does something that must not be done twice, apart from its own transaction. The row
// takes its place in the log now, and so survives whenever a later commit does. Its own commit writes it again.
Status record_outcome_now(Transaction& transaction);

// The same before an effect that is not in the log at all, and that must be possible while the log is full or away.
// So it waits only a moment for the row to be durable, and does not fail. It is tried once in each transaction.
void try_to_record_outcome(Transaction& transaction);

}  // namespace spillway::txn
