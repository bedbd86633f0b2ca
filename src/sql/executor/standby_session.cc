#include "sql/executor/standby_session.h"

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

// A transaction that waits for its client keeps only the history that its snapshot and its cursors need.
void StandbySession::become_idle() { txn::ReadReplica::fix_position(transaction_, max_lsn); }

}  // namespace spillway::sql
