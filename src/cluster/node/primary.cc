#include "cluster/node/primary.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "io/real/processor_times.h"
#include "io/tasks/virtual_clock.h"
#include "log/protocol/timing.h"
#include "sql/activity/monitor.h"
#include "sql/repair/repairs.h"
#include "sql/users/accounts.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

// Longer than a commit waits to be refused, or a lone client's trouble would come and go.
constexpr io::Duration memory_of_trouble = 6s;
// Damage stays when statements stop meeting it, but nothing tells us when its table has been dropped.
constexpr io::Duration memory_of_damage = 60s;
// The clients of a small database then never meet an index that waits for its check.
constexpr io::Duration patience_with_upgrade = 8s;
// Of the last five seconds. A busy machine loses the lease for a moment, and a link that flaps again and
// again.
constexpr uint64_t worrying_rounds_without_lease = 1s / log::Timing().heartbeat;

io::ProcessorTimes read_processor_times() {
  return io::clock_is_virtual() ? io::ProcessorTimes{} : io::ProcessorTimes::read();
}

Result<std::string> to_answer(const Result<Order>& order) {
  RETURN_IF_ERROR(order.status());
  return to_text(*order);
}

}  // namespace

bool is_throttling_felt(uint64_t throttled, const Histogram::Totals& commits) {
  return throttled > 0 && (10 * throttled >= commits.count() || commits.percentile(0.99) > 10ms);
}

bool is_storage_saturated(const Histogram::Totals& miss_waits, const Histogram::Totals& storage_reads) {
  // On average, 16 transactions wait and 8 reads are under way. Storage that has room answers within 3 ms, so
  // the rest of a wait is spent in a queue.
  return miss_waits.sum >= 16s && storage_reads.sum >= 8s &&
         miss_waits.sum >= 6ms * static_cast<int64_t>(storage_reads.count());
}

Result<std::unique_ptr<Primary>> Primary::open(io::Environment& environment, const DatabaseOptions& options,
                                               const txn::Limits& limits, uint64_t temporary_file_bytes,
                                               WitnessOptions witnesses, txn::Follower* follower,
                                               io::Deadline deadline) {
  ASSIGN_OR_RETURN(std::unique_ptr<Database> database,
                   txn::DatabaseParts::open(environment, options, limits, deadline, follower));
  ASSIGN_OR_RETURN(std::unique_ptr<sql::Engine> engine,
                   sql::Engine::open(environment, *database,
                                     {.temporary_directory = options.temporary_directory,
                                      .temporary_file_bytes = temporary_file_bytes,
                                      .has_witnesses = true}));
  ASSIGN_OR_RETURN(std::unique_ptr<HeadExchange> heads,
                   HeadExchange::start(environment, *database, engine->seal(), std::move(witnesses)));
  ASSIGN_OR_RETURN(std::unique_ptr<OrderBook> orders, OrderBook::open(environment, options.cluster, *database,
                                                                      engine->seal(), options.memory_nodes));
  RETURN_IF_ERROR(engine->repairs().upgrade().open());
  auto primary = std::make_unique<Primary>(environment, options.cluster, std::move(database),
                                           std::move(engine), std::move(heads), std::move(orders));
  primary->engine().repairs().upgrade().await_first_pass(io::after(patience_with_upgrade));
  return primary;
}

Primary::Primary(io::Environment& environment, ClusterId cluster, std::unique_ptr<Database> database,
                 std::unique_ptr<sql::Engine> engine, std::unique_ptr<HeadExchange> heads,
                 std::unique_ptr<OrderBook> orders)
    : environment_(environment),
      database_(std::move(database)),
      engine_(std::move(engine)),
      heads_(std::move(heads)),
      orders_(std::move(orders)),
      settings_(environment, cluster, database_->epoch(), [this] { return database_->storage_membership(); }),
      tasks_(environment) {
  tasks_.spawn([this] { sample_commits(); });
  tasks_.spawn(
      [&upgrade = engine_->repairs().upgrade()] {
        upgrade.run();
        if (!io::is_cancelled()) upgrade.keep_notes();
      },
      io::StackSize::large);
  tasks_.spawn([this] { engine_->repairs().doubts().run(); }, io::StackSize::large);
  tasks_.spawn([this] { engine_->tend_change_feed(); }, io::StackSize::large);
}

// The work belongs to a task of ours, so that it ends before the database does. The caller's frame
// outlives that task, and does not touch the primary once it has started it.
Result<std::string> Primary::carry_out(const ControlRequest& request) {
  Result<std::string> outcome = Status(Code::cancelled, "cancelled");
  run_while_leading([&] { outcome = execute(request); });
  return outcome;
}

