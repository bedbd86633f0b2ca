#include "cluster/node/primary.h"

#include <algorithm>

#include "base/readings.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

// Longer than a commit waits to be refused, or a lone client's trouble would come and go.
constexpr io::Duration memory_of_trouble = 6s;
constexpr io::Duration admission_time_limit = 10s;

// A new keeper becomes a page store a moment later. Until then, the one that it replaces may be
// one of the last three, which cannot be drained. If it takes too long, the drain says so.
Status wait_until_counted(const Database& database, const io::Address& keeper) {
  const io::Deadline deadline = io::after(admission_time_limit);
  const auto is_keeper = [&](const storage::StoreStatus& store) { return store.identity.address == keeper; };
  while (std::ranges::none_of(database.page_stores(), is_keeper) && io::now() < deadline) {
    RETURN_IF_ERROR(io::sleep_for(50ms));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Primary>> Primary::open(io::Environment& environment, const DatabaseOptions& options,
                                               const txn::Limits& limits, io::Deadline deadline) {
  ASSIGN_OR_RETURN(std::unique_ptr<Database> database,
                   txn::DatabaseParts::open(environment, options, limits, deadline));
  ASSIGN_OR_RETURN(
      std::unique_ptr<sql::Engine> engine,
      sql::Engine::open(environment, *database, {.temporary_directory = options.temporary_directory}));
  return std::make_unique<Primary>(environment, std::move(database), std::move(engine), options.memory_nodes);
}

Primary::Primary(io::Environment& environment, std::unique_ptr<Database> database,
                 std::unique_ptr<sql::Engine> engine, std::vector<memory::Member> memory_nodes)
    : environment_(environment),
      database_(std::move(database)),
      engine_(std::move(engine)),
      memory_nodes_(std::move(memory_nodes)),
      tasks_(environment) {
  tasks_.spawn([this] { sample_commits(); });
}

void Primary::use_memory_nodes(const std::vector<memory::Member>& members) {
  if (std::exchange(memory_nodes_, members) != members) database_->set_memory_nodes(members);
}

// The work belongs to a task of ours, so that it ends before the database does. The caller's frame
// outlives that task, and does not touch the primary once it has started it.
Result<std::string> Primary::carry_out(const Order& order) {
  Result<std::string> outcome = Status(Code::cancelled, "cancelled");
  io::TaskGroup work(environment_);
  io::Wakeup finished;
  tasks_.spawn([&] {
    work.spawn([&] { outcome = execute(order); }, io::StackSize::large);
    work.join();
    finished.wake();
  });
  if (!finished.wait(io::no_deadline).ok()) {
    work.cancel();
    finished.wait_ignoring_cancellation();
  }
  return outcome;
}

Result<std::string> Primary::execute(const Order& order) {
  if (order.kind == OrderKind::replace_storage) {
    RETURN_IF_ERROR(database_->replace_storage_node(order.leaving, order.joining, io::no_deadline));
    // Where pages are spread, the newcomer has only taken over the log so far.
    if (!database_->page_stores().empty()) {
      RETURN_IF_ERROR(wait_until_counted(*database_, order.joining));
      RETURN_IF_ERROR(database_->drain_page_store(order.leaving, io::no_deadline));
    }
    return fmt::format("{} has replaced {}", order.joining, order.leaving);
  }
  if (order.kind == OrderKind::drain_storage) {
    RETURN_IF_ERROR(database_->drain_page_store(order.leaving, io::no_deadline));
    return fmt::format("{} holds no pages", order.leaving);
  }
  if (order.kind == OrderKind::verify) {
    ASSIGN_OR_RETURN(const VerifyReport found, database_->verify());
    return fmt::format("{} trees, {} pages and {} entries are sound", found.trees, found.pages,
                       found.entries);
  }
  return error(Code::invalid_argument, "this version does not know that order");
}

NodeStatus Primary::status() const {
  NodeStatus status{.state = NodeState::up,
                    .trouble = trouble(),
                    .epoch = database_->epoch(),
                    .counters = database_->statistics(),
                    .commit_p99_ms = io::to_seconds(recent_commit_p99_) * 1000};

  for (const memory::MemberStatus& node : database_->memory_nodes()) {
    status.memory_links.push_back({.name = node.member.name,
                                   .answers = node.health != memory::Health::down,
                                   .draining = node.member.draining});
  }
  Readings readings(*database_);
  status.verified_pages = readings.level("verified_pages_total");
  for (const io::Address& node : database_->storage_nodes()) {
    status.log_links.push_back({node, readings.level("storage_node_voting", node.to_string()) != 0});
  }
  for (const storage::StoreStatus& store : database_->page_stores()) {
    status.store_links.push_back(
        {store.identity.address, store.shards, store.incoming_shards, store.outgoing_shards});
  }
  return status;
}

std::string Primary::trouble() const {
  if (io::now() < refusing_until_) return "refuses commits: the log is full";
  return io::now() < throttling_until_ ? "slows commits: the log is nearly full" : "";
}

void Primary::sample_commits() {
  Readings earlier(*database_);
  while (io::sleep_for(1s).ok()) {
    Readings latest(*database_);
    const Histogram::Totals recent =
        latest.durations("commit_seconds").since(earlier.durations("commit_seconds"));
    recent_commit_p99_ = recent.count() == 0 ? io::Duration{} : recent.percentile(0.99);
    const auto has_risen = [&](const std::string& counter) {
      return latest.level(counter) > earlier.level(counter);
    };
    if (has_risen("commits_refused_total")) refusing_until_ = io::after(memory_of_trouble);
    if (has_risen("commits_throttled_total")) throttling_until_ = io::after(memory_of_trouble);
    earlier = std::move(latest);
  }
}

}  // namespace spillway::cluster
