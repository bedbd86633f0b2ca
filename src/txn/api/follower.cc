#include "txn/api/follower.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include "io/tasks/run_task.h"
#include "io/tasks/signal.h"
#include "log/wire.h"
#include "pool/local/pool_state.h"
#include "pool/standby/replayer.h"
#include "pool/standby/warmer.h"
#include "storage/client/page_client.h"
#include "storage/feed/log_reader.h"
#include "txn/api/read_replica.h"
#include "txn/engine/engine.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

// Each question costs a keeper some wake-ups, so the log is left to gather. Readers may have to wait for it,
// though.
constexpr io::Duration pause_between_reads = 25ms;
constexpr io::Duration pause_while_awaited = 5ms;
constexpr io::Duration longest_lag = 1s;
// In a takeover (FO4). To find a silent primary out, and to start cold, take the rest of the 5 s of W4.
constexpr io::Duration longest_catch_up = 2500ms;
constexpr io::Duration time_between_looks = 500ms;
constexpr io::Duration longest_flush = 200ms;

// The stores may be ahead of a standby, and name versions that it has yet to reach. It then waits for those.
// By that time the replayer has put them into the directory, so what is learned is never from the future.
class PagesAsApplied final : public page::PageSource {
 public:
  PagesAsApplied(page::PageSource& stores, log::TailView& tail) : stores_(stores), tail_(tail) {}

  Status read(PageId id, Lsn version, page::Page& out, page::ReadPriority priority,
              io::Deadline deadline) override {
    return stores_.read(id, version, out, priority, deadline);
  }
  Status read_versions(PageId first, Lsn settled_end, std::span<Lsn> out, io::Deadline deadline) override {
    RETURN_IF_ERROR(stores_.read_versions(first, settled_end, out, deadline));
    return tail_.wait_durable(std::ranges::max(out), deadline);
  }
  Location locate(PageId id) override { return stores_.locate(id); }

 private:
  page::PageSource& stores_;
  log::TailView& tail_;
};

}  // namespace

class Follower::Parts {
 public:
  Parts(io::Environment& environment, const FollowerOptions& options, const Briefing& first, Lsn from)
      : environment_(environment),
        options_{.cluster = options.cluster,
                 .lineage = first.opening.value().lineage,
                 .cache_bytes = options.local_cache_bytes,
                 .role = first.memory_nodes.empty() ? pool::PoolRole::guest_standby : pool::PoolRole::standby,
                 .directory = options.limits.directory},
        for_readers_(options),
        owns_pool_(!first.memory_nodes.empty()),
        tail_(from, options.log_tail_bytes),
        reader_(environment, options.cluster, first.timeline),
        stores_(environment, options.cluster, first.keepers, options_.lineage),
        goal_(first.durable) {
    heed(first).ignore();  // The next briefing finds the failure.
  }

  Status heed(Briefing briefing) {
    RETURN_IF_ERROR(tail_.failure());
    if (briefing.timeline != options_.lineage.current())
      return error(Code::conflict, "the log has begun a new timeline");
    if (briefing.epoch < options_.epoch)
      return {};  // That primary has been deposed, and does not know it yet.
    if (briefing.memory_nodes.empty() == owns_pool_)
      return error(Code::conflict, "it has {} a pool of memory nodes", owns_pool_ ? "lost" : "been given");
    on_receiving_worker([&] { reader_.set_keepers(briefing.keepers); });
    stores_.set_nodes(briefing.keepers);
    if (briefing.placement && (!placement_ || *placement_ != *briefing.placement))
      stores_.set_placement(placement_ = briefing.placement);
    // The new primary may have used our memory nodes, which then take no older epoch (R3).
    if (!session_ || (owns_pool_ && briefing.epoch > options_.epoch)) {
      if (session_) options_.inherited = end_session();
      options_.epoch = briefing.epoch;
      session_ = std::make_unique<Session>(*this, briefing);
    } else if (briefing.memory_nodes != members_) {
      session_->pool->set_memory_nodes(briefing.memory_nodes);
    }
    if (owns_pool_) session_->pool->set_other_pool(briefing.primarys_nodes);
    members_ = std::move(briefing.memory_nodes);
    if (std::exchange(primarys_nodes_, briefing.primarys_nodes) != briefing.primarys_nodes && is_guest_)
      session_->pool->set_primarys_nodes(primarys_nodes_);
    if (for_readers_.serve_reads &&
        (!session_->readers || std::exchange(session_->are_readers_dismissed, false))) {
      session_->readers.emplace(environment_);
      session_->readers->spawn([this, &session = *session_] { serve_reads(session); }, io::StackSize::large);
    }
    if (briefing.heat) session_->warmer->take(*std::move(briefing.heat));
    measure_lag(briefing.durable);
    return {};
  }

  void dismiss_readers() {
    session_->are_readers_dismissed = session_->readers.has_value();
    if (session_->are_readers_dismissed) session_->readers->cancel();
  }

