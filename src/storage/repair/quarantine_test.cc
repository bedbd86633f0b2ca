#include <gmock/gmock.h>

#include "page/apply.h"
#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

using testing::HasSubstr;

constexpr PageId victim{5};

void expect_only_the_victim_to_be_refused(SimulatedStores& stores, size_t node) {
  const auto client = stores.connect({node});
  for (const auto& [id, page] : stores.model().pages()) {
    if (id != victim) ASSERT_OK(stores.check_page(*client, id));
  }
  const Status refusal = stores.check_page(*client, victim, 1s);
  EXPECT_CODE(refusal, Code::corrupt);
  EXPECT_THAT(std::string(refusal.message()), HasSubstr("redo that does not apply"));
  pass(1s);
  EXPECT_EQ(stores.metric(node, "store_quarantined_pages"), 1);
  EXPECT_EQ(stores.metric(node, "store_damaged_pages"), 0);
  EXPECT_EQ(stores.metric(node, "store_flush_failures_total"), 0);
}

// Rewriting the other pages of the victim's extent has it folded.
void change_the_neighbours(SimulatedStores& stores) {
  for (int round = 0; round < 40; ++round) {
    for (PageId id{}; raw(id) < 16; id = id + 1) {
      if (id != victim) stores.append(stores.model().format(id, 100));
    }
    pass(100ms);
  }
}

TEST(Quarantine, RedoThatDoesNotApplyHarmsNeitherOtherPagesNorTheCheckpoint) {
  with_stores([](SimulatedStores& stores) {
    stores.write(500, 16);
    stores.append(stores.model().change_that_does_not_apply(victim));
    stores.append(stores.model().change(victim));
    change_the_neighbours(stores);

    for (size_t node = 0; node < 3; ++node) {
      EXPECT_TRUE(stores.await_checkpoint(node));
      EXPECT_GT(stores.metric(node, "store_folds_total"), 0);
      expect_only_the_victim_to_be_refused(stores, node);
    }
  });
}

TEST(Quarantine, GoesWithThePageToAStoreThatIsSeededAndEndsWithAFormat) {
  with_stores([](SimulatedStores& stores) {
    stores.write(500, 16);
    stores.append(stores.model().change_that_does_not_apply(victim));
    for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(stores.await_checkpoint(node));
    stores.free_log();
    stores.crash(0);
    stores.machine(0).disk().wipe();
    ASSERT_OK(stores.start(0));
    ASSERT_TRUE(stores.await_checkpoint(0));
    expect_only_the_victim_to_be_refused(stores, 0);

    stores.append(stores.model().format(victim, 10));
    EXPECT_OK(stores.check_all_pages(0));
    pass(1s);
    EXPECT_EQ(stores.metric(0, "store_quarantined_pages"), 0);
  });
}

std::set<PageId> doubted_pages(page::PageSource& client, page::StoreChoice stores,
                               const Status& outcome = {}) {
  std::set<PageId> pages;
  const auto record = [&](std::span<const page::Doubt> doubts) {
    for (const page::Doubt& doubt : doubts) pages.insert(doubt.page);
    return outcome;
  };
  EXPECT_EQ(client.read_doubts(stores, record).code(), outcome.code());
  return pages;
}

TEST(Quarantine, ADoubtOutlastsItsPageUntilItIsRecordedWhetherOrNotThePageWasRead) {
  for (const bool is_flushed : {false, true}) {
    for (const bool is_read : {false, true}) {
      with_stores([&](SimulatedStores& stores) {
        const auto client = stores.connect({0, 1, 2});
        stores.write(500, 16);
        for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(stores.await_checkpoint(node));
        stores.append(stores.model().change_that_does_not_apply(victim));
        for (size_t node = 0; is_flushed && node < 3; ++node) ASSERT_TRUE(stores.await_checkpoint(node));
        if (is_read) EXPECT_CODE(stores.check_page(*client, victim, 1s), Code::corrupt);
        stores.append(stores.model().format(victim, 10));
        pass(3s);

        using enum page::StoreChoice;
        EXPECT_EQ(doubted_pages(*client, those_with_news, {Code::unavailable, "no log"}), std::set{victim});
        EXPECT_EQ(doubted_pages(*client, all), std::set{victim});
        EXPECT_TRUE(doubted_pages(*client, all).empty());
      });
    }
  }
}

// A format that is malformed, a change to a page that was never formatted, and a placement that is none.
TEST(Quarantine, NoKindOfBadRecordStopsTheStore) {
  with_stores([](SimulatedStores& stores) {
    page::GroupBuilder group;
    group.begin_format(PageId{20}, {.kind = page::Kind::blank});
    group.begin_change(PageId{21}, Lsn{1}, no_root);
    group.insert("key", "value");
    group.begin_format(Placement::page_id, {});
    group.add_entry({"key", "no placement"});
    stores.append(group.finish());
    stores.model().skip_to(Lsn{group.size()});
    stores.write(500, 16);

    ASSERT_TRUE(stores.await_checkpoint(0));
    pass(5s);
    EXPECT_TRUE(stores.await_checkpoint(0));
    EXPECT_EQ(stores.metric(0, "store_quarantined_pages"), 2);
    EXPECT_OK(stores.check_page(*stores.connect({0}), victim));
  });
}

TEST(Quarantine, APageWhoseRedoWasSpoiledInOneStoreIsMendedFromAPeer) {
  with_stores([](SimulatedStores& stores) {
    stores.append(stores.model().format(victim, 0));
    page::GroupBuilder spoiled;
    page::GroupBuilder good;
    spoiled.begin_change(stores.model().pages().at(victim));
    spoiled.erase("key", "value");
    good.begin_change(stores.model().pages().at(victim));
    good.insert("key", "value");
    stores.feed(0).append(spoiled.finish());
    for (const size_t node : {1, 2}) stores.feed(node).append(good.finish());
    page::Page page = stores.model().pages().at(victim);
    ASSERT_OK(page::apply(page::RecordReader(good.finish(), stores.model().end()).next().value(), page));
    stores.model().replace(page);
    stores.model().skip_to(stores.model().end() + good.size());

    EXPECT_OK(stores.check_all_pages(0));
    EXPECT_TRUE(stores.await_checkpoint(0));
    EXPECT_EQ(stores.metric(0, "store_repaired_pages_total"), 1);
    const auto client = stores.connect({0});
    pass(1s);
    EXPECT_TRUE(doubted_pages(*client, page::StoreChoice::all).empty());
    EXPECT_EQ(stores.metric(0, "store_quarantined_pages"), 0);
  });
}

}  // namespace
}  // namespace spillway::storage
