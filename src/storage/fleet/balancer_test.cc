#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

// Six stores, with pages that only their runs hold.
void spread_over_six(SimulatedFleet& fleet) {
  ASSERT_OK(fleet.write(2000));
  for (int added = 0; added < 3; ++added) fleet.add_store();
  ASSERT_TRUE(fleet.settle_on(6));
}

double pages_on(SimulatedFleet& fleet, const std::vector<size_t>& nodes) {
  pass(1s);
  double pages = 0;
  for (const size_t node : nodes) pages += metric_of(fleet.node(node), "store_pages");
  return pages;
}

TEST(Spreading, NothingIsWrittenUntilANodeWithoutALogJoins) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(100));
    pass(5s);
    std::string since(fleet.writer().tail().end() - fleet.model().end(), '\0');
    ASSERT_TRUE(fleet.writer().tail().read(fleet.model().end(), since));
    EXPECT_FALSE(page::RecordReader(since, fleet.model().end()).next().has_value());
    EXPECT_CODE(fleet.balancer().drain(fleet.address(0), io::after(1s)), Code::not_permitted);
  });
}

TEST(Spreading, NewNodesTakeAnEvenShareOfThreeCopiesUnderLoad) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    EXPECT_EQ(pages_on(fleet, {0, 1, 2, 3, 4, 5}), 3 * fleet.model().pages().size());
    for (const StoreStatus& store : fleet.balancer().stores()) EXPECT_NEAR(store.shards, 128, 1);
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, ANewPrimaryFindsThePagesAndFinishesTheMoves) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    fleet.add_store();
    ASSERT_TRUE(fleet.write_until([&] { return metric_of(fleet.balancer(), "shard_copies_moving") > 0; }));
    fleet.fail_over();

    EXPECT_OK(fleet.check_all_pages());
    EXPECT_TRUE(fleet.settle_on(7));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, TheCopiesOfALostNodeAreMadeAgainSoThatTwoMoreMayFail) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    fleet.crash(3);
    ASSERT_TRUE(fleet.settle_on(5));
    EXPECT_EQ(pages_on(fleet, {0, 1, 2, 4, 5}), 3 * fleet.model().pages().size());

    fleet.crash(4);
    fleet.crash(5);
    EXPECT_OK(fleet.check_all_pages());
  });
}

// Two nodes without a log that are most of some shard's holders. Which do depends on how they joined.
std::array<size_t, 2> two_that_share_a_shard(SimulatedFleet& fleet) {
  const SharedPlacement placement = fleet.balancer().placement();
  for (const std::array<size_t, 2> nodes : {std::array<size_t, 2>{3, 4}, {3, 5}, {4, 5}}) {
    const auto has_both = [&](const Placement::Holders& holders) {
      const std::vector<io::Address> addresses = placement->addresses(holders.current);
      return std::ranges::all_of(
          nodes, [&](size_t node) { return std::ranges::count(addresses, fleet.address(node)) > 0; });
    };
    if (std::ranges::any_of(placement->shards, has_both)) return nodes;
  }
  CHECK(false);
}