  Result<std::shared_ptr<pool::PoolState>> hand_over(log::TimelineId timeline, Lsn start) {
    if (timeline != options_.lineage.current())
      return error(Code::conflict, "the log has begun a new timeline");
    RETURN_IF_ERROR(catch_up(start));
    std::shared_ptr<pool::PoolState> state = end_session();
    RETURN_IF_ERROR(tail_.failure());
    state->digests.end_presumptions();
    // The writer has changed no page yet. If another has, this one is deposed already.
    if (last_change_ >= start) return error(Code::fenced, "another node has taken over meanwhile");
    return state;
  }

  FollowerStatus status() const {
    return {.why_cold = why_cold(),
            .applied = tail_.durable(),
            .lag_bytes = std::max(briefed_end_, tail_.durable()) - tail_.durable(),
            .replayed_bytes = tail_.durable() - tail_.start(),
            .replay_time = replay_time_,
            .wanted_heat = session_->warmer->wanted_map(),
            .memory_nodes = session_->pool->memory_nodes(),
            .pool = session_->pool->statistics()};
  }

 private:
  // A pool in one epoch, and the tasks that work on it.
  struct Session {
    Session(Parts& parts, const Briefing& briefing)
        : pool(std::make_shared<pool::BufferPool>(parts.environment_, parts.tail_, parts.pages_,
                                                  parts.options_)),
          replayer(pool->internals(), parts.tail_),
          task(parts.environment_) {
      if (briefing.opening) {
        for (const auto& span : briefing.opening->withheld) pool->state()->directory.withheld().add(span);
      }
      if (parts.owns_pool_) pool->set_other_pool(briefing.primarys_nodes);
      pool->set_memory_nodes(briefing.memory_nodes);
      warmer.emplace(pool->internals());
      task.spawn([this, &parts] { parts.keep_replaying(replayer); }, io::StackSize::large);
    }

    const std::shared_ptr<pool::BufferPool> pool;
    pool::Replayer replayer;
    std::optional<pool::Warmer> warmer;
    io::TaskGroup task;
    bool are_readers_dismissed = false;
    std::optional<io::TaskGroup> readers;
  };

  void serve_reads(Session& session) {
    const auto expect_readers = [this, &session] {
      note_that_log_is_awaited();
      if (!owns_pool_ && !std::exchange(is_guest_, true)) session.pool->set_primarys_nodes(primarys_nodes_);
    };
    const EngineOptions options{.epoch = options_.epoch,
                                .temporary_directory = for_readers_.temporary_directory,
                                .limits = for_readers_.limits,
                                .guards_first_tree = true};
    retry_until_done("serve reads", [&]() -> Status {
      ASSIGN_OR_RETURN(
          const std::unique_ptr<ReadReplica> replica,
          ReadReplica::open(environment_,
                            {session.pool, session.replayer, tail_, options_.lineage, expect_readers},
                            options));
      for_readers_.serve_reads(*replica);
      return {};
    }).ignore();
  }

  std::shared_ptr<pool::PoolState> end_session() {
    session_->readers.reset();
    session_->task.cancel_and_join();
    session_->replayer.finish();
    session_->warmer.reset();
    last_change_ = std::max(last_change_, session_->replayer.last_change());
    // A page whose redo goes unanswered only loses its copy.
    if (owns_pool_) session_->pool->flush(io::after(longest_flush)).ignore();
    std::shared_ptr<pool::PoolState> state = session_->pool->state();
    session_.reset();
    return state;
  }

  // Receiving, decrypting and checking the log take as long as applying it, so they have another worker.
  void on_receiving_worker(absl::FunctionRef<void()> function) {
    io::run_task(environment_, receiving_worker_, function);
  }

  // While it is behind, the next batch is received as the last one is parsed, and earlier ones are applied.
  void keep_replaying(pool::Replayer& replayer) {
    Lsn from = tail_.end();
    storage::LogReader::Batch batch;
    while (!io::is_cancelled()) {
      const Lsn end = from + batch.groups.size();
      const bool reads_on = batch.has_more || batch.groups.empty();
      Result<storage::LogReader::Batch> next = storage::LogReader::Batch();
      io::TaskGroup receiving(environment_);
      if (reads_on) receiving.spawn_on(receiving_worker_, [&] { next = reader_.read(end); });
      if (!batch.groups.empty()) {
        const io::Instant began = io::now();
        if (!replayer.replay(from, batch.groups).ok()) return;
        replay_time_ += io::now() - began;
      }
      receiving.join();
      if (next.status().is(Code::not_found)) return tail_.fail(next.status());
      from = end;
      batch = next.ok() ? *std::move(next) : storage::LogReader::Batch();
      if (batch.groups.empty()) let_log_gather();
    }
  }

  void let_log_gather() {
    awaited_.wait(io::after(is_awaited_ ? pause_while_awaited : pause_between_reads)).ignore();
  }

  void note_that_log_is_awaited() {
    is_awaited_ = true;
    awaited_.notify();
  }

