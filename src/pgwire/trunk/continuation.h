// How a session goes on that a gateway has brought from another connection (docs/internals/gateway.md).
//   CO1. No message runs again that lies before the end of the session's last commit. Its replies come from the
//        record of that commit, byte for byte, or the client is told that they are lost.
//   CO2. Nothing is said to the client before this node has confirmed that it leads.
//   CO3. No session goes on in a log that may lack something which its client has heard of.
#pragma once

#include "pgwire/trunk/session_entries.h"
#include "pgwire/trunk/stream.h"
#include "pgwire/trunk/term.h"
#include "sql/session/session.h"

namespace spillway::pgwire::trunk {

// A new session has only a ticket.
struct Continuation {
  Ticket ticket;
  bool is_resumed = false;
  SessionValues known;   // To the gateway.
  SessionValues values;  // As of the last commit, if the gateway has not heard of that.
  Standing standing;
  bool is_cancelled = false;     // Its next request.
  uint32_t statements_done = 0;  // Of its next message.
  bool may_wait = false;         // As in Resume.
  size_t state_bytes = 0;        // Of what the gateway has.
};

// Sends the replies that the client has missed, and asks the gateway for the rest of its messages. A failure is
// the client's farewell. That is 57P03 if another attempt may succeed.
[[nodiscard]] sql::Failure catch_up(Stream& stream, const ResumeRequest& request, Continuation& continuation);

// They must come before any farewell, or the client would take that for the error of a request that has committed.
void write_owed_replies(const Standing& standing, Replies& replies);

// Whether the ticket's user may still be logged in. It fails as catch_up() does.
[[nodiscard]] sql::Failure check_user(const Ticket& ticket, const Term& term);

// All but the key and the era.
Result<Ticket> issue_ticket(const Stream& stream, const sql::User& user, const Term& term);

}  // namespace spillway::pgwire::trunk