// With the smallest commits, so that not even a placement would fit into what is left.
void fill_log(SimulatedFleet& fleet) {
  EXPECT_CODE(fleet.write(100'000), Code::overloaded);
  log::Tail& tail = fleet.writer().tail();
  while (true) {
    Result<log::Tail::Reservation> reservation = tail.reserve(2 * KiB, io::after(10s));
    if (!reservation.ok()) return;
    fleet.model().skip_to(tail.end());
    tail.append(*reservation, fleet.model().format(PageId{1}, 2));
  }
}

TEST(Spreading, TheCopiesOfTwoLostNodesAreMadeAgainThoughTheLogHasFilledMeanwhile) {
  // A keeper that has restarted has never heard of the two, and so knows neither their checkpoint nor their
  // room.
  for (const bool keepers_restart : {false, true}) {
    with_fleet([&](io::Simulation&, SimulatedFleet& fleet) {
      spread_over_six(fleet);
      const std::array<size_t, 2> two = two_that_share_a_shard(fleet);
      for (const size_t node : two) fleet.node(node).set_flusher_paused(true);
      fill_log(fleet);
      for (const size_t node : two) fleet.crash(node);
      if (keepers_restart) {
        for (size_t keeper = 0; keeper < 3; ++keeper) {
          fleet.crash(keeper);
          ASSERT_OK(fleet.start(keeper));
          pass(1s);
        }
        fleet.fail_over();
      }

      pass(1min);
      ASSERT_OK(fleet.write(100));
      EXPECT_TRUE(fleet.settle_on(4));
      EXPECT_OK(fleet.check_all_pages());
    });
  }
}

TEST(Spreading, TheCopiesOfALostNodeAreMadeAgainThoughTheLogHasFilledBesideOneThatCannotWrite) {
  with_fleet([&](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    const std::array<size_t, 2> two = two_that_share_a_shard(fleet);
    for (const size_t node : two) fleet.node(node).set_flusher_paused(true);
    fill_log(fleet);
    fleet.crash(two[1]);

    pass(1min);
    ASSERT_OK(fleet.write(100));
    fleet.node(two[0]).set_flusher_paused(false);
    EXPECT_TRUE(fleet.settle_on(5));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, WithOneStoreLeftAndTheOthersDrainedWritesWaitForANewStore) {
  with_fleet([&](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    for (const io::Address& keeper : fleet.keepers())
      ASSERT_OK(fleet.balancer().drain(keeper, io::after(2min)));
    for (const size_t node : {3, 4}) fleet.crash(node);
    fill_log(fleet);
    pass(1min);
    EXPECT_CODE(fleet.write(100), Code::overloaded);
    EXPECT_EQ(pages_on(fleet, {0, 1, 2}), 0);

    fleet.add_store();
    pass(1min);
    EXPECT_OK(fleet.write(100));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, OnlyANodeWithALogOnItsDiskRestsWhileItCopies) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    for (const size_t node : {2, 3}) {
      ASSERT_OK(fleet.write(5000));  // So that the start of the log has been freed.
      fleet.crash(node);
      fleet.machine(node).disk().wipe();
      ASSERT_OK(fleet.start(node));
      ASSERT_TRUE(fleet.write_until([&] {
        return metric_of(fleet.node(node), "store_copied_bytes_total") > 0 &&
               metric_of(fleet.node(node), "store_unsound_shards") == 0;
      }));
      EXPECT_EQ(metric_of(fleet.node(node), "store_copy_rests_total") > 0,
                node < SimulatedFleet::keeper_count);
    }
  });
}

TEST(Spreading, ANodeThatRestartsInTimeKeepsItsPages) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    const Lsn version = fleet.balancer().placement()->version;
    fleet.crash(3);
    ASSERT_OK(fleet.write(300));
    ASSERT_OK(fleet.start(3));
    ASSERT_OK(fleet.write(300));
    pass(2 * SimulatedFleet::lost_after);

    EXPECT_EQ(fleet.balancer().placement()->version, version);
    EXPECT_EQ(metric_of(fleet.node(3), "store_copied_extents_total"), 0);
    EXPECT_GE(metric_of(fleet.node(3), "store_applied_position"), raw(fleet.model().end()));
  });
}

TEST(Spreading, TheLogIsKeptForAnAbsentStoreAlsoByKeepersThatRestart) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    fleet.crash(3);
    const Lsn left_at = fleet.writer().tail().end();
    ASSERT_OK(fleet.write(1500));
    for (size_t keeper = 0; keeper < 3; ++keeper) {
      pass(1min);
      fleet.crash(keeper);
      ASSERT_OK(fleet.start(keeper));
    }
    pass(1min);
    for (size_t keeper = 0; keeper < 3; ++keeper) {
      EXPECT_GE(metric_of(fleet.node(keeper), "log_bytes"), fleet.writer().tail().end() - left_at);
    }
  });
}

