#include "pgwire/trunk/farewell.h"

namespace spillway::pgwire::trunk {
namespace {

// Most clients have sent it long ago, and it only has to come from the gateway.
constexpr io::Duration patience_for_a_sync = std::chrono::seconds(5);

// False if anything else comes first that would need a session.
bool take_sync(Transport& transport) {
  for (const io::Deadline deadline = io::after(patience_for_a_sync);;) {
    std::optional<Message> message = transport.inbox().take();
    if (!message && transport.receive(deadline).ok()) message = transport.inbox().take();
    if (!message || message->type != 'H') return message && message->type == 'S';
  }
}

}  // namespace

UnansweredCommit commit_before(const Standing& standing) {
  if (standing.transaction == Standing::Transaction::implicit) return {};
  const bool is_idle = standing.transaction == Standing::Transaction::none;
  return {is_idle ? sql::TransactionStatus::idle : sql::TransactionStatus::failed};
}

void answer_last_commit(const Stream& stream, Transport& transport, sql::SqlError& farewell) {
  if (!stream.unanswered_commit || farewell.state == sql::sqlstate::transaction_resolution_unknown) return;
  const std::optional<sql::TransactionStatus> status = stream.unanswered_commit->status_after_sync;
  if (status && take_sync(transport)) return transport.replies().ready_for_query(*status);
  farewell.state = sql::sqlstate::transaction_resolution_unknown;
  farewell.detail = "The last request has committed a transaction, and the rest of it has not run.";
}

}  // namespace spillway::pgwire::trunk