  Status catch_up(Lsn position) {
    on_receiving_worker([this] { reader_.hurry(); });
    note_that_log_is_awaited();
    const io::Deadline deadline = io::after(longest_catch_up);
    const Lsn first = tail_.durable();
    for (Lsn before = first;;) {  // FO4.
      const Status waited = tail_.wait_durable(position, std::min(deadline, io::after(time_between_looks)));
      if (!waited.is(Code::timed_out)) return waited;
      const Lsn reached = tail_.durable();
      const io::Duration left = deadline - io::now();
      if (reached == first || left <= io::Duration::zero())
        return error(Code::timed_out, "it is {} behind the log", format_size(position - reached));
      // A cold start would leave the same copies stale, and lose the directory and the cache besides.
      const double looks_left = io::to_seconds(left) / io::to_seconds(time_between_looks);
      if (static_cast<double>(position - reached) > static_cast<double>(reached - before) * looks_left)
        session_->replayer.stop_waiting_for_memory_nodes();
      before = reached;
    }
  }

  // It lags if it takes too long to reach a position that a briefing has named.
  void measure_lag(Lsn durable) {
    briefed_end_ = durable;
    const bool has_reached_goal = tail_.durable() >= goal_;
    if (!has_reached_goal && io::now() - goal_set_at_ < longest_lag) return;
    // A keeper that sends whole batches is not what holds it up.
    if (!has_reached_goal && tail_.durable() - applied_at_goal_ < log::batch_bytes)
      on_receiving_worker([this] { reader_.try_another_keeper(); });
    is_lagging_ = !has_reached_goal;
    goal_ = durable;
    goal_set_at_ = io::now();
    applied_at_goal_ = tail_.durable();
  }

  std::string why_cold() const {
    if (const Status failure = tail_.failure(); !failure.ok()) return std::string(failure.message());
    if (is_lagging_) return "it is behind the log";
    if (!session_->warmer->knows_directory()) return "it is learning the versions of the pages";
    if (!session_->warmer->has_swept()) return "it is reading the inner nodes of the trees";
    const std::vector<memory::MemberStatus> nodes = session_->pool->memory_nodes();
    const auto is_down = [](const memory::MemberStatus& node) { return node.health == memory::Health::down; };
    if (owns_pool_ && std::ranges::all_of(nodes, is_down)) return "none of its memory nodes answers";
    const pool::PoolStatistics pool = session_->pool->statistics();
    if (pool.pages_to_refill > 0) {
      return fmt::format("{} pages have yet to reach its memory nodes, which will take about {}",
                         pool.pages_to_refill, format_seconds(pool.refill_seconds_left));
    }
    return pool.is_balanced ? "" : "it is finding out which pages its memory nodes hold";
  }

  io::Environment& environment_;
  pool::PoolOptions options_;
  const FollowerOptions for_readers_;
  const bool owns_pool_;
  log::FollowedTail tail_;
  const size_t receiving_worker_ = io::worker_index() + environment_.worker_count() - 1;
  storage::LogReader reader_;
  storage::PageClient stores_;
  PagesAsApplied pages_{stores_, tail_};
  storage::SharedPlacement placement_;
  std::vector<memory::Member> members_;
  std::vector<memory::Member> primarys_nodes_;
  bool is_guest_ = false;    // Of those.
  bool is_awaited_ = false;  // By readers, or by a takeover.
  io::Signal awaited_;

  Lsn last_change_ = no_lsn;  // By the sessions that have ended.
  io::Duration replay_time_{};
  Lsn briefed_end_{};
  Lsn goal_;
  io::Instant goal_set_at_ = io::now();
  Lsn applied_at_goal_ = tail_.start();
  bool is_lagging_ = true;

  std::unique_ptr<Session> session_;
};

Follower::Follower(io::Environment& environment, const FollowerOptions& options, const Briefing& first,
                   Lsn from)
    : environment_(environment), worker_(environment.worker_count() / 2) {
  io::run_task(environment_, worker_,
               [&] { parts_ = std::make_unique<Parts>(environment, options, first, from); });
}

Follower::~Follower() {
  io::run_task(environment_, worker_, [this] { parts_.reset(); });
}

Status Follower::heed(Briefing briefing) {
  return io::run_task(environment_, worker_, [&] { return parts_->heed(std::move(briefing)); });
}

std::shared_ptr<pool::PoolState> Follower::hand_over(log::TimelineId timeline, Lsn start) {
  return io::run_task(environment_, worker_, [&]() -> std::shared_ptr<pool::PoolState> {
    Result<std::shared_ptr<pool::PoolState>> state = parts_->hand_over(timeline, start);
    parts_.reset();
    if (state.ok()) return *std::move(state);
    spdlog::warn("this takeover starts cold: {}", state.status());
    return nullptr;
  });
}

void Follower::dismiss_readers() {
  io::run_task(environment_, worker_, [this] { parts_->dismiss_readers(); });
}

FollowerStatus Follower::status() const {
  return io::run_task(environment_, worker_, [this] { return parts_->status(); });
}

}  // namespace spillway::txn