// It has been replaced completely by then.
void lose_and_bring_back(SimulatedFleet& fleet, size_t node, absl::FunctionRef<void()> meanwhile) {
  fleet.crash(node);
  pass(2 * SimulatedFleet::lost_after);
  ASSERT_TRUE(fleet.settle_on(5));
  meanwhile();
  fleet.fail_over();
  ASSERT_OK(fleet.start(node));
  ASSERT_TRUE(fleet.settle_on(6));
  EXPECT_EQ(pages_on(fleet, {0, 1, 2, 3, 4, 5}), 3 * fleet.model().pages().size());
  EXPECT_OK(fleet.check_all_pages());
}

TEST(Spreading, AStoreThatComesBackAfterItWasReplacedReadsTheLogAndCopiesNothing) {
  for (const size_t node : {0, 3}) {
    NodeOptions options = SimulatedFleet::small_options();
    options.log_limit_bytes = 8 * MiB;
    with_fleet(
        [&](io::Simulation&, SimulatedFleet& fleet) {
          spread_over_six(fleet);
          lose_and_bring_back(fleet, node, [] { pass(3min); });
          EXPECT_EQ(metric_of(fleet.node(node), "store_copied_bytes_total"), 0);
        },
        options);
  }
}

TEST(Spreading, IfTheLogHasLeftItBehindItCopiesWhatDiffers) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    log::Tail& tail = fleet.writer().tail();
    const auto write = [&](PageId id) {
      log::Tail::Reservation reservation = must(tail.reserve(2 * page::page_bytes, io::after(10s)));
      fleet.model().skip_to(tail.end());
      tail.append(reservation, fleet.model().format(id, 80));
      pass(5ms);
    };
    for (PageId id{1000}; raw(id) < 2000; id = id + 1) write(id);
    pass(10s);
    lose_and_bring_back(fleet, 3, [&] {
      for (int round = 0; round < 600; ++round) write(PageId{7});
      pass(1s);
    });
    EXPECT_GT(metric_of(fleet.node(3), "store_copied_extents_total"), 0);
    EXPECT_GT(metric_of(fleet.node(3), "store_kept_pages_total"), 400);
  });
}

TEST(Spreading, ADrainedKeeperKeepsTheLogButNoPages) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    for (size_t keeper = 0; keeper < 3; ++keeper) {
      ASSERT_OK(fleet.balancer().drain(fleet.address(keeper), io::after(1min)));
    }
    EXPECT_EQ(pages_on(fleet, {0, 1, 2}), 0);
    EXPECT_CODE(fleet.balancer().drain(fleet.address(3), io::after(1s)), Code::not_permitted);

    const Lsn before = fleet.writer().tail().end();
    EXPECT_TRUE(fleet.write_until([&] { return fleet.writer().checkpoint() > before; }));
    EXPECT_OK(fleet.check_all_pages());
  });
}

size_t shards_on(SimulatedFleet& fleet, size_t node) {
  EXPECT_TRUE(fleet.write_until([&] { return fleet.balancer().placement() != nullptr; }));
  const Placement placement = *fleet.balancer().placement();
  const std::optional<size_t> index = placement.index_of(fleet.address(node));
  return index ? placement.shards_of(placement.stores[*index].identity).size() : 0;
}

