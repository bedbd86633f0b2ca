#include <gmock/gmock.h>

#include "page/apply.h"
#include "storage/backup/common/log_end.h"
#include "storage/repair/release_page.h"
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
    EXPECT_EQ(stores.metric(0, "store_quarantined_pages"), 0);
  });
}

Result<Refit> release(io::Simulation& simulation, SimulatedFleet& fleet, PageId id) {
  const log::WriterOptions options{.cluster = fleet.options(0).cluster, .nodes = fleet.keepers()};
  const Result<LogEnd> end = find_end_of_log(simulation.environment(), options.cluster, options.nodes);
  return release_quarantined_page(simulation.environment(), options, id,
                                  end.ok() ? Result<Lsn>(end->synced) : end.status(),
                                  {[](RootId, SavedPages&) { return max_lsn; }});
}

// Page 0 is hot, so it is an image in the buffer when the record arrives.
TEST(Quarantine, ReleasingAPageKeepsEveryChangeThatDidApply) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    constexpr PageId hot{0};
    fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(4));
    ASSERT_OK(fleet.write(500));
    EXPECT_CODE(release(simulation, fleet, hot), Code::invalid_argument);

    log::Tail& tail = fleet.writer().tail();
    for (int change = 0; change < 100; ++change) {
      auto reservation = must(tail.reserve(page::page_bytes, io::after(10s)));
      PageModel& model = fleet.model();
      model.skip_to(tail.end());
      tail.append(reservation, change == 50 ? model.change_that_does_not_apply(hot) : model.change(hot));
    }
    ASSERT_OK(tail.wait_durable(tail.end(), io::after(10s)));
    EXPECT_CODE(fleet.check_all_pages(), Code::corrupt);

    const Refit refit = must(release(simulation, fleet, hot));
    const page::Page* const released = &refit.pages.front();
    const page::Page& expected = fleet.model().pages().at(hot);
    ASSERT_EQ(released->size(), expected.size());
    for (size_t row = 0; row < expected.size(); ++row) EXPECT_EQ(released->entry(row), expected.entry(row));
    fleet.model().replace(*released);
    fleet.fail_over();
    ASSERT_OK(fleet.write(1));
    EXPECT_OK(fleet.check_all_pages());
  });
}

void append_durably(SimulatedFleet& fleet, absl::FunctionRef<std::string(PageModel&)> make_group) {
  log::Tail& tail = fleet.writer().tail();
  {
    auto reservation = must(tail.reserve(page::page_bytes, io::after(10s)));
    fleet.model().skip_to(tail.end());
    tail.append(reservation, make_group(fleet.model()));
  }
  ASSERT_OK(tail.wait_durable(tail.end(), io::after(10s)));
}

void spoil_the_victim(SimulatedFleet& fleet) {
  ASSERT_OK(fleet.write(500));
  append_durably(fleet, [](PageModel& model) { return model.format(victim, 10); });
  append_durably(fleet, [](PageModel& model) { return model.change_that_does_not_apply(victim); });
}

// While the pages are not spread, a tool takes the extents to have their usual size.
void with_keepers_alone(absl::FunctionRef<void(io::Simulation&, SimulatedFleet&)> story) {
  NodeOptions options = SimulatedFleet::small_options();
  options.layout.extent_pages = Layout().extent_pages;
  with_fleet(story, options);
}

TEST(Quarantine, AReleaseDoesNotTakeTheWordOfAStoreThatIsBehind) {
  for (size_t late = 0; late < SimulatedFleet::keeper_count; ++late) {
    with_keepers_alone([&](io::Simulation& simulation, SimulatedFleet& fleet) {
      for (const std::string& host : {fmt::format("primary-{}", fleet.options(0).cluster),
                                      fleet.address(0).host, fleet.address(1).host, fleet.address(2).host}) {
        if (host != fleet.address(late).host) simulation.network().cut(host, fleet.address(late).host);
      }
      spoil_the_victim(fleet);
      pass(1s);
      EXPECT_OK(release(simulation, fleet, victim));
    });
  }
}

// The keepers hear that a record is durable only after its writer has, and the stores wait for that.
TEST(Quarantine, AReleaseWaitsForTheStoresToApplyTheLastRecordOfADeadWriter) {
  with_keepers_alone([](io::Simulation& simulation, SimulatedFleet& fleet) {
    spoil_the_victim(fleet);
    fleet.stop_primary();
    EXPECT_CODE(release(simulation, fleet, victim), Code::unavailable);

    io::TaskGroup successor(simulation.environment());
    successor.spawn([&] { fleet.fail_over(2s); });
    EXPECT_OK(release(simulation, fleet, victim));
    successor.join();
  });
}

// The rival comes at each moment around the end of the old lease, which is when the release writes.
TEST(Quarantine, AReleaseTriesAgainIfAStandbyTakesTheLogFromIt) {
  for (io::Duration delay = 360ms; delay < 372ms; delay += 1ms) {
    with_keepers_alone([&](io::Simulation& simulation, SimulatedFleet& fleet) {
      spoil_the_victim(fleet);
      io::TaskGroup rival(simulation.environment());
      rival.spawn([&] {
        EXPECT_CODE(fleet.writer().wait_until_fenced(io::after(60s)), Code::fenced);
        pass(delay);
        const log::WriterOptions options{.cluster = fleet.options(0).cluster, .nodes = fleet.keepers()};
        log::Writer::take_over(simulation.environment(), options, io::after(10s)).status().ignore();
      });
      EXPECT_OK(release(simulation, fleet, victim));
      rival.join();
    });
  }
}

TEST(Quarantine, AReleaseNeedsNoPrimaryIfTheStoresKnowOfTheQuarantine) {
  with_keepers_alone([](io::Simulation& simulation, SimulatedFleet& fleet) {
    spoil_the_victim(fleet);
    append_durably(fleet, [](PageModel& model) { return model.format(victim + 1, 10); });
    fleet.stop_primary();
    EXPECT_OK(release(simulation, fleet, victim));
  });
}

}  // namespace
}  // namespace spillway::storage