void Primary::run_while_leading(absl::FunctionRef<void()> job) {
  io::TaskGroup work(environment_);
  io::Wakeup finished;
  tasks_.spawn([&] {
    work.spawn([&] { job(); }, io::StackSize::large);
    work.join();
    finished.wake();
  });
  // Unbounded: it ends with the work, which is cancelled when the caller hangs up.
  if (!finished.wait(io::no_deadline).ok()) {
    work.cancel();
    // Unbounded: the work has been cancelled, and it touches no disk that it cannot leave behind.
    finished.wait_ignoring_cancellation();
  }
}

Result<std::string> Primary::execute(const ControlRequest& request) {
  if (request.kind == ControlKind::brief) return briefer_.brief(request.standby);
  if (request.kind == ControlKind::find_verifier)
    return sql::find_verifier(*database_, engine_->seal(), request.user);
  if (request.kind == ControlKind::give_order) return to_answer(orders_->give(request.order));
  if (request.kind == ControlKind::abort_order) return to_answer(orders_->abort(request.order.id));
  if (request.kind == ControlKind::show_order) return to_answer(orders_->find(request.order.id));
  if (request.kind == ControlKind::configure) return configure(request);
  if (request.kind == ControlKind::verify_rows) return engine_->repairs().check_rows();
  if (request.kind == ControlKind::trust_indexes) return engine_->repairs().upgrade().trust_indexes();
  if (request.kind == ControlKind::release_page)
    return engine_->repairs().release_page(PageId{request.page}, request.consent, request.waives_proof);
  if (request.kind == ControlKind::repair_table)
    return engine_->repairs().repair_table(request.table, request.consent);
  if (request.kind == ControlKind::verify) {
    ASSIGN_OR_RETURN(const VerifyReport found, database_->verify());
    RETURN_IF_ERROR(engine_->repairs().check_trees_exist());
    RETURN_IF_ERROR(engine_->repairs().doubts().check());
    return fmt::format("{} trees, {} pages and {} entries are sound", found.trees, found.pages,
                       found.entries);
  }
  return error(Code::invalid_argument, "this version does not know that request");
}

Result<std::string> Primary::configure(const ControlRequest& request) {
  storage::SettingsChange change{.limit_bytes = request.log_limit_bytes};
  if (request.stops_archive || !request.archive.empty()) change.archive = request.archive;
  ASSIGN_OR_RETURN(const storage::LogSettings settings, settings_.change(change));
  return fmt::format("log-limit: {}\narchive: {}",
                     settings.limit_bytes == 0 ? "not agreed yet" : format_size(settings.limit_bytes),
                     settings.archive.empty() ? "none" : settings.archive);
}

NodeStatus Primary::status() const {
  Readings readings(*database_);
  NodeStatus status{.state = NodeState::up,
                    .trouble = trouble(readings),
                    .epoch = database_->epoch(),
                    .counters = database_->statistics(),
                    .commit_p99_ms = io::to_seconds(recent_commit_p99_) * 1000,
                    .locks = engine_->monitor().findings()};

  status.backlog = backlog_.describe();
  status.memory_links = links_to(database_->memory_nodes());
  status.capacity = {readings.level("hot_set_bytes"), readings.level("remote_memory_bytes"),
                     readings.level("reads_saved_by_a_memory_node_percent"), growth_.bytes_a_day(),
                     growth_.span_s()};
  status.notes = engine_->repairs().upgrade().notes();
  status.slots = engine_->slot_outlooks();
  status.outlined_pages = readings.level("outlined_pages_total");
  status.verified_pages = readings.level("verified_pages_total");
  const log::Membership keepers = database_->storage_membership();
  for (const io::Address& node : keepers.voters) {
    const uint64_t lag_bytes = readings.level("storage_node_lag_bytes", node.to_string());
    status.log_links.push_back(
        {.address = node,
         .votes = readings.level("storage_node_voting", node.to_string()) != 0,
         .lag_bytes = lag_bytes,
         .is_overdue = readings.level("log_end_bytes") < recent_log_ends_.front() + lag_bytes,
         .id = keepers.id_at(node)});
  }
  for (const storage::StoreStatus& store : database_->page_stores()) {
    status.store_links.push_back({store.identity.address, store.shards, store.incoming_shards,
                                  store.outgoing_shards, store.lag_bytes, store.health == storage::Health::up,
                                  store.is_reached,
                                  store.lag_bytes > 0 && raw(store.applied) < recent_log_ends_.front(),
                                  store.unsound_shards, io::to_seconds(io::now() - store.heard_at)});
  }
  std::ranges::copy_if(orders_->orders(), std::back_inserter(status.orders), &Order::is_outstanding);
  return status;
}