TEST(Spreading, AStoreThatIsDrainedInTheMomentOfItsJoiningIsNotCalledEmptyTooSoon) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    const io::Address newcomer = fleet.address(fleet.add_store());
    while (!fleet.balancer().placement()->index_of(newcomer)) pass(1ms);
    fleet.balancer().bar_stores({{.address = newcomer, .is_under_way = true}});
    EXPECT_CODE(fleet.balancer().drain(newcomer, io::now()), Code::timed_out);

    ASSERT_OK(fleet.balancer().drain(newcomer, io::after(1min)));
    fleet.fail_over();
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, TheNextStoreAtTheAddressOfADrainedOneGetsItsShare) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    fleet.balancer().bar_stores({{.address = fleet.address(3), .is_under_way = true}});
    ASSERT_OK(fleet.balancer().drain(fleet.address(3), io::after(1min)));
    fleet.crash(3);
    fleet.machine(3).disk().wipe();
    ASSERT_OK(fleet.start(3));
    fleet.balancer().bar_stores({});
    EXPECT_TRUE(fleet.write_until([&] { return shards_on(fleet, 3) > 100; }));
  });
}

TEST(Spreading, ARemovedDirectoryInItsSuccessorsPlaceStopsAlsoIfTheLogHasLeftItBehind) {
  for (const size_t groups : {10, 10'000}) {
    with_fleet([&](io::Simulation&, SimulatedFleet& fleet) {
      spread_over_six(fleet);
      const NodeId removed = fleet.balancer().store_id_at(fleet.address(3), io::now()).value();
      for (const size_t node : {3, 4}) fleet.crash(node);
      ASSERT_OK(fleet.start(4));
      fleet.balancer().bar_stores(
          {{fleet.address(3), {removed}}, {fleet.address(4), {NodeId{800}, no_node}}});
      pass(1s);
      fleet.fail_over();
      ASSERT_OK(fleet.write(groups));
      fleet.start(3).ignore();
      pass(5s);
      EXPECT_FALSE(fleet.machine(3).is_up());
      EXPECT_TRUE(fleet.machine(4).is_up());
      EXPECT_TRUE(fleet.settle_on(5));
      EXPECT_OK(fleet.check_all_pages());
    });
  }
}

// Without its file of the id, a directory is what an upgrade finds.
TEST(Spreading, OfTwoDirectoriesFromBeforeThereWereIdsTheRemovedOneStops) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    io::SimulatedDisk& disk = fleet.machine(3).disk();
    const auto runs_on = [&](const io::SimulatedDisk::Snapshot& directory) {
      fleet.crash(3);
      disk.restore(directory);
      fleet.start(3).ignore();
      pass(3s);
      return fleet.machine(3).is_up();
    };
    fleet.stop(3);
    fleet.machine(3).run([&] {
      CHECK_OK(disk.remove(fleet.options(3).directory + "/id"));
      CHECK_OK(disk.sync_directory(fleet.options(3).directory));
    });
    const io::SimulatedDisk::Snapshot without_id = disk.snapshot();
    fleet.balancer().bar_stores({{fleet.address(3), {no_node}}});

    EXPECT_TRUE(runs_on(without_id));
    const io::SimulatedDisk::Snapshot successor = disk.snapshot();
    EXPECT_TRUE(runs_on({})) << "it boots without its disk";
    EXPECT_TRUE(runs_on(successor));
    EXPECT_FALSE(runs_on(without_id));
  });
}

TEST(Spreading, AKeeperThatWasDrainedAndReplacedGetsItsShareWhenItComesBack) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    ASSERT_OK(fleet.balancer().drain(fleet.address(0), io::after(1min)));
    const io::Address spare = fleet.address(fleet.add_keeper());
    ASSERT_OK(fleet.balancer().replace_keeper(fleet.address(0), spare, io::after(1min)));
    pass(1s);
    fleet.crash(0);
    fleet.machine(0).disk().wipe();
    ASSERT_OK(fleet.start(0));
    ASSERT_OK(fleet.balancer().replace_keeper(spare, fleet.address(0), io::after(1min)));
    EXPECT_TRUE(fleet.write_until([&] { return shards_on(fleet, 0) > 100; }));
  });
}

