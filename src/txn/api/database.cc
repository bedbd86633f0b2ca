#include "spillway/database.h"

#include "io/tasks/run_task.h"
#include "log/protocol/messages.h"
#include "pool/local/pool_state.h"
#include "pool/standby/internals.h"
#include "txn/api/briefing.h"
#include "txn/api/database_parts.h"
#include "txn/engine/gate.h"

namespace spillway {

Result<std::unique_ptr<Database>> txn::DatabaseParts::assemble(io::Environment& environment,
                                                               std::unique_ptr<Backend> backend,
                                                               const DatabaseOptions& options,
                                                               const Limits& limits, io::Deadline deadline,
                                                               std::shared_ptr<pool::PoolState> inherited,
                                                               std::shared_ptr<memory::Segment> carried) {
  auto parts = std::make_unique<DatabaseParts>();
  const Epoch epoch = backend->epoch();
  log::Tail& tail = backend->tail();
  parts->backend = std::move(backend);
  const pool::PoolOptions pool_options{.cluster = options.cluster,
                                       .epoch = epoch,
                                       .lineage = parts->backend->lineage(),
                                       .cache_bytes = options.local_cache_bytes,
                                       .inherited = std::move(inherited),
                                       .carried = std::move(carried),
                                       .directory = limits.directory};
  parts->pool = std::make_unique<pool::BufferPool>(environment, tail, parts->backend->pages(), pool_options);
  parts->pool->hold_refill(options.guards_first_tree);
  parts->pool->set_memory_nodes(options.memory_nodes);
  const EngineOptions engine_options{.epoch = epoch,
                                     .temporary_directory = options.temporary_directory,
                                     .limits = limits,
                                     .guards_first_tree = options.guards_first_tree};
  ASSIGN_OR_RETURN(parts->engine, Engine::open(environment, tail, *parts->pool, engine_options, deadline));
  parts->pool->hold_refill(false);
  return database_of(std::move(parts));
}

txn::Briefing txn::DatabaseParts::brief(Database& database, io::Environment& environment, bool with_opening,
                                        std::optional<uint64_t> heat_from) {
  Backend& backend = *database.parts_->backend;
  pool::BufferPool& pool = *database.parts_->pool;
  log::Lineage lineage = backend.lineage();
  Briefing briefing{.epoch = backend.epoch(),
                    .timeline = lineage.current(),
                    .durable = backend.tail().durable(),
                    .keepers = backend.membership().voting_members(),
                    .placement = backend.placement()};
  for (const memory::MemberStatus& node : pool.memory_nodes()) {
    if (node.health != memory::Health::down && !node.member.draining)
      briefing.primarys_nodes.push_back(node.member);
  }
  // After the position, so that every page which holds secrets by then is named.
  if (with_opening) briefing.opening = {std::move(lineage), pool.state()->directory.withheld().spans()};
  if (heat_from) {
    briefing.heat = io::run_task(environment, environment.worker_count() - 1,
                                 [&] { return pool::map_heat(pool.internals(), *heat_from); });
  }
  return briefing;
}

void txn::DatabaseParts::set_other_pool(Database& database, const std::vector<memory::Member>& nodes) {
  database.parts_->pool->set_other_pool(nodes);
}

log::Lineage txn::DatabaseParts::lineage_of(const Database& database) {
  return database.parts_->backend->lineage();
}

Lsn txn::DatabaseParts::durable_end_of(const Database& database) {
  return database.parts_->backend->tail().durable();
}

Database::Database(std::unique_ptr<txn::DatabaseParts> parts) : parts_(std::move(parts)) {}
Database::~Database() = default;

Epoch Database::epoch() const { return parts_->backend->epoch(); }
bool Database::holds_lease() const { return io::now() < parts_->backend->tail().lease_expiry(); }

Status Database::wait_until_deposed(io::Deadline deadline) {
  return parts_->backend->wait_until_deposed(deadline);
}

void Database::resign() { parts_->backend->resign(); }

void Database::set_memory_nodes(const std::vector<memory::Member>& nodes) {
  parts_->pool->set_memory_nodes(nodes);
}
std::vector<memory::MemberStatus> Database::memory_nodes() const { return parts_->pool->memory_nodes(); }
log::Membership Database::storage_membership() const { return parts_->backend->membership(); }

std::vector<storage::StoreStatus> Database::page_stores() const { return parts_->backend->page_stores(); }

Status Database::drain_page_store(const io::Address& store, io::Deadline deadline) {
  return parts_->backend->drain_page_store(store, deadline);
}

Status Database::replace_storage_node(const io::Address& leaving, const io::Address& joining,
                                      io::Deadline deadline) {
  return parts_->backend->replace_node(leaving, joining, deadline);
}

std::optional<storage::ReplacementStatus> Database::storage_replacement() const {
  return parts_->backend->replacement();
}
void Database::cancel_storage_replacement(const io::Address& joining) {
  parts_->backend->cancel_replacement(joining);
}
bool Database::knows_page_stores() const { return parts_->backend->knows_page_stores(); }
void Database::bar_page_stores(std::vector<storage::RemovedStore> stores) {
  parts_->backend->bar_stores(std::move(stores));
}
std::optional<NodeId> Database::page_store_id(const io::Address& store, io::Deadline deadline) const {
  return parts_->backend->store_id_at(store, deadline);
}

void Database::cancel_page_store_drain(const io::Address& store) { parts_->backend->cancel_drain(store); }

Result<VerifyReport> Database::verify() {
  // Unbounded: it takes as long as the database is large, and fails if a page cannot be had.
  Result<btree::TreeSummary> found = parts_->engine->forest().verify(io::no_deadline);
  if (found.ok()) {
    // Unbounded: it fails if a page cannot be had.
    if (Status listed = txn::verify_entries(parts_->engine->forest(), io::no_deadline); !listed.ok())
      found = listed;
  }
  // A primary that was frozen and deposed during the walk finds pages that its successor has changed. So only
  // one that still leads may call anything damaged (R6).
  const Status leads = txn::Gate(*parts_->engine, Confirmation::automatic).confirm();
  const bool is_deposed = !parts_->backend->tail().failure().ok();  // Or it has resigned.
  if (!leads.ok() && (is_deposed || !found.ok()))
    return leads.with_context("the check of the trees was broken off, so run it again");
  ASSIGN_OR_RETURN(const btree::TreeSummary summary, found);
  return VerifyReport{.trees = parts_->engine->catalog().size(),
                      .pages = summary.leaves + summary.inner_nodes,
                      .entries = summary.entries};
}

std::vector<AbandonedWait> Database::take_abandoned_waits() {
  return parts_->engine->locks().take_abandoned_waits();
}

Statistics Database::statistics() const {
  const pool::PoolStatistics pool = parts_->pool->statistics();
  btree::Forest& forest = parts_->engine->forest();
  const uint64_t pages =
      parts_->engine->is_standby() ? forest.read_allocated_pages() : forest.allocated_pages();
  const Lsn checkpoint = parts_->backend->checkpoint();
  const uint64_t lag_bytes = std::max(parts_->backend->tail().end(), checkpoint) - checkpoint;
  return {.data_bytes = pages * page::page_bytes,
          .local_cache_bytes = pool.local_cache_bytes,
          .commits = parts_->engine->counters().commits.value(),
          .local_hits = pool.local_hits,
          .remote_reads = pool.remote_reads,
          .storage_reads = pool.storage_reads,
          .evictions = pool.evictions,
          .remote_copies_rejected = pool.remote_copies_rejected,
          .checkpoint_lag_bytes = lag_bytes,
          .log_bytes = parts_->backend->kept_log_bytes(),
          .pages_to_refill = pool.pages_to_refill,
          .refill_seconds_left = pool.refill_seconds_left,
          .is_balanced = pool.is_balanced};
}

void Database::report(MetricsVisitor& visitor) const {
  visitor.gauge("data_bytes", "The pages that are in use", static_cast<double>(statistics().data_bytes));
  parts_->backend->report(visitor);
  parts_->pool->report(visitor);
  parts_->engine->report(visitor);
}

}  // namespace spillway
