#include "txn/testing/test_database.h"

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "txn/api/database_parts.h"

namespace spillway::txn {
namespace {

class InProcessBackend final : public Backend {
 public:
  InProcessBackend(log::InProcessStorage& storage, TestDatabase::Fleet& fleet, Epoch epoch)
      : storage_(storage), fleet_(fleet), epoch_(epoch) {}

  Epoch epoch() const override { return epoch_; }
  log::Lineage lineage() const override { return {}; }
  log::Tail& tail() override { return storage_.tail(); }
  page::PageSource& pages() override { return storage_; }
  Lsn checkpoint() const override { return storage_.tail().durable(); }
  uint64_t kept_log_bytes() const override { return 0; }

  Status wait_until_deposed(io::Deadline deadline) override {
    Status status = tail().wait_durable(max_lsn, deadline);
    return status.is(Code::fenced) ? Status() : status;
  }

  void resign() override { tail().fail(error(Code::unavailable, "the log writer has stopped")); }

  log::Membership membership() const override { return {}; }
  Status replace_node(const io::Address& leaving, const io::Address&, io::Deadline) override {
    return error(Code::not_found, "{} is not a storage node", leaving.to_string());
  }
  std::optional<storage::ReplacementStatus> replacement() const override { return std::nullopt; }
  void cancel_replacement(const io::Address&) override {}
  storage::SharedPlacement placement() const override { return nullptr; }
  bool knows_page_stores() const override { return true; }
  void bar_stores(std::vector<storage::RemovedStore> stores) override { fleet_.barred = std::move(stores); }
  std::optional<NodeId> store_id_at(const io::Address&, io::Deadline) const override { return std::nullopt; }
  void cancel_drain(const io::Address&) override {}
  std::vector<storage::StoreStatus> page_stores() const override { return fleet_.stores; }
  Status drain_page_store(const io::Address& store, io::Deadline) override {
    return error(Code::not_found, "{} is not a storage node", store.to_string());
  }

  void report(MetricsVisitor& visitor) const override {
    storage_.tail().report(visitor);
    visitor.gauge("log_end_bytes", "As a writer reports it", static_cast<double>(raw(storage_.tail().end())));
  }

 private:
  log::InProcessStorage& storage_;
  TestDatabase::Fleet& fleet_;
  const Epoch epoch_;
};

}  // namespace

TestDatabase::TestDatabase(io::Environment& environment, TestOptions options)
    : environment_(environment), options_(std::move(options)), storage_(environment, options_.tail_bytes) {
  if (!options_.memory_nodes.empty()) storage_.serve_transfers({"127.0.0.1", 0}, test_cluster);
  CHECK_OK(open());
}

Status TestDatabase::open() {
  epoch_ = next(epoch_);
  DatabaseOptions options{.cluster = test_cluster,
                          .memory_nodes = options_.memory_nodes,
                          .local_cache_bytes = options_.frames * page::page_bytes,
                          .guards_first_tree = false};  // Tests keep their rows there.
  options.temporary_directory = options_.temporary_directory;
  CHECK_OK(environment_.disk().create_directories(options.temporary_directory));
  ASSIGN_OR_RETURN(database_, DatabaseParts::assemble(
                                  environment_, std::make_unique<InProcessBackend>(storage_, fleet_, epoch_),
                                  options, options_.limits, io::no_deadline));
  return {};
}

void TestDatabase::crash() {
  storage_.pause();
  storage_.tail().fail(error(Code::fenced, "the primary has crashed"));
}

Status TestDatabase::try_to_recover() {
  crash();
  database_.reset();
  storage_.restart();
  return open();
}

void TestDatabase::restore() {
  epoch_ = Epoch{0};
  recover();
}

double TestDatabase::metric(std::string_view name) const { return metric_of(*database_, name); }

}  // namespace spillway::txn
