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

void answer_last_commit(const Stream& stream, Transport& transport, sql::SqlError& farewell) {
  const uint64_t replied =
      stream.reply_offset() + transport.backlog().size() + transport.replies().bytes().size();
  if (replied != stream.last_commit.replied ||
      farewell.state == sql::sqlstate::transaction_resolution_unknown)
    return;
  if (take_sync(transport)) {
    using enum sql::TransactionStatus;
    return transport.replies().ready_for_query(stream.last_commit.chains ? failed : idle);
  }
  farewell.state = sql::sqlstate::transaction_resolution_unknown;
  farewell.detail = "The last request has committed a transaction, and the rest of it has not run.";
}

}  // namespace spillway::pgwire::trunk
