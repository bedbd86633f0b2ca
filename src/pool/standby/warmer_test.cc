#include "pool/standby/warmer.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "log/followed_tail.h"
#include "page/apply.h"
#include "page/group_builder.h"
#include "pool/buffer_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr PageId first_root{2};
constexpr PageId first_leaf{100};
constexpr PageId end_of_pages{300};

// Stores that hold many roots, and then leaves of the first tree.
class StoresWithManyTrees final : public page::PageSource {
 public:
  StoresWithManyTrees() {
    page::GroupBuilder redo;
    for (PageId id = first_root; id < end_of_pages; id = id + 1)
      redo.begin_format(id, {.root = RootId(raw(id < first_leaf ? id : first_root))});
    page::RecordReader reader(redo.finish(), Lsn{4096});
    while (const std::optional<page::Record> record = reader.next()) {
      page::Page& page = pages_[raw(record->page)];
      CHECK_OK(page::apply(*record, page));
      page.seal();
    }
  }

  const page::Page& operator[](PageId id) const { return pages_[raw(id)]; }

  Status read(PageId id, Lsn, page::Page& out, page::ReadPriority, io::Deadline) override {
    out = (*this)[id];
    return {};
  }
  Status read_versions(PageId first, Lsn, std::span<Lsn> out, io::Deadline) override {
    for (size_t i = 0; i < out.size(); ++i)
      out[i] = first + i < end_of_pages ? (*this)[first + i].lsn() : no_lsn;
    return {};
  }
  Location locate(PageId) override { return {{}, end_of_pages}; }

 private:
  std::vector<page::Page> pages_ = std::vector<page::Page>(raw(end_of_pages));
};

// WM4.
TEST(Warmer, RootsAndGuardedLeavesThatHaveLeftThePrimarysCacheGetItsDigestsWithoutARead) {
  io::Simulation simulation(1);
  simulation.run([&] {
    StoresWithManyTrees stores;
    log::FollowedTail tail(Lsn{1 * MiB}, 1 * MiB);
    BufferPool primary(simulation.environment(), tail, stores, {.cache_bytes = 512 * KiB});
    primary.guard_tree(RootId(raw(first_root)));
    for (PageId id = first_root; id < end_of_pages; id = id + 1)
      ASSERT_OK(primary.pin(id, Need::whole(), io::after(1s)).status());

    BufferPool standby(simulation.environment(), tail, stores,
                       {.cache_bytes = 1 * MiB, .role = PoolRole::standby});
    Warmer warmer(standby.internals());
    const auto sweep = [&] {
      while (!warmer.wanted_map()) CHECK_OK(io::sleep_for(10ms));
      warmer.take(map_heat(primary.internals(), 0));
      while (!warmer.wanted_map()) CHECK_OK(io::sleep_for(10ms));
      return standby.statistics().storage_reads;
    };
    const uint64_t reads = sweep();
    EXPECT_TRUE(warmer.has_swept());
    EXPECT_LE(reads, 512 * KiB / page::page_bytes);
    for (PageId id = first_root; id < end_of_pages; id = id + 1) {
      if (id >= first_leaf && standby.try_shared(id)) continue;
      ASSERT_EQ(standby.internals().digests.matches(stores[id]), true) << raw(id);
    }
    EXPECT_EQ(standby.statistics().evictions, 0);
    EXPECT_EQ(sweep(), reads);

    primary.stop_guarding_tree(RootId(raw(first_root)), /*lives_on=*/true);
    sweep();
    EXPECT_FALSE(standby.internals().digests.has(first_leaf));
    EXPECT_TRUE(standby.internals().digests.has(first_root));
  });
}

TEST(Warmer, ADigestOfAnotherVersionIsNotTaken) {
  io::Simulation simulation(1);
  simulation.run([&] {
    StoresWithManyTrees stores;
    log::FollowedTail tail(Lsn{1 * MiB}, 1 * MiB);
    BufferPool primary(simulation.environment(), tail, stores, {.cache_bytes = 512 * KiB});
    for (PageId id = first_root; id < end_of_pages; id = id + 1)
      ASSERT_OK(primary.pin(id, Need::whole(), io::after(1s)).status());
    HeatMap map = map_heat(primary.internals(), 0);
    ASSERT_EQ(map.digests.at(0).index, raw(first_root));
    map.digests[0].version += 1;

    BufferPool standby(simulation.environment(), tail, stores,
                       {.cache_bytes = 1 * MiB, .role = PoolRole::standby});
    Warmer warmer(standby.internals());
    while (!warmer.wanted_map()) CHECK_OK(io::sleep_for(10ms));
    warmer.take(map);
    while (!warmer.has_swept()) CHECK_OK(io::sleep_for(10ms));
    EXPECT_FALSE(standby.internals().digests.has(first_root));
    EXPECT_TRUE(standby.internals().digests.has(first_root + 1));
  });
}

// DG2.
TEST(Digests, ANewTreeIsGuardedUntilThePrimaryKnowsOfItAndDoesNotGuardIt) {
  constexpr RootId layer{10};
  constexpr RootId table{11};
  Digests digests;
  for (const RootId root : {layer, table}) digests.presume_guarded(root, Lsn{100});
  digests.correct_presumptions({}, Lsn{100});
  EXPECT_TRUE(digests.is_guarded(table));
  digests.correct_presumptions(std::array{layer}, Lsn{200});
  EXPECT_TRUE(digests.is_guarded(layer));
  EXPECT_FALSE(digests.is_guarded(table));
  digests.end_presumptions();
  EXPECT_FALSE(digests.is_guarded(layer));
}

}  // namespace
}  // namespace spillway::pool