// Returns the newcomer, once some shards are on their way to it.
size_t begin_to_replace_first_keeper(SimulatedFleet& fleet) {
  const size_t joining = fleet.add_keeper();
  EXPECT_CODE(fleet.balancer().replace_keeper(fleet.address(0), fleet.address(joining), io::now()),
              Code::timed_out);
  EXPECT_TRUE(fleet.write_until([&] { return shards_on(fleet, joining) > 0; }));
  return joining;
}

TEST(Spreading, AKeeperLeavesTheLogOnlyAfterItsShardsHaveMovedAlsoAcrossAFailover) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    const size_t joining = begin_to_replace_first_keeper(fleet);
    fleet.fail_over();
    ASSERT_TRUE(
        fleet.write_until([&] { return log::includes(fleet.writer().nodes(), fleet.address(joining)); }));
    EXPECT_EQ(shards_on(fleet, 0), 0);

    fleet.crash(0);
    fleet.crash(1);
    const Lsn before = fleet.writer().tail().end();
    EXPECT_TRUE(fleet.write_until([&] { return fleet.writer().checkpoint() > before; }));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, AKeeperIsReplacedAmongAsManyNodesAsThereMayBe) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(200));
    for (size_t stores = SimulatedFleet::keeper_count; stores < max_stores; ++stores) fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(max_stores));
    const size_t joining = fleet.add_keeper();
    ASSERT_TRUE(fleet.write_until([&] {
      return fleet.balancer().replace_keeper(fleet.address(0), fleet.address(joining), io::now()).ok();
    }));
    ASSERT_TRUE(fleet.write_until([&] { return shards_on(fleet, joining) > 0; }));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, ManyStoresFollowTheLogThroughThePrimaryWhileTheyAreCutOffFromTheKeepers) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    constexpr size_t nodes = 33;
    ASSERT_OK(fleet.write(200));
    for (size_t node = SimulatedFleet::keeper_count; node < nodes; ++node) fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(nodes));
    for (size_t node = SimulatedFleet::keeper_count; node < nodes; ++node) {
      for (const io::Address& keeper : fleet.keepers())
        simulation.network().cut(fleet.address(node).host, keeper.host);
    }
    ASSERT_OK(fleet.write(200));
    pass(40s);
    for (const StoreStatus& store : fleet.balancer().stores())
      EXPECT_GE(store.applied, fleet.model().end()) << store.identity.address.host;
  });
}

TEST(Spreading, ALearnerIsSentAwayOnlyAfterItsShardsHaveMovedBack) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    const size_t joining = begin_to_replace_first_keeper(fleet);
    ASSERT_TRUE(fleet.write_until([&] { return shards_on(fleet, 0) < 100; }));
    fleet.balancer().cancel_replacement(fleet.address(joining));
    ASSERT_TRUE(fleet.write_until([&] { return !fleet.writer().replacement(); }));
    EXPECT_EQ(shards_on(fleet, joining), 0);
    EXPECT_EQ(fleet.writer().nodes(), fleet.keepers());
    EXPECT_TRUE(fleet.settle_on(6));
    EXPECT_OK(fleet.check_all_pages());
  });
}

// Until the log is freed beyond all that a store had which is down from now on.
void leave_behind(SimulatedFleet& fleet, size_t store) {
  fleet.crash(store);
  log::Tail& tail = fleet.writer().tail();
  const Lsn end = tail.end() + 2 * fleet.options(0).log_limit_bytes;
  while (tail.end() < end) {
    log::Tail::Reservation reservation = must(tail.reserve(2 * page::page_bytes, io::after(10s)));
    fleet.model().skip_to(tail.end());
    tail.append(reservation, fleet.model().format(PageId{7}, 80));
    pass(1ms);
  }
  ASSERT_OK(fleet.write(1));
}

// Of the three holders of each shard, only `keeper` is left with a good copy, and it is down.
void spoil_all_copies_but_those_of(SimulatedFleet& fleet, size_t keeper) {
  leave_behind(fleet, 3);
  fleet.crash(keeper);
  fleet.crash(4);
  fleet.machine(4).disk().wipe();
  ASSERT_OK(fleet.start(3));
  ASSERT_OK(fleet.start(4));
}

