#include "cluster/reads/barrier_protocol.h"

#include <string>

#include "sql/catalog/seal.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

// A standby that is further behind than this catches up from the keepers.
constexpr size_t most_attached_bytes = 512 * KiB;

}  // namespace

void answer_barriers(io::Channel& channel, uint64_t caller, sql::Engine& primary) {
  const log::TimelineId timeline = txn::DatabaseParts::lineage_of(primary.database()).current();
  txn::Engine& transactions = txn::DatabaseParts::engine_of(primary.database());
  log::Tail& tail = transactions.tail();
  std::string redo;
  while (true) {
    const Result<io::Message> message = channel.receive(io::after(life_of_a_horizon));
    if (!message.ok() || message->payload.size() != sizeof(BarrierQuestion)) return;
    const auto question = load<BarrierQuestion>(message->payload.data());

    transactions.store().keep_for_standby(caller, question.horizon, io::after(life_of_a_horizon));
    if (!tail.wait_durable(transactions.snapshot_floor(), io::after(time_for_a_question)).ok())
      return;  // BP3.
    const sql::HeadCounter least_head =
        primary.seal().least_head();  // First, so that it lies before the end.
    const BarrierAnswer answer{timeline, tail.durable(), least_head};
    if (!primary.database().holds_lease() || !tail.failure().ok()) return;  // BP1.

    const uint64_t missing_bytes = answer.durable - std::min(question.applied, answer.durable);
    redo.resize(missing_bytes <= most_attached_bytes ? missing_bytes : 0);
    if (!redo.empty() && !tail.read(question.applied, redo)) redo.clear();
    if (!channel.try_send({.payload = bytes_of(answer), .attachment = redo})) return;
  }
}

}  // namespace spillway::cluster
