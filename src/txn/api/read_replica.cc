#include "txn/api/read_replica.h"

#include <utility>
#include <vector>

#include "txn/api/backend.h"
#include "txn/api/database_parts.h"
#include "txn/engine/catalog_mirror.h"
#include "txn/session.h"

namespace spillway::txn {
namespace {

constexpr io::Duration time_to_open_a_replica = std::chrono::seconds(10);

// A standby has the log and the pages, and no say in who keeps them.
class FollowedLog final : public Backend {
 public:
  FollowedLog(const ReadReplica::Source& source, Epoch epoch) : source_(source), epoch_(epoch) {}

  Epoch epoch() const override { return epoch_; }
  log::Lineage lineage() const override { return source_.lineage; }
  log::Tail& tail() override { return source_.tail; }
  page::PageSource& pages() override { return source_.pool->storage(); }
  Lsn checkpoint() const override { return source_.tail.end(); }
  uint64_t kept_log_bytes() const override { return 0; }
  Status wait_until_deposed(io::Deadline) override { return {}; }
  void resign() override {}
  log::Membership membership() const override { return {}; }
  Status replace_node(const io::Address&, const io::Address&, io::Deadline) override { return refusal(); }
  std::optional<storage::ReplacementStatus> replacement() const override { return std::nullopt; }
  void cancel_replacement(const io::Address&) override {}
  storage::SharedPlacement placement() const override { return nullptr; }
  bool knows_page_stores() const override { return false; }
  std::vector<storage::StoreStatus> page_stores() const override { return {}; }
  Status drain_page_store(const io::Address&, io::Deadline) override { return refusal(); }
  void bar_stores(std::vector<storage::RemovedStore>) override {}
  std::optional<NodeId> store_id_at(const io::Address&, io::Deadline) const override { return std::nullopt; }
  void cancel_drain(const io::Address&) override {}
  void report(MetricsVisitor&) const override {}

 private:
  static Status refusal() { return {Code::read_only, "only the primary changes the storage nodes"}; }

  const ReadReplica::Source& source_;
  const Epoch epoch_;
};

}  // namespace

ReadReplica::ReadReplica(Source source) : source_(std::move(source)) {}

ReadReplica::~ReadReplica() = default;

Result<std::unique_ptr<ReadReplica>> ReadReplica::open(io::Environment& environment, Source source,
                                                       const EngineOptions& options) {
  const io::Deadline deadline = io::after(time_to_open_a_replica);
  std::unique_ptr<ReadReplica> replica(new ReadReplica(std::move(source)));
  auto parts = std::make_unique<DatabaseParts>();
  parts->backend = std::make_unique<FollowedLog>(replica->source_, options.epoch);
  parts->pool = replica->source_.pool;
  ASSIGN_OR_RETURN(parts->engine,
                   Engine::open_to_read(environment, replica->source_.tail, *parts->pool, options, deadline));
  replica->mirror_ = std::make_unique<CatalogMirror>(*parts->engine, replica->source_.replayer);
  replica->database_ = DatabaseParts::database_of(std::move(parts));
  RETURN_IF_ERROR(replica->mirror_->start(deadline));
  return replica;
}

Lsn ReadReplica::applied() const { return source_.tail.durable(); }

Lsn ReadReplica::horizon() { return DatabaseParts::engine_of(*database_).snapshots().horizon(); }

Status ReadReplica::catch_up(Lsn from, Bytes groups, Lsn until, io::Deadline deadline) {
  if (!groups.empty()) RETURN_IF_ERROR(source_.replayer.replay(from, groups));
  return source_.tail.wait_durable(until, deadline);
}

Lsn ReadReplica::last_change_of_first_tree() const { return mirror_->last_change_of_first_tree(); }

Lsn ReadReplica::last_change_of_first_tree(char initial) const {
  return mirror_->last_change_of_first_tree(initial);
}

Lsn ReadReplica::fix_position(Transaction& transaction, std::optional<Lsn> position) {
  return transaction.session_->reader().fix_position(position);
}

std::optional<Lsn> ReadReplica::snapshot_of(const Transaction& transaction) {
  return transaction.session_->reader().transaction_snapshot_if_taken();
}

}  // namespace spillway::txn
