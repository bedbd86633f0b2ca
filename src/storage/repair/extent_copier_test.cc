// A store that comes back after the log that it needs has been freed.
#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

constexpr uint64_t page_count = 640;

void fill(SimulatedStores& stores) {
  for (PageId id{}; raw(id) < page_count; id = id + 1) stores.append(stores.model().format(id, 80));
  for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(stores.await_checkpoint(node));
}

// Store 0 misses what `meanwhile` writes, and no log has that any more. It is not started again yet.
void leave_behind(SimulatedStores& stores, absl::FunctionRef<void()> meanwhile) {
  stores.crash(0);
  meanwhile();
  for (size_t node = 1; node < 3; ++node) ASSERT_TRUE(stores.await_checkpoint(node));
  stores.feed(0).free_up_to(stores.model().end());
}

void change_every(SimulatedStores& stores, uint64_t stride) {
  for (PageId id{}; raw(id) < page_count; id = id + stride) stores.append(stores.model().change(id));
}

void expect_all_pages_after_a_power_cut(SimulatedStores& stores) {
  ASSERT_TRUE(stores.await_checkpoint(0));
  for (size_t node = 0; node < 3; ++node) stores.crash(node);
  ASSERT_OK(stores.start(0));
  EXPECT_OK(stores.check_all_pages(0));
}

TEST(OutdatedStore, CopiesOnlyThePagesThatDiffer) {
  with_stores([](SimulatedStores& stores) {
    fill(stores);
    const double held = stores.metric(0, "store_disk_written_bytes_total");
    leave_behind(stores, [&] {
      change_every(stores, 20);
      stores.append(stores.model().format(PageId{5000}, 10));
    });
    ASSERT_OK(stores.start(0));
    ASSERT_TRUE(stores.await_checkpoint(0));
    EXPECT_EQ(stores.metric(0, "store_kept_pages_total"), page_count - page_count / 20);
    EXPECT_LT(stores.metric(0, "store_disk_written_bytes_total"), 0.1 * held);
    expect_all_pages_after_a_power_cut(stores);
  });
}

TEST(OutdatedStore, ReplacesAnExtentOfWhichMostPagesDiffer) {
  with_stores([](SimulatedStores& stores) {
    fill(stores);
    leave_behind(stores, [&] { change_every(stores, 1); });
    ASSERT_OK(stores.start(0));
    ASSERT_TRUE(stores.await_checkpoint(0));
    pass(1s);
    EXPECT_EQ(stores.metric(0, "store_most_runs"), 1);
    EXPECT_EQ(stores.metric(0, "store_folds_total"), 0);
    expect_all_pages_after_a_power_cut(stores);
  });
}

TEST(OutdatedStore, ServesAndClaimsNothingUntilItHasComparedAlsoAfterARestart) {
  with_stores([](SimulatedStores& stores) {
    fill(stores);
    const Lsn left_at = stores.model().end();
    leave_behind(stores, [&] { change_every(stores, 20); });
    for (size_t node = 1; node < 3; ++node) stores.crash(node);
    for (int start = 0; start < 2; ++start) {
      ASSERT_OK(stores.start(0));
      pass(10s);
      std::array<Lsn, 10> versions{};
      EXPECT_CODE(
          stores.connect({0})->read_versions(PageId{0}, stores.model().end(), versions, io::after(1s)),
          Code::timed_out);
      EXPECT_LE(stores.feed(0).progress().checkpoint, left_at);
      stores.crash(0);
    }
    for (size_t node = 0; node < 2; ++node) ASSERT_OK(stores.start(node));
    ASSERT_TRUE(stores.await_checkpoint(0));
    EXPECT_EQ(stores.metric(0, "store_kept_pages_total"), page_count - page_count / 20);
    expect_all_pages_after_a_power_cut(stores);
  });
}