void Primary::report(MetricsVisitor& visitor) const {
  database_->report(visitor);
  engine_->monitor().report(visitor);
  visitor.gauge("commit_backlog_seconds", "How far waiting commits are behind their usual rate",
                backlog_.backlog_s());
  std::optional<int64_t> least_s;
  uint64_t largest_backlog_bytes = 0;
  int lost_slots = 0;
  for (const sql::SlotOutlook& slot : engine_->slot_outlooks()) {
    if (slot.seconds_left >= 0) least_s = std::min(least_s.value_or(slot.seconds_left), slot.seconds_left);
    largest_backlog_bytes = std::max(largest_backlog_bytes, slot.backlog_bytes);
    lost_slots += slot.is_lost ? 1 : 0;
  }
  visitor.gauge("slot_backlog_bytes", "The most stored changes that any replication slot has yet to confirm",
                static_cast<double>(largest_backlog_bytes));
  visitor.gauge("lost_slots", "Replication slots that are lost and have not been dropped", lost_slots);
  visitor.gauge("slot_seconds_left",
                "How long the first replication slot would last without its consumer, or -1",
                static_cast<double>(least_s.value_or(-1)));
}

std::string Primary::trouble(Readings& readings) const {
  const std::string obstacle = txn::DatabaseParts::engine_of(*database_).tail().why_it_lacks_majority();
  if (!obstacle.empty()) return "cannot commit: " + obstacle;
  if (io::now() < refusing_until_ || readings.level("log_full") != 0)
    return "refuses commits: the log is full";
  if (io::now() < damaged_until_)
    return "fails statements: a page does not fit its parent; run `spillway verify`";
  if (!heads_->trouble().empty()) return heads_->trouble();
  if (const std::string& upgrade = engine_->repairs().upgrade().trouble(); !upgrade.empty()) return upgrade;
  if (!database_->knows_page_stores()) return "is finding out which storage nodes hold the pages";
  if (readings.level("rounds_without_lease_total") >=
      recent_rounds_without_lease_.front() + worrying_rounds_without_lease)
    return "has kept statements waiting: the keepers' answers came too late; look at its link to them";
  // Stores that have much log to apply slow commits too, however much room the log has.
  if (io::now() < throttling_until_) return "slows commits: storage is not keeping up with the log";
  if (2 * recent_saturation_.count() > recent_saturation_.size())
    return "keeps transactions waiting: misses saturate storage; compare the hot set with remote memory";
  if (std::string doubts = engine_->repairs().doubts().trouble(); !doubts.empty()) return doubts;
  return settings_.trouble();
}

void Primary::sample_commits() {
  Readings earlier(*database_);
  io::Instant sampled_at = io::now();
  io::ProcessorTimes earlier_times = read_processor_times();
  while (io::sleep_for(1s).ok()) {
    Readings latest(*database_);
    const auto lately = [&](const std::string& name) {
      return latest.durations(name).since(earlier.durations(name));
    };
    const Histogram::Totals recent = lately("commit_seconds");
    recent_commit_p99_ = recent.count() == 0 ? io::Duration{} : recent.percentile(0.99);
    const auto has_risen = [&](const std::string& counter) {
      return latest.level(counter) > earlier.level(counter);
    };
    if (has_risen("commits_refused_total")) refusing_until_ = io::after(memory_of_trouble);
    if (has_risen("node_misfits_total")) damaged_until_ = io::after(memory_of_damage);
    const uint64_t throttled =
        latest.level("commits_throttled_total") - earlier.level("commits_throttled_total");
    if (is_throttling_felt(throttled, recent)) throttling_until_ = io::after(memory_of_trouble);
    recent_saturation_ <<= 1;
    recent_saturation_[0] = is_storage_saturated(lately("miss_wait_seconds"), lately("storage_read_seconds"));
    const io::Instant now = io::now();
    const io::ProcessorTimes times = read_processor_times();
    backlog_.note(
        {.seconds = io::to_seconds(now - std::exchange(sampled_at, now)),
         .commits = static_cast<double>(latest.level("commits_total") - earlier.level("commits_total")),
         .stolen_share = times.stolen_share_since(std::exchange(earlier_times, times)),
         .log_wait_s = io::to_seconds(recent.sum),
         .page_wait_s = io::to_seconds(lately("miss_wait_seconds").sum),
         .lock_wait_s = io::to_seconds(lately("lock_wait_seconds").sum)});
    growth_.note(now, latest.level("data_bytes"));
    std::shift_left(recent_log_ends_.begin(), recent_log_ends_.end(), 1);
    recent_log_ends_.back() = latest.level("log_end_bytes");
    std::shift_left(recent_rounds_without_lease_.begin(), recent_rounds_without_lease_.end(), 1);
    recent_rounds_without_lease_.back() = latest.level("rounds_without_lease_total");
    earlier = std::move(latest);
  }
}

}  // namespace spillway::cluster