void spread_over_first_keeper_and_two_stores(SimulatedFleet& fleet) {
  ASSERT_OK(fleet.write(2000));
  for (int added = 0; added < 2; ++added) fleet.add_store();
  ASSERT_TRUE(fleet.settle_on(5));
  for (const size_t keeper : {1, 2})
    ASSERT_OK(fleet.balancer().drain(fleet.address(keeper), io::after(1min)));
}

TEST(Spreading, ALostKeeperIsNotReplacedWhileItHasTheLastGoodCopyOfAShard) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_first_keeper_and_two_stores(fleet);
    spoil_all_copies_but_those_of(fleet, 0);
    const io::Address joining = fleet.address(fleet.add_keeper());
    EXPECT_CODE(
        fleet.balancer().replace_keeper(fleet.address(0), joining, io::after(4 * SimulatedFleet::lost_after)),
        Code::timed_out);

    ASSERT_OK(fleet.start(0));
    EXPECT_OK(fleet.balancer().replace_keeper(fleet.address(0), joining, io::after(1min)));
    fleet.crash(0);
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, ALearnerThatRestartsIsNotSentAwayWithItsShards) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    const size_t joining = begin_to_replace_first_keeper(fleet);
    ASSERT_TRUE(fleet.write_until([&] { return shards_on(fleet, 0) < 100; }));
    for (size_t node = 0; node < joining; ++node) fleet.node(node).set_flusher_paused(true);
    ASSERT_OK(fleet.write(400));
    fleet.crash(joining);
    fleet.balancer().cancel_replacement(fleet.address(joining));
    pass(SimulatedFleet::lost_after - 1s);
    EXPECT_TRUE(fleet.writer().replacement().has_value());

    for (size_t node = 0; node < joining; ++node) fleet.node(node).set_flusher_paused(false);
    ASSERT_TRUE(fleet.write_until([&] { return !fleet.writer().replacement(); }));
    EXPECT_TRUE(fleet.settle_on(6));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Spreading, TheLogIsNotFreedWhileTwoHoldersOfAShardCannotFlush) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    for (const size_t node : {3, 4, 5}) fleet.node(node).set_flusher_paused(true);
    const Lsn stalled_at = fleet.writer().tail().end();
    EXPECT_CODE(fleet.write(100'000), Code::overloaded);
    EXPECT_LE(fleet.writer().checkpoint(), stalled_at);
    EXPECT_OK(fleet.check_all_pages());

    for (const size_t node : {3, 4, 5}) fleet.node(node).set_flusher_paused(false);
    pass(3s);
    EXPECT_OK(fleet.write(100));
  });
}