TEST(OutdatedStore, LearnsWhichPagesWereFreedQuarantinedOrReleased) {
  with_stores([](SimulatedStores& stores) {
    fill(stores);
    constexpr PageId released{40};
    constexpr PageId quarantined{80};
    stores.append(stores.model().change_that_does_not_apply(released));
    EXPECT_CODE(stores.check_page(*stores.connect({0}), released), Code::corrupt);
    ASSERT_TRUE(stores.await_checkpoint(0));
    leave_behind(stores, [&] {
      for (PageId id{3}; raw(id) < page_count - 16; id = id + 16) stores.append(stores.model().free(id));
      stores.append(stores.model().format(released, 10));
      stores.append(stores.model().change_that_does_not_apply(quarantined));
    });
    ASSERT_OK(stores.start(0));
    ASSERT_TRUE(stores.await_checkpoint(0));
    pass(1s);
    EXPECT_EQ(stores.metric(0, "store_pages"), stores.model().pages().size());
    EXPECT_EQ(stores.metric(0, "store_quarantined_pages"), 1);
    EXPECT_CODE(stores.check_page(*stores.connect({0}), quarantined), Code::corrupt);

    stores.append(stores.model().format(quarantined, 10));
    expect_all_pages_after_a_power_cut(stores);
  });
}

TEST(OutdatedStore, MayBeLeftBehindMoreOftenThanAnExtentMayHaveRuns) {
  with_stores([](SimulatedStores& stores) {
    fill(stores);
    for (size_t absence = 0; absence < 2 * max_runs_per_extent; ++absence) {
      leave_behind(stores, [&] { stores.append(stores.model().format(PageId{absence % 4}, 1)); });
      ASSERT_OK(stores.start(0));
      ASSERT_TRUE(stores.await_checkpoint(0));
    }
    expect_all_pages_after_a_power_cut(stores);
  });
}

TEST(OutdatedStore, SaysHowFarItHasComeAndHowLongItWillTake) {
  with_stores([](SimulatedStores& stores) {
    fill(stores);
    leave_behind(stores, [&] { change_every(stores, 1); });
    for (size_t node = 1; node < 3; ++node) stores.machine(node).disk().set_delay({200ms, 200ms});
    ASSERT_OK(stores.start(0));
    for (int look = 0; look < 1000 && stores.store(0).figures().copied_extents < 12; ++look) pass(10ms);
    const StoreFigures figures = stores.store(0).figures();
    EXPECT_EQ(figures.copied_extents + figures.missing_extents, page_count / 16);
    const io::Instant then = io::now();
    for (int look = 0; look < 3000 && stores.store(0).figures().missing_extents > 0; ++look) pass(10ms);
    EXPECT_NEAR(figures.copy_seconds_left, io::to_seconds(io::now() - then), 0.5 * figures.copy_seconds_left);
  });
}

class FaultsWhileComparing : public testing::TestWithParam<uint64_t> {};

TEST_P(FaultsWhileComparing, LeaveNoOldPageBehind) {
  const auto story = [](SimulatedStores& stores) {
    io::Random& random = stores.simulation().random();
    fill(stores);
    for (int absence = 0; absence < 3; ++absence) {
      leave_behind(stores, [&] { stores.write(random.below(200) + 1, page_count); });
      stores.machine(0).disk().set_delay({100us, random.between(1ms, 200ms)});
      ASSERT_OK(stores.start(0));
      for (int fault = 0; fault < 6; ++fault) {
        stores.write(random.below(30) + 1, page_count);
        pass(random.between(0ms, random.chance(0.3) ? 1500ms : 10ms));
        const size_t node = random.chance(0.6) ? 0 : 1;
        if (random.chance(0.3)) {
          stores.simulation().network().reset_connections(stores.address(node).host);
          continue;
        }
        stores.crash(node);
        if (node == 0 && random.chance(0.3)) stores.feed(0).free_up_to(stores.model().end());
        ASSERT_OK(stores.start(node));
      }
      ASSERT_OK(stores.check_all_pages(0));
    }
    expect_all_pages_after_a_power_cut(stores);
  };
  with_stores(story, SimulatedStores::small_options(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultsWhileComparing, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace spillway::storage
