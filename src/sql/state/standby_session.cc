#include "sql/state/standby_session.h"

#include "sql/catalog/engine_errors.h"
#include "txn/api/read_replica.h"

namespace spillway::sql {
namespace {

// Statements that arrive together share a barrier, but not for long. Otherwise a user could keep a script
// going on a standby that is cut off, and has not heard that the user was dropped.
constexpr io::Duration life_of_a_barrier = std::chrono::milliseconds(10);

}  // namespace

void StandbySession::begin_statement() {
  if (!ticket_ && io::recent_time() >= sure_until_) note_arrival();
  if (ticket_) {
    doubt_ = barrier_.await(*std::exchange(ticket_, std::nullopt));
    sure_until_ = doubt_.ok() ? io::recent_time() + life_of_a_barrier : io::Instant();
  }
  catalog_.advance_on_standby();
}

void StandbySession::begin_inner_statement() {
  if (txn::ReadReplica::has_snapshot(transaction_)) return;
  or_fail(barrier_.await(barrier_.request()));
  catalog_.advance_on_standby();
}

void StandbySession::SchemaScope::enter(const std::shared_ptr<const Schema>* resumed) {
  outer_ = session_->catalog_.schema();
  if (resumed != nullptr) session_->use_schema(*resumed);
}

// A transaction with one snapshot has one schema, even if it has taken it within the scope.
void StandbySession::use_schema(const std::shared_ptr<const Schema>& schema) {
  if (schema->version() != catalog_.version() && !txn::ReadReplica::has_snapshot(transaction_))
    catalog_.adopt_on_standby(schema);
}

// A transaction that waits for its client keeps only the history that its snapshot and its cursors need.
void StandbySession::become_idle() { txn::ReadReplica::fix_position(transaction_, max_lsn); }

}  // namespace spillway::sql
