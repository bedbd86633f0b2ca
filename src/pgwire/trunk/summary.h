// A summary is a short form of a session's replies, for a trunk and for the record that a commit keeps of them
// (journal/commits-in-doubt.md). A later release must still read it, so its codes never change.
//   SU1. It loses nothing, whatever the bytes are. They may begin or end within a message.
//   SU2. A common message takes one byte, together with the usual answers to the Bind before it. Rows and their
//        descriptions lose their zeros, and all else takes one byte more for each run of up to 128.
//   SU3. Summaries that are put one after another are the summary of all their bytes.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace spillway::pgwire::trunk {

// Appends to `summary`.
void put_summary(std::string& summary, Bytes replies);
// Nothing if it is malformed.
std::optional<std::string> expand_summary(Bytes summary);
// The same, but it appends to `replies`.
[[nodiscard]] bool expand_summary(Bytes summary, std::string& replies);

}  // namespace spillway::pgwire::trunk
