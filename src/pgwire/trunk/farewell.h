// The last message to a client of a gateway, whether its session has run on this node or was not let in.
//   FW1. A driver reports a COMMIT only once it has the ReadyForQuery behind it, and takes any error before that for
//        the COMMIT's own. So no farewell but 08007 comes between two messages of a request that has committed.
#pragma once

#include "pgwire/trunk/session_entries.h"
#include "pgwire/trunk/stream.h"
#include "pgwire/wire/transport.h"

namespace spillway::pgwire::trunk {

UnansweredCommit commit_before(const Standing& standing);

// FW1. If the stream has an unanswered commit, it answers the Sync that comes next, or else turns the farewell
// into 08007. The transport is that of the stream, and is between two messages.
void answer_last_commit(const Stream& stream, Transport& transport, sql::SqlError& farewell);

}  // namespace spillway::pgwire::trunk
