// The question that a standby asks before it serves a read, and the primary's side of it.
//   BP1. The primary reads its durable end after the question has come, and then finds that it still holds
//        its lease. So every commit that anybody had acknowledged before the question lies before that end
//        (R5, R6).
//   BP2. A node that cannot answer so hangs up. It never waits for the standby, and keeps no log for it.
#pragma once

#include <functional>

#include "io/channel/channel.h"
#include "log/protocol/lineage.h"
#include "sql/catalog/head.h"
#include "sql/session/engine.h"

namespace spillway::cluster {

// For so long after a question the primary keeps the dropped trees that the standby's snapshots may read.
inline constexpr io::Duration life_of_a_horizon = std::chrono::seconds(10);

struct BarrierQuestion {
  Lsn applied;
  Lsn horizon;
};

// Its attachment is the log from `applied` to `durable`, unless that is long. The keepers learn only after
// the client that a commit is durable, so to wait for them would take up to a heartbeat.
struct BarrierAnswer {
  log::TimelineId timeline;
  Lsn durable;
  sql::HeadCounter least_head;
};

// Returns when the standby or this node hangs up. `engine` gives null unless this node leads, and what it
// gives lasts until the task suspends. `caller` is a number that no other channel has.
void answer_barriers(io::Channel& channel, uint64_t caller, const std::function<sql::Engine*()>& engine);

}  // namespace spillway::cluster
