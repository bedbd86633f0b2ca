// START_REPLICATION: sending a slot's changes to the client, and taking its word for how far it has come.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/session_state.h"
#include "sql/feed/feed_log.h"
#include "sql/replication/feed_reader.h"

namespace spillway::sql {

// It returns once the client has ended the stream. The user's rights are checked again for each batch.
void stream_changes(SessionState& session, std::string_view slot, FeedPosition start,
                    std::vector<std::string> publications, OutputOptions options);

}  // namespace spillway::sql
