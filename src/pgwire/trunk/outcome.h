// What a commit records of its session, in the row of its stream (txn/outcomes/outcomes.h).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "pgwire/trunk/session_entries.h"

namespace spillway::pgwire::trunk {

struct Outcome {
  static constexpr size_t max_bytes = 3 * KiB;
  static constexpr size_t fixed_bytes = 28;  // Of a row, beside its changes and its summary.

  // It appends to `row`.
  void encode(std::string& row) const;
  static std::optional<Outcome> decode(Bytes row);

  SessionId session{};
  uint64_t answered = 0;  // The end of the client's message that has committed.
  // Otherwise nothing but the above is known.
  bool has_answer = false;
  uint64_t replied = 0;  // The end of the replies up to that message, without a ReadyForQuery of its own.
  Standing standing;
  bool has_lost_unnamed = false;  // The gateway may have an older unnamed statement than the session had.
  Bytes summary;                  // Of the replies before `replied`, or of the last of them (summary.h).
  Bytes changes;                  // Those that the gateway may lack.
};

}  // namespace spillway::pgwire::trunk
