#include "txn/outcomes/recording.h"

#include "base/memory_account.h"
#include "txn/api/housekeeping.h"
#include "txn/context/outcome_row.h"
#include "txn/session.h"

namespace spillway::txn {

void set_outcome_source(Transaction& transaction, OutcomeRow* source) {
  Housekeeping::session_of(transaction)
      .committer()
      .set_outcome_row(source != nullptr && source->has_tree() ? source : nullptr);
}

void require_outcome(Transaction& transaction) {
  Housekeeping::session_of(transaction).committer().require_outcome(true);
}

Status record_outcome_now(Transaction& transaction) {
  const auto refusal = MemoryRefusal::forbidden();
  require_outcome(transaction);
  return Housekeeping::session_of(transaction).committer().place_outcome_alone().status();
}

}  // namespace spillway::txn
