#include "log/writer/writer.h"

#include <spdlog/spdlog.h>

#include "io/tasks/run_task.h"
#include "log/writer/campaign.h"
#include "log/writer/replicator.h"

namespace spillway::log {
namespace {

Result<std::unique_ptr<Replicator>> win_and_settle(io::Environment& environment, const WriterOptions& options,
                                                   io::Deadline deadline) {
  for (std::vector<WriterId> used_ids;;) {
    ASSIGN_OR_RETURN(Mandate mandate, campaign(environment, options, used_ids, deadline));
    auto replicator = std::make_unique<Replicator>(environment, options, std::move(mandate));
    const Status settled = replicator->settle(deadline);
    if (settled.ok()) return replicator;
    if (!settled.is(Code::conflict)) return settled;
    spdlog::warn("giving up epoch {}: {}", replicator->epoch(), settled.message());
    if (io::now() >= deadline) return error(Code::unavailable, "{}", settled.message());
    // Whatever has spoilt this epoch may spoil the next, and each costs every keeper a sync.
    RETURN_IF_ERROR(io::sleep_for(options.timing.heartbeat));
  }
}

}  // namespace

Result<std::unique_ptr<Writer>> Writer::take_over(io::Environment& environment, const WriterOptions& options,
                                                  io::Deadline deadline) {
  if (options.nodes.empty()) return error(Code::invalid_argument, "no storage nodes were given");
  ASSIGN_OR_RETURN(std::unique_ptr<Replicator> replicator, io::run_task(environment, options.worker, [&] {
                     return win_and_settle(environment, options, deadline);
                   }));
  spdlog::info("took over the log in epoch {}, at position {}", replicator->epoch(),
               replicator->tail().start());
  return std::unique_ptr<Writer>(new Writer(environment, options.worker, std::move(replicator)));
}

Writer::Writer(io::Environment& environment, size_t worker, std::unique_ptr<Replicator> replicator)
    : environment_(environment), worker_(worker), replicator_(std::move(replicator)) {}

Writer::~Writer() {
  io::run_task(environment_, worker_, [&] { replicator_.reset(); });
}

// A node that is being stopped calls it in a cancelled task. Then there may be no successor, whose first tick
// would do as well, so it outwaits keepers that are slow.
void Writer::resign() {
  constexpr io::Duration patience_at_a_stop = std::chrono::seconds(3);
  const io::Duration patience = io::is_cancelled() ? patience_at_a_stop : 2 * replicator_->heartbeat();
  io::Wakeup resigned;
  io::TaskGroup task(environment_);
  task.spawn_on(
      worker_,
      [&] {
        replicator_->write_last_tick(patience);
        replicator_->resign();
        resigned.wake();
      },
      io::StackSize::large);
  resigned.wait_ignoring_cancellation();  // Unbounded: the last tick has a deadline.
}

Epoch Writer::epoch() const { return replicator_->epoch(); }
const Lineage& Writer::lineage() const { return replicator_->lineage(); }
Tail& Writer::tail() { return replicator_->tail(); }
Status Writer::wait_until_fenced(io::Deadline deadline) { return replicator_->wait_until_fenced(deadline); }
Membership Writer::membership() const { return replicator_->membership(); }
Lsn Writer::checkpoint() const { return replicator_->checkpoint(); }
uint64_t Writer::kept_bytes() const { return replicator_->kept_bytes(); }
void Writer::report(MetricsVisitor& visitor) const { replicator_->report(visitor); }

Status Writer::replace_node(const io::Address& leaving, const io::Address& joining, io::Deadline deadline) {
  return io::run_task(environment_, worker_,
                      [&] { return replicator_->replace_node(leaving, joining, deadline); });
}

void Writer::permit_removal(const std::optional<io::Address>& keeper) {
  io::run_task(environment_, worker_, [&] { replicator_->permit_removal(keeper); });
}

void Writer::cancel_replacement() {
  io::run_task(environment_, worker_, [&] { replicator_->cancel_replacement(); });
}

std::optional<ReplacementProgress> Writer::replacement() const { return replicator_->replacement(); }

}  // namespace spillway::log