// FT6. With a zone lost, the shards of a frozen store have one holder that moves on.
TEST(Spreading, StoresThatCannotFlushHoldUpCommitsOnlyOnceTheirOwnRedoFillsThem) {
  for (const bool are_frozen : {true, false}) {
    io::Simulation simulation(1);
    simulation.run([&] {
      NodeOptions options = SimulatedFleet::small_options();
      options.log_limit_bytes = 256 * MiB;
      SimulatedFleet fleet(simulation, options);
      spread_over_six(fleet);
      const Placement placement = *fleet.balancer().placement();
      const auto holds = [&](size_t node, PageId id) {
        return placement.shards[placement.shard_of_page(id)].current.contains(
            *placement.index_of(fleet.address(node)));
      };
      const auto first_page_that = [&](auto is_suitable) {
        PageId id{SimulatedFleet::page_count};
        while (!is_suitable(id) && raw(id) < 10'000) id = id + 1;
        return id;
      };
      const PageId theirs = first_page_that([&](PageId id) { return holds(3, id) && holds(4, id); });
      const PageId of_others = first_page_that([&](PageId id) { return !holds(3, id) && !holds(4, id); });
      ASSERT_LT(raw(std::max(theirs, of_others)), 10'000);
      uint64_t written = 0;
      const auto write = [&](PageId id, uint64_t bytes) -> Status {
        log::Tail& tail = fleet.writer().tail();
        for (const Lsn end = tail.end() + bytes; tail.end() < end;) {
          ASSIGN_OR_RETURN(log::Tail::Reservation room, tail.reserve(3 * page::page_bytes, io::after(10s)));
          fleet.model().skip_to(tail.end());
          // Each goes to a new page of that shard, since redo for a hot page takes no room.
          const uint64_t extent_pages = options.layout.extent_pages;
          const uint64_t offset =
              written / extent_pages * extent_pages * shard_count + written % extent_pages;
          tail.append(room, fleet.model().format(id + offset, 100));
          ++written;
        }
        return tail.wait_durable(tail.end(), io::after(10s));
      };

      for (const size_t node : {3, 4})
        are_frozen ? fleet.machine(node).pause() : fleet.node(node).set_flusher_paused(true);
      if (!are_frozen) ASSERT_OK(write(theirs, 3 * options.store_buffer_bytes));
      const uint64_t promised_bytes = options.store_buffer_bytes + page::max_group_bytes;
      EXPECT_OK(write(of_others, promised_bytes + 4 * MiB));
      EXPECT_CODE(write(theirs, promised_bytes + 4 * MiB), Code::overloaded);
    });
  }
}

TEST(Spreading, EverythingSurvivesAPowerCutAndAWipedDisk) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    for (size_t node = 0; node < 6; ++node) fleet.crash(node);
    fleet.machine(4).disk().wipe();
    for (size_t node = 0; node < 6; ++node) ASSERT_OK(fleet.start(node));
    fleet.fail_over();

    EXPECT_OK(fleet.check_all_pages());
    EXPECT_TRUE(fleet.write_until(
        [&] { return pages_on(fleet, {0, 1, 2, 3, 4, 5}) == 3 * fleet.model().pages().size(); }));
  });
}

// Its buffer is so large that only the log's limit gives it a reason to flush.
TEST(Spreading, ANodeWithoutALogKeepsPaceWithTheKeepersLimitAlsoOnceThatIsLowered) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    const size_t store = fleet.add_stopped_store();
    fleet.options(store).log_limit_bytes = 4 * GiB;
    fleet.options(store).store_buffer_bytes = 1 * GiB;
    ASSERT_OK(fleet.start(store));
    ASSERT_TRUE(fleet.settle_on(4));

    for (const uint64_t limit : {8 * MiB, 2 * MiB}) {
      for (size_t keeper = 0; keeper < SimulatedFleet::keeper_count; ++keeper) {
        fleet.stop(keeper);
        fleet.options(keeper).log_limit_bytes = limit;
        ASSERT_OK(fleet.start(keeper));
        pass(10s);
      }
      const Lsn end = fleet.model().end() + limit;
      uint64_t worst_lag = 0;
      ASSERT_TRUE(fleet.write_until([&] {
        const StoreFigures figures = fleet.node(store).store_figures();
        worst_lag = std::max(worst_lag, figures.applied - figures.checkpoint);
        return fleet.model().end() > end;
      }));
      EXPECT_LT(worst_lag, limit / 2);
    }
  });
}

TEST(Spreading, ADirectoryIsRefusedUnderAnotherAddressOrRole) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    spread_over_six(fleet);
    fleet.crash(3);
    fleet.options(3).listen.port = 7001;
    EXPECT_CODE(fleet.start(3), Code::invalid_argument);
    fleet.crash(0);
    fleet.options(0).keepers = fleet.keepers();
    EXPECT_CODE(fleet.start(0), Code::invalid_argument);
  });
}

}  // namespace
}  // namespace spillway::storage
