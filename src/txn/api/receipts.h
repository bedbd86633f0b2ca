// For a Transaction with Confirmation::deferred that goes on working while earlier answers wait for the log.
// Each receipt stands for one call of confirm() that was put off. They are confirmed in their order, and
// before any later confirm(). G9 in engine/gate.h has the rules.
#pragma once

#include "spillway/transaction.h"
#include "txn/engine/receipt.h"

namespace spillway::txn {

// Not on a standby.
Receipt take_receipt(Transaction& transaction);
// It never waits, so any task of the transaction's worker may call it, even while a statement is under way.
[[nodiscard]] bool try_to_confirm(Transaction& transaction, const Receipt& receipt);
// As Transaction::confirm_interruptibly(). After a failure, the later receipts are void too.
Status confirm(Transaction& transaction, const Receipt& receipt);

}  // namespace spillway::txn
