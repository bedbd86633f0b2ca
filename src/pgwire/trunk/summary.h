// A summary is a short form of a session's replies, for the record that a commit keeps of them
// (journal/commits-in-doubt.md). It is a stored format.
//   SU1. It loses nothing, whatever the bytes are. They may begin or end within a message.
//   SU2. A common message takes one byte, together with the usual answers to the Bind before it, and all else one byte more for each run of up to 128.
//   SU3. Summaries that are put one after another are the summary of all their bytes.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace spillway::pgwire::trunk {

// Appends to `summary`.
void put_summary(std::string& summary, Bytes replies);
// The summary of as many of the last replies as fit into so many bytes.
Bytes end_of_summary(Bytes summary, size_t most_bytes);
// Nothing if it is malformed.
std::optional<std::string> expand_summary(Bytes summary);

}  // namespace spillway::pgwire::trunk
