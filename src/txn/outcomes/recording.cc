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
  Housekeeping::session_of(transaction).committer().require_outcome();
}

Status record_outcome_now(Transaction& transaction) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(Housekeeping::session_of(transaction).committer().place_outcome_alone().status());
  require_outcome(transaction);
  return {};
}

void try_to_record_outcome(Transaction& transaction) {
  constexpr io::Duration patience = std::chrono::milliseconds(500);
  const auto refusal = MemoryRefusal::forbidden();
  Session& session = Housekeeping::session_of(transaction);
  if (!session.committer().note_attempt_at_outcome()) return;
  const Result<Lsn> placed = session.committer().place_outcome_alone();
  if (!placed.ok() || *placed == no_lsn) return;
  require_outcome(transaction);
  session.context().engine().tail().wait_durable(*placed, io::after(patience)).ignore();
}

}  // namespace spillway::txn
