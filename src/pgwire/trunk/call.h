// A call is a short form of what a client has sent, for its way over a trunk (journal/calls.md). It halves the bytes
// of a transaction whose statements are prepared. A later release must still read it.
//   CA1. It loses nothing, whatever the bytes are. So the session gets exactly what its client has sent, and no
//        rule knows of calls.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/units.h"

namespace spillway::pgwire::trunk {

inline constexpr size_t max_call_bytes = 16 * KiB;

// Appends to `call`. The requests may begin or end within a message.
void put_call(std::string& call, Bytes requests);
// The requests then lie in `room`. Nothing if it is malformed or too long.
std::optional<Bytes> expand_call(Bytes call, std::string& room);

}  // namespace spillway::pgwire::trunk
