#include "txn/api/admission.h"

#include "base/memory_account.h"
#include "txn/api/housekeeping.h"
#include "txn/session.h"

namespace spillway::txn {

bool await_admission(Transaction& transaction, uint64_t statement) {
  Session& session = Housekeeping::session_of(transaction);
  const bool is_batch = session.context().would_make_batch(TransactionKind{statement});
  session.context().note_kind(TransactionKind{statement});
  if (!is_batch || !session.context().is_open()) [[likely]] {
    return false;
  }
  const auto refusal = MemoryRefusal::forbidden();
  return session.reader().enter_as_batch();
}

bool needs_admission(Transaction& transaction, uint64_t statement) {
  return Housekeeping::session_of(transaction).context().would_make_batch(TransactionKind{statement});
}

}  // namespace spillway::txn
