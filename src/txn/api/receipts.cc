#include "txn/api/receipts.h"

#include "base/memory_account.h"
#include "txn/api/housekeeping.h"
#include "txn/session.h"

namespace spillway::txn {

Receipt take_receipt(Transaction& transaction) {
  return Housekeeping::session_of(transaction).context().gate().take_receipt();
}

bool try_to_confirm(Transaction& transaction, const Receipt& receipt) {
  return Housekeeping::session_of(transaction).context().gate().try_to_confirm(receipt);
}

Status confirm(Transaction& transaction, const Receipt& receipt) {
  const auto refusal = MemoryRefusal::forbidden();
  Context& context = Housekeeping::session_of(transaction).context();
  return context.gate().confirm(receipt, context.interrupt());
}

}  // namespace spillway::txn
