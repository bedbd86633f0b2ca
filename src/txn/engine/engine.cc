#include "txn/engine/engine.h"

namespace spillway::txn {
namespace {

// The table of row locks has a bucket for each row of one full write set.
constexpr size_t least_bytes_of_a_write = 96;

}  // namespace

Engine::Engine(io::Environment& environment, log::Tail& tail, pool::BufferPool& pool,
               const EngineOptions& options)
    : limits_(options.limits),
      tail_(tail),
      pool_(pool),
      memory_(limits_.all_write_sets_bytes),
      batch_limiter_(environment.worker_count()),
      locks_(limits_.write_set_bytes / least_bytes_of_a_write, environment.random(), tail),
      snapshots_(tail),
      cache_space_(environment.disk(), options.temporary_directory),
      history_(environment, tail, snapshots_, options.temporary_directory, limits_.history_bytes),
      hot_leaf_copier_(environment, tail, pool, snapshots_, cache_space_, history_.leaf_images()) {}

Result<std::unique_ptr<Engine>> Engine::open(io::Environment& environment, log::Tail& tail,
                                             pool::BufferPool& pool, const EngineOptions& options,
                                             io::Deadline deadline) {
  std::unique_ptr<Engine> engine(new Engine(environment, tail, pool, options));
  RETURN_IF_ERROR(engine->open_parts(environment, options, deadline));
  ASSIGN_OR_RETURN(Catalog::Recovered recovered, engine->catalog_->recover(deadline));
  // A new database's first pages must precede every snapshot.
  RETURN_IF_ERROR(tail.wait_durable(tail.end(), deadline));

  engine->store_->start_reclaiming(std::move(recovered.roots_in_use));
  for (Overlay& overlay : recovered.overlays) engine->folder_->start(std::move(overlay));
  return engine;
}

Result<std::unique_ptr<Engine>> Engine::open_to_read(io::Environment& environment, log::Tail& tail,
                                                     pool::BufferPool& pool, const EngineOptions& options,
                                                     io::Deadline deadline) {
  std::unique_ptr<Engine> engine(new Engine(environment, tail, pool, options));
  engine->is_standby_ = true;
  RETURN_IF_ERROR(engine->open_parts(environment, options, deadline));
  return engine;
}

Status Engine::open_parts(io::Environment& environment, const EngineOptions& options, io::Deadline deadline) {
  ASSIGN_OR_RETURN(forest_, btree::Forest::open(environment, pool_, tail_, history_, deadline));
  catalog_ = std::make_unique<Catalog>(*forest_, options.epoch, options.guards_first_tree);
  doubts_ = std::make_unique<Doubts>(*forest_);
  store_ = std::make_unique<TreeStore>(environment, *forest_, tail_, history_, snapshots_);
  folder_ = std::make_unique<OverlayFolder>(environment, *store_);
  return {};
}

void Engine::publish(Lsn position) { raise_to(published_, position); }

void Engine::publish(Lsn position, Tree& tree) {
  tree.publish(position);
  raise_to(last_tree_change_, position);
}

// Every reader loads the floor, so it is not written in vain. A standby has no commits of its own.
void Engine::raise_snapshot_floor(Lsn position) {
  if (position > tail_.durable() && !is_standby_) raise_to(snapshot_floor_, position);
}

void Engine::report(MetricsVisitor& visitor) const {
  visitor.counter("commits_total", "Transactions that wrote and committed", counters_.commits.value());
  visitor.counter("commit_batches_total", "Batches in which workers have taken short commits to the log",
                  counters_.commit_batches.value());
  visitor.counter("batched_commits_total", "Commits that shared a batch with others",
                  counters_.batched_commits.value());
  visitor.histogram("commit_seconds", "From the call to commit until it was confirmed",
                    counters_.commit_time);
  visitor.counter("conflicts_total", "Calls refused because of a concurrent change",
                  counters_.conflicts.value());
  visitor.counter("write_set_spills_total", "Times that private writes left memory",
                  counters_.spills.value());
  visitor.counter("spilled_lock_waits_total", "Times that a row was found locked in another's spilled writes",
                  counters_.spilled_lock_waits.value());
  visitor.gauge("transaction_memory_bytes", "Memory that large transactions use for reads and writes",
                static_cast<double>(memory_.used_bytes()));
  visitor.gauge("memory_budget_used_bytes", "Memory that clients, statements and transactions have drawn",
                static_cast<double>(MemoryAccount::bytes_of_process()));
  visitor.gauge("trees_to_free", "Discarded trees whose pages are not free yet",
                static_cast<double>(store_->discarded_count()));
  locks_.report(visitor);
  history_.report(visitor);
  folder_->report(visitor);
  forest_->report(visitor);
}

}  // namespace spillway::txn
