// Making a replication slot, by a command or by a function.
#pragma once

#include <optional>
#include <string_view>

#include "sql/executor/session_state.h"
#include "sql/feed/replication_slots.h"

namespace spillway::sql {

// Fails with 42501 unless the user is a superuser or has REPLICATION, and with 0A000 on a standby.
void require_right_to_replicate(SessionState& session);

struct SlotStart {
  FeedPosition position{};
  // Unless the transaction had a snapshot already, it shows just what is before the position.
  std::optional<View> view;
};

// It waits for the open transactions that write to published tables, and holds up no others. With a claim,
// the slot is temporary.
SlotStart create_slot(SessionState& session, std::string_view name, std::string_view plugin,
                      const ReplicationSlot::Claim& claim);

}  // namespace spillway::sql
