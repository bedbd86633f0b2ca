// Opens a Database on real storage nodes.
#include <bit>

#include "log/writer/writer.h"
#include "storage/fleet/balancer.h"
#include "txn/api/database_parts.h"
#include "txn/api/follower.h"

namespace spillway {
namespace {

constexpr uint64_t min_tail_bytes = 1 * MiB;

class StorageNodes final : public txn::Backend {
 public:
  StorageNodes(io::Environment& environment, const DatabaseOptions& options,
               std::unique_ptr<log::Writer> writer)
      : writer_(std::move(writer)),
        pages_(environment, options.cluster, writer_->nodes(), writer_->lineage()),
        balancer_(
            environment,
            {.cluster = options.cluster, .bars_all_stores_at_first = options.bars_all_page_stores_at_first},
            *writer_, pages_) {}

  Epoch epoch() const override { return writer_->epoch(); }
  log::Lineage lineage() const override { return writer_->lineage(); }
  log::Tail& tail() override { return writer_->tail(); }
  page::PageSource& pages() override { return pages_; }
  Lsn checkpoint() const override { return writer_->checkpoint(); }
  uint64_t kept_log_bytes() const override { return writer_->kept_bytes(); }

  Status wait_until_deposed(io::Deadline deadline) override {
    Status reason = writer_->wait_until_fenced(deadline);
    return reason.is(Code::timed_out) || reason.is(Code::cancelled) ? reason : Status();
  }

  void resign() override { writer_->resign(); }

  log::Membership membership() const override { return writer_->membership(); }
  Status replace_node(const io::Address& leaving, const io::Address& joining,
                      io::Deadline deadline) override {
    return balancer_.replace_keeper(leaving, joining, deadline);
  }
  std::optional<storage::ReplacementStatus> replacement() const override { return balancer_.replacement(); }
  void cancel_replacement(const io::Address& joining) override { balancer_.cancel_replacement(joining); }
  storage::SharedPlacement placement() const override { return balancer_.placement(); }
  bool knows_page_stores() const override { return balancer_.knows_stores(); }
  void bar_stores(std::vector<storage::RemovedStore> stores) override {
    balancer_.bar_stores(std::move(stores));
  }
  std::optional<NodeId> store_id_at(const io::Address& store, io::Deadline deadline) const override {
    return balancer_.store_id_at(store, deadline);
  }
  void cancel_drain(const io::Address& store) override { balancer_.cancel_drain(store); }
  std::vector<storage::StoreStatus> page_stores() const override { return balancer_.stores(); }
  Status drain_page_store(const io::Address& store, io::Deadline deadline) override {
    return balancer_.drain(store, deadline);
  }

  void report(MetricsVisitor& visitor) const override {
    writer_->report(visitor);
    pages_.report(visitor);
    balancer_.report(visitor);
  }

 private:
  const std::unique_ptr<log::Writer> writer_;
  storage::PageClient pages_;
  storage::Balancer balancer_;
};

Status check(const DatabaseOptions& options) {
  if (options.storage_nodes.empty()) return error(Code::invalid_argument, "a database needs storage nodes");
  if (options.local_cache_bytes < pool::PoolOptions::min_cache_bytes) {
    return error(Code::invalid_argument, "the local cache must be at least {}",
                 format_size(pool::PoolOptions::min_cache_bytes));
  }
  if (options.log_tail_bytes < min_tail_bytes || !std::has_single_bit(options.log_tail_bytes)) {
    return error(Code::invalid_argument, "the log tail must be a power of two, and at least {}",
                 format_size(min_tail_bytes));
  }
  return {};
}

Result<std::unique_ptr<txn::Backend>> take_over(io::Environment& environment, const DatabaseOptions& options,
                                                io::Deadline deadline) {
  RETURN_IF_ERROR(check(options));
  const log::WriterOptions writer_options{.cluster = options.cluster,
                                          .nodes = options.storage_nodes,
                                          .tail_bytes = options.log_tail_bytes,
                                          .known_keepers = options.known_keepers};
  ASSIGN_OR_RETURN(std::unique_ptr<log::Writer> writer,
                   log::Writer::take_over(environment, writer_options, deadline));
  return std::make_unique<StorageNodes>(environment, options, std::move(writer));
}

}  // namespace

Result<txn::Release> txn::DatabaseParts::release_page(io::Environment& environment,
                                                      const DatabaseOptions& options, PageId id,
                                                      bool is_proof_waived, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Backend> backend, take_over(environment, options, deadline));
  pool::BufferPool pool(environment, backend->tail(), backend->pages(),
                        {.cluster = options.cluster, .cache_bytes = options.local_cache_bytes});
  return release_without_engine(environment, backend->tail(), pool, id, is_proof_waived);
}

Result<std::unique_ptr<Database>> txn::DatabaseParts::open(io::Environment& environment,
                                                           const DatabaseOptions& options,
                                                           const Limits& limits, io::Deadline deadline,
                                                           Follower* follower,
                                                           std::shared_ptr<memory::Segment> carried) {
  ASSIGN_OR_RETURN(std::unique_ptr<Backend> backend, take_over(environment, options, deadline));
  std::shared_ptr<pool::PoolState> inherited;
  if (follower != nullptr)
    inherited = follower->hand_over(backend->lineage().current(), backend->tail().start());
  return assemble(environment, std::move(backend), options, limits, deadline, std::move(inherited),
                  std::move(carried));
}

Result<std::unique_ptr<Database>> Database::open(io::Environment& environment, const DatabaseOptions& options,
                                                 io::Deadline deadline) {
  return txn::DatabaseParts::open(environment, options, txn::Limits{}, deadline);
}

}  // namespace spillway
