#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "log/tail.h"
#include "memory/node.h"
#include "page/page_source.h"
#include "pool/buffer_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration round_trip = 100ms;

// A database of which all has been freed but the second and the last page of each region.
class SparseVersions : public page::PageSource {
 public:
  explicit SparseVersions(uint64_t regions) : end_{regions * Directory::pages_per_region} {}

  Status read(PageId, Lsn, page::Page&, page::ReadPriority, io::Deadline) override {
    return error(Code::unavailable, "there are only versions");
  }
  Status read_versions(PageId first, Lsn, std::span<Lsn> out, io::Deadline) override {
    for (size_t i = 0; i < out.size(); ++i) {
      const uint64_t place = raw(first + i) % Directory::pages_per_region;
      const bool is_in_use = first + i < end_ && (place == 1 || place == Directory::pages_per_region - 1);
      out[i] = is_in_use ? Lsn{8} : no_lsn;
    }
    return io::sleep_for(round_trip);
  }
  Location locate(PageId) override { return {.end = end_}; }

 private:
  const PageId end_;
};

TEST(Inventory, ANewPrimaryFindsEveryRegionWithoutWaitingForEachInTurn) {
  constexpr uint64_t regions = 90;
  constexpr ClusterId cluster{1};
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    const auto node = must(memory::Node::start(environment, {{"test", 1}, cluster, 16 * MiB}));
    log::Tail tail(Lsn{64});
    SparseVersions storage(regions);
    BufferPool pool(environment, tail, storage,
                    {.cluster = cluster,
                     .epoch = Epoch{1},
                     .cache_bytes = 4 * MiB,
                     .directory = {.limit_pages = Directory::max_pages}});
    pool.set_memory_nodes({{"memory", node->address(), 16 * MiB}});

    const io::Deadline deadline = io::after(regions * round_trip);
    while (pool.statistics().pages_to_refill != 2 * regions) {
      ASSERT_LT(io::now(), deadline) << pool.statistics().pages_to_refill;
      ASSERT_OK(io::sleep_for(10ms));
    }
  });
}

}  // namespace
}  // namespace spillway::pool
