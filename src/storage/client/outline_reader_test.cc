#include "storage/client/outline_reader.h"

#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

// Returns how many pages were left out. Each of the others must come once, and be right.
uint64_t pages_without_outline(SimulatedFleet& fleet) {
  const std::array ranges{page::PageRange{PageId{0}, PageId{5}},
                          page::PageRange{PageId{5}, PageId{SimulatedFleet::page_count}}};
  std::set<PageId> seen;
  uint64_t leaves = 0;
  const auto take = [&](PageId id, std::span<const page::LeafOutline> outlines) {
    for (const page::LeafOutline& outline : outlines) {
      const auto page = fleet.model().pages().find(id);
      const auto expected =
          page == fleet.model().pages().end() ? page::LeafOutline() : page::LeafOutline::of(page->second);
      EXPECT_EQ(bytes_of(outline), bytes_of(expected)) << "page " << raw(id);
      EXPECT_TRUE(seen.insert(std::exchange(id, id + 1)).second);
      leaves += outline.place != 0;
    }
  };
  fleet.pages().read_outlines({ranges, fleet.model().end(), io::no_deadline, take});
  EXPECT_EQ(leaves == 0, seen.empty());
  return SimulatedFleet::page_count - seen.size();
}

TEST(OutlineReader, TakesEachPageFromAnyHolderThatIsSound) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(1000));
    EXPECT_EQ(pages_without_outline(fleet), 0);
    fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(4));
    pass(5s);
    for (uint64_t block = 0; block < 40; ++block) {
      fleet.machine(3).disk().flip_bits("/node/pages/blocks", block * Layout::tiny().block_bytes + 10);
    }
    fleet.machine(1).pause();
    EXPECT_EQ(pages_without_outline(fleet), 0);
    fleet.machine(1).resume();
  });
}

TEST(OutlineReader, EndsWhenNoStoreIsLeft) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(100));
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) fleet.crash(node);
    EXPECT_EQ(pages_without_outline(fleet), SimulatedFleet::page_count);
  });
}

}  // namespace
}  // namespace spillway::storage
