// The question that a standby asks before it serves a read, and the primary's side of it.
//   BP1. The primary reads its durable end after the question has come, and then finds that it still holds
//        its lease. So every commit that anybody had acknowledged before the question lies before that end
//        (R5, R6).
//   BP2. A node that cannot answer so hangs up. It never waits for the standby, and keeps no log for it.
//   BP3. It first waits until the snapshot floor is durable. The reader may know that a transaction has ended
//        whose commit has not been acknowledged yet (G8 in txn/engine/gate.h).
#pragma once

#include "io/channel/channel.h"
#include "log/protocol/lineage.h"
#include "sql/catalog/head.h"
#include "sql/session/engine.h"

namespace spillway::cluster {

// For so long after a question the primary keeps the dropped trees that the standby's snapshots may read.
inline constexpr io::Duration life_of_a_horizon = std::chrono::seconds(10);

// A standby asks again after so long.
inline constexpr io::Duration time_for_a_question = std::chrono::seconds(1);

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

// Returns when the standby or this node hangs up. `caller` is a number that no other channel has.
void answer_barriers(io::Channel& channel, uint64_t caller, sql::Engine& primary);

}  // namespace spillway::cluster
