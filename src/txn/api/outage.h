// For a Transaction whose client has sent further requests behind one that was refused because storage is away.
// They have waited as long as that one, and must not each wait afresh (W5, and G4 in engine/gate.h).
#pragma once

#include "spillway/transaction.h"

namespace spillway::txn {

// Returns whether it is now set, which it is only while storage is away.
bool set_behind_refusal(Transaction& transaction, bool is_behind);
// Fails if it is set, and storage has been away for as long as a statement would wait.
Status check_patience(Transaction& transaction);

}  // namespace spillway::txn
