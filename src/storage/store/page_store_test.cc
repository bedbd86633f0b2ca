#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

constexpr auto demand = page::ReadPriority::demand;

TEST(PageStore, ServesPagesFromMemoryAndThenFromRuns) {
  with_stores([](SimulatedStores& stores) {
    stores.store(0).set_flusher_paused(true);
    stores.write(4, 50);
    EXPECT_OK(stores.check_all_pages(0));
    EXPECT_EQ(stores.metric(0, "store_disk_reads_total"), 0);

    stores.store(0).set_flusher_paused(false);
    ASSERT_TRUE(stores.await_checkpoint(0));
    EXPECT_OK(stores.check_all_pages(0));
    EXPECT_GT(stores.metric(0, "store_disk_reads_total"), 0);
  });
}

TEST(PageStore, ARestartReplaysOnlyFromTheCheckpoint) {
  with_stores([](SimulatedStores& stores) {
    stores.write(4000, 100);
    const Lsn checkpoint = stores.feed(0).progress().checkpoint;
    ASSERT_GT(checkpoint, Lsn{0});
    ASSERT_LT(checkpoint, stores.model().end());
    for (size_t node = 0; node < 3; ++node) stores.crash(node);

    stores.feed(0).free_up_to(checkpoint);
    ASSERT_OK(stores.start(0));
    EXPECT_OK(stores.check_all_pages(0));
  });
}

void expect_reads_lag_and_disk_to_stay_bounded(uint64_t seed) {
  StoreOptions options = SimulatedStores::small_options();
  options.layout = {.extent_pages = 256, .block_bytes = 32 * KiB};
  options.log_limit_bytes = 1 * MiB;
  constexpr uint64_t pages = 512;
  with_stores(
      [&](SimulatedStores& stores) {
        stores.crash(1);
        stores.crash(2);
        for (PageId id{}; raw(id) < pages; id = id + 1) stores.append(stores.model().format(id, 100));
        ASSERT_TRUE(stores.await_checkpoint(0));
        double most_runs = 0;
        for (int round = 0; round < 60; ++round) {
          stores.write(1000, pages);
          most_runs = std::max(most_runs, stores.metric(0, "store_most_runs"));
          ASSERT_LT(stores.model().end() - stores.feed(0).progress().checkpoint,
                    options.log_limit_bytes * 6 / 10);
          ASSERT_LT(stores.metric(0, "store_run_bytes"), 1.34 * pages * page::page_bytes);
        }
        EXPECT_EQ(most_runs, 8);  // These flushes are large.
        EXPECT_GT(stores.metric(0, "store_folds_total"), 0);

        const auto client = stores.connect({0});
        stores.store(0).set_flusher_paused(true);
        pass(1s);
        for (PageId id{}; raw(id) < pages; id = id + 1) {
          const double reads_before = stores.metric(0, "store_disk_reads_total");
          ASSERT_OK(stores.check_page(*client, id));
          ASSERT_LE(stores.metric(0, "store_disk_reads_total") - reads_before, 8);
        }
      },
      options, seed);
}

TEST(PageStore, ReadsLagAndDiskStayBoundedHoweverLongTheLogIs) {
  expect_reads_lag_and_disk_to_stay_bounded(1);
}

TEST(PageStore, NoFlushTakesTheDiskPastItsBoundBeforeAFoldHasBegun) {
  for (const uint64_t seed : {8, 10}) expect_reads_lag_and_disk_to_stay_bounded(seed);
}

TEST(PageStore, OneThatCannotFoldAsFastAsRedoComesFallsBehindAndStopsGrowing) {
  StoreOptions options = SimulatedStores::small_options();
  options.layout = {.extent_pages = 128, .block_bytes = 32 * KiB};
  options.log_limit_bytes = 1 * MiB;
  options.buffer_bytes = 1 * MiB;
  constexpr uint64_t pages = 1024;
  with_stores(
      [&](SimulatedStores& stores) {
        stores.crash(1);
        stores.crash(2);
        for (PageId id{}; raw(id) < pages; id = id + 1) stores.append(stores.model().format(id, 100));
        ASSERT_TRUE(stores.await_checkpoint(0));
        stores.machine(0).disk().set_delay({20ms, 20ms});
        stores.write(60'000, pages);
        double most_bytes = 0;
        for (const io::Deadline end = io::after(600s);
             stores.feed(0).progress().checkpoint < stores.model().end(); pass(20ms)) {
          ASSERT_LT(io::now(), end);
          most_bytes = std::max(most_bytes, stores.metric(0, "store_run_bytes"));
        }
        EXPECT_GT(most_bytes, 0);
        EXPECT_LT(most_bytes / (pages * page::page_bytes), 1.5);
      },
      options);
}

// Like a large store: the buffer has a few KiB for each extent, and every extent is busy.
TEST(PageStore, WithLittleBufferForEachExtentItWritesLittleForEachByteOfRedo) {
  StoreOptions options = SimulatedStores::small_options();
  options.layout = {.extent_pages = 256, .block_bytes = 64 * KiB};
  options.buffer_bytes = 160 * KiB;
  options.log_limit_bytes = 4 * MiB;
  constexpr uint64_t pages = 16 * 256;
  with_stores(
      [&](SimulatedStores& stores) {
        stores.crash(1);
        stores.crash(2);
        for (PageId id{}; raw(id) < pages; id = id + 1) stores.append(stores.model().format(id, 20));
        ASSERT_TRUE(stores.await_checkpoint(0));
        const Lsn start = stores.model().end();
        const double written_before = stores.metric(0, "store_disk_written_bytes_total");
        double most_runs = 0;
        for (int round = 0; round < 2000; ++round) {
          for (int change = 0; change < 50; ++change) {
            stores.append(stores.model().change(PageId{stores.simulation().random().below(pages)}));
          }
          pass(10ms);
          if (round % 25 == 0) most_runs = std::max(most_runs, stores.metric(0, "store_most_runs"));
        }
        EXPECT_LT(stores.metric(0, "store_disk_written_bytes_total") - written_before,
                  4 * static_cast<double>(stores.model().end() - start));
        EXPECT_GT(most_runs, 8);
        EXPECT_LE(most_runs, 16);
        stores.crash(0);
        ASSERT_OK(stores.start(0));
        EXPECT_OK(stores.check_all_pages(0));
      },
      options);
}

TEST(PageStore, RowsThatRepeatThemselvesTakeLessDisk) {
  const auto written_for = [](bool compressible) {
    double bytes = 0;
    with_stores([&](SimulatedStores& stores) {
      stores.model().set_compressible_values(compressible);
      stores.store(0).set_flusher_paused(true);
      for (PageId id{}; raw(id) < 160; id = id + 1) stores.append(stores.model().format(id, 100));
      pass(1s);
      stores.store(0).set_flusher_paused(false);
      ASSERT_TRUE(stores.await_checkpoint(0));
      bytes = stores.metric(0, "store_disk_written_bytes_total");
      EXPECT_OK(stores.check_all_pages(0));
    });
    return bytes;
  };
  EXPECT_LT(written_for(true), written_for(false) * 2 / 3);
}

TEST(PageStore, CompressedAndPlainFramesGoThroughMergesRestartsAndCopies) {
  StoreOptions options = SimulatedStores::small_options();
  options.layout = {.extent_pages = 64, .block_bytes = 32 * KiB};  // So that redo, too, fills several blocks.
  with_stores(
      [](SimulatedStores& stores) {
        for (int round = 0; round < 12; ++round) {
          stores.model().set_compressible_values(round % 3 != 2);
          stores.write(1500, 100);
          stores.crash(0);
          if (round % 6 == 5) stores.machine(0).disk().wipe();
          ASSERT_OK(stores.start(0));
          ASSERT_TRUE(stores.await_checkpoint(0));
          ASSERT_OK(stores.check_all_pages(0));
          stores.free_log();
        }
        EXPECT_GT(stores.metric(0, "store_copied_extents_total"), 0);
        EXPECT_OK(stores.check_all_pages(1));
      },
      options);
}

TEST(PageStore, ItTakesRedoAndAnswersBeforeItHasReadAllItsIndexes) {
  with_stores([](SimulatedStores& stores) {
    stores.crash(1);
    stores.crash(2);
    constexpr uint64_t pages = 300 * 16;
    for (PageId id{}; raw(id) < pages; id = id + 1) stores.append(stores.model().format(id, 1));
    stores.write(3000, pages);
    stores.crash(0);
    stores.write(500, pages);
    stores.machine(0).disk().set_delay({50ms, 50ms});
    ASSERT_OK(stores.start(0));

    const auto client = stores.connect({0});
    for (PageId id{}; raw(id) < 10 * 16; id = id + 16) EXPECT_OK(stores.check_page(*client, id));
    EXPECT_EQ(stores.metric(0, "store_applied_position"), raw(stores.model().end()));
    EXPECT_GT(stores.metric(0, "store_unloaded_extents"), 100);
    stores.machine(0).disk().set_delay({20us, 300us});
    EXPECT_OK(stores.check_all_pages(0));
  });
}

TEST(PageStore, FreedPagesLeaveTheDiskAndTheListOfVersions) {
  with_stores([](SimulatedStores& stores) {
    constexpr uint64_t pages = 1600;
    for (PageId id{}; raw(id) < pages; id = id + 1) stores.append(stores.model().format(id, 100));
    ASSERT_TRUE(stores.await_checkpoint(0));
    const uint64_t full_bytes = stores.machine(0).disk().used_bytes();
    for (PageId id{}; raw(id) < pages; id = id + 1) {
      if (raw(id) % 16 != 0) stores.append(stores.model().free(id));
    }
    EXPECT_OK(stores.check_all_pages(0));

    pass(30s);
    EXPECT_EQ(stores.metric(0, "store_pages"), pages / 16);
    EXPECT_LT(stores.machine(0).disk().used_bytes(), full_bytes / 4);
    stores.crash(0);
    ASSERT_OK(stores.start(0));
    EXPECT_OK(stores.check_all_pages(0));
    stores.write(2000, pages);
    EXPECT_OK(stores.check_all_pages(0));
  });
}

TEST(PageStore, EvenASingleFreedPageLeavesItsRunWithinADay) {
  with_stores([](SimulatedStores& stores) {
    for (PageId id{}; raw(id) < 16; id = id + 1) stores.append(stores.model().format(id, 100));
    ASSERT_TRUE(stores.await_checkpoint(0));
    stores.append(stores.model().free(PageId{3}));
    ASSERT_TRUE(stores.await_checkpoint(0));
    stores.crash(0);
    ASSERT_OK(stores.start(0));
    pass(1min);
    EXPECT_EQ(stores.metric(0, "store_folds_total"), 0);
    pass(25h);
    EXPECT_EQ(stores.metric(0, "store_folds_total"), 1);
  });
}

TEST(PageStore, AHotPageIsNotRebuiltFromAllItsRedo) {
  StoreOptions options = SimulatedStores::small_options();
  options.log_limit_bytes = 1 * GiB;
  with_stores(
      [](SimulatedStores& stores) {
        stores.write(10'000, 1);
        pass(10ms);
        EXPECT_OK(stores.check_page(*stores.connect({0}), PageId{0}));

        EXPECT_EQ(stores.metric(0, "store_flushes_total"), 0);
        EXPECT_LT(stores.metric(0, "store_rebuild_bytes_total"), 64 * KiB);
        EXPECT_LT(stores.metric(0, "store_buffered_bytes"), 64 * KiB);
      },
      options);
}

TEST(PageStore, ServesAnEarlierVersionUntilItHasBeenFoldedAndThenSaysSo) {
  with_stores([](SimulatedStores& stores) {
    const PageId id{3};
    stores.append(stores.model().format(id, 0));
    stores.append(stores.model().change(id));
    const Lsn earlier = stores.model().version(id);
    stores.append(stores.model().change(id));

    const auto client = stores.connect({0});
    page::Page page;
    ASSERT_OK(client->read(id, earlier, page, demand, io::after(1s)));
    EXPECT_EQ(page.lsn(), earlier);

    ASSERT_TRUE(stores.await_checkpoint(0));
    EXPECT_CODE(client->read(id, earlier, page, demand, io::after(1s)), Code::conflict);
  });
}

TEST(PageStore, ListsNoVersionsBeforeItHasAppliedTheSettledEnd) {
  with_stores([](SimulatedStores& stores) {
    stores.write(100, 10);
    stores.feed(0).hold(true);
    stores.append(stores.model().change(PageId{1}));

    std::array<Lsn, 10> versions{};
    EXPECT_CODE(stores.connect({0})->read_versions(PageId{0}, stores.model().end(), versions, io::after(1s)),
                Code::timed_out);
    stores.feed(0).hold(false);
    EXPECT_OK(stores.check_all_pages(0));
  });
}

TEST(PageStore, AnswersNoPrimaryUntilItIsAdmitted) {
  with_stores([](SimulatedStores& stores) {
    stores.append(stores.model().change(PageId{1}));
    stores.feed(0).admit(false);
    EXPECT_CODE(stores.check_page(*stores.connect({0}), PageId{1}, 1s), Code::timed_out);
    stores.feed(0).admit(true);
    EXPECT_OK(stores.check_all_pages(0));
  });
}

TEST(PageStore, WithItsFlusherStalledItServesAllThatItPromisedToApply) {
  with_stores([](SimulatedStores& stores) {
    stores.crash(1);
    stores.crash(2);
    stores.store(0).set_flusher_paused(true);
    PageId next{};
    const auto add_page = [&] { stores.append(stores.model().format(std::exchange(next, next + 1), 100)); };
    while (stores.model().end() + page::page_bytes < stores.feed(0).progress().can_apply_until) {
      add_page();
      pass(3ms);
    }
    EXPECT_OK(stores.check_all_pages(0));

    for (int more = 0; more < 500; ++more) add_page();
    pass(1s);
    EXPECT_LT(stores.metric(0, "store_applied_position"), raw(stores.model().end()));
    EXPECT_EQ(stores.feed(0).progress().checkpoint, Lsn{0});

    stores.store(0).set_flusher_paused(false);
    EXPECT_TRUE(stores.await_checkpoint(0));
  });
}

Status restart_without_flusher(SimulatedStores& stores) {
  stores.crash(0);
  stores.feed(0).hold(true);
  RETURN_IF_ERROR(stores.start(0));
  stores.store(0).set_flusher_paused(true);
  stores.feed(0).hold(false);
  return {};
}

// A busy page takes little room while the log comes in small pieces, and far more in a replay.
TEST(PageStore, AfterARestartWithItsFlusherStalledItAppliesAllThatItHadBefore) {
  with_stores([](SimulatedStores& stores) {
    stores.crash(1);
    stores.crash(2);
    stores.store(0).set_flusher_paused(true);
    const auto write = [&](PageId id) {
      stores.append(stores.model().format(id, 100));
      pass(3ms);
    };
    for (uint64_t change = 0; change < 40'000; ++change) {
      stores.append(stores.model().change(PageId{change / 4000}));
      if (change % 20 == 0) pass(3ms);
      if (change == 10) stores.feed(0).end_batch_here();  // A small batch need not be the end of the log.
    }
    for (PageId id{10}; stores.model().end() + page::page_bytes < stores.feed(0).progress().can_apply_until;
         id = id + 1)
      write(id);

    ASSERT_OK(restart_without_flusher(stores));
    EXPECT_OK(stores.check_all_pages(0));
    EXPECT_EQ(stores.metric(0, "store_flushes_total"), 0);
  });
}

// Each page takes a few KiB the first time, and a whole batch in the replay: twenty times as much.
TEST(PageStore, AReplayWithoutFlushesFitsHoweverBusyThePagesWere) {
  StoreOptions options = SimulatedStores::small_options();
  options.buffer_bytes = 4 * MiB;
  const auto story = [](SimulatedStores& stores) {
    stores.crash(1);
    stores.crash(2);
    stores.store(0).set_flusher_paused(true);
    const auto append = [&](Bytes group) { stores.feed(0).append(group); };
    for (PageId id{}; raw(id) < 420; id = id + 1) {
      const Lsn start = stores.model().end();
      append(stores.model().format(id, 20));
      pass(10ms);
      while (stores.model().end() - start < MemoryFeed::batch_bytes) append(stores.model().format(id, 20));
      append(stores.model().change(id));
      stores.feed(0).end_batch_here();
      pass(10ms);
    }
    ASSERT_OK(stores.check_all_pages(0));
    ASSERT_LT(stores.metric(0, "store_buffered_bytes"), stores.options().buffer_bytes);

    ASSERT_OK(restart_without_flusher(stores));
    EXPECT_OK(stores.check_all_pages(0));

    stores.store(0).set_flusher_paused(false);
    ASSERT_TRUE(stores.await_checkpoint(0));
    ASSERT_OK(restart_without_flusher(stores));
    EXPECT_OK(stores.check_all_pages(0));
  };
  with_stores(story, options);
}

TEST(PageStore, AReplayWithoutFlushesFitsAfterTheBufferWasLowered) {
  StoreOptions options = SimulatedStores::small_options();
  options.buffer_bytes = 128 * MiB;
  const auto story = [](SimulatedStores& stores) {
    stores.crash(1);
    stores.crash(2);
    stores.store(0).set_flusher_paused(true);
    for (PageId id{}; stores.model().end() < Lsn{72 * MiB}; id = id + 1) {
      stores.append(stores.model().format(id, 100));
      pass(1ms);
    }
    pass(10s);
    ASSERT_EQ(stores.store(0).figures().applied, stores.model().end());

    stores.options().buffer_bytes = 1 * MiB;
    ASSERT_OK(restart_without_flusher(stores));
    pass(60s);
    EXPECT_EQ(stores.store(0).figures().applied, stores.model().end());
    ASSERT_OK(restart_without_flusher(stores));
    pass(60s);
    EXPECT_EQ(stores.store(0).figures().applied, stores.model().end());

    // Once that redo is on the disk, it is held to the new size.
    stores.store(0).set_flusher_paused(false);
    ASSERT_TRUE(stores.await_checkpoint(0));
    pass(5s);
    EXPECT_EQ(BufferRecord::open(stores.machine(0).disk(), stores.options()).largest_bytes(), 1 * MiB);
  };
  with_stores(story, options);
}

// Redo takes less room in a buffer than in the log, and none for a hot page. A limit that followed the
// free room would recede for ever, and the writer would be slowed to a trickle but never refused.
TEST(PageStore, WithItsBufferFullWhatItPromisesToApplyStandsStill) {
  with_stores([](SimulatedStores& stores) {
    stores.store(0).set_flusher_paused(true);
    for (PageId id{}; raw(id) < 100; id = id + 1) stores.append(stores.model().format(id, 100));
    pass(1s);
    ASSERT_GT(stores.metric(0, "store_buffered_bytes"), stores.options().buffer_bytes);
    const Lsn limit = stores.feed(0).progress().can_apply_until;
    stores.write(2000, 100);
    EXPECT_EQ(stores.feed(0).progress().can_apply_until, limit);

    stores.store(0).set_flusher_paused(false);
    pass(1s);
    EXPECT_GT(stores.feed(0).progress().can_apply_until, stores.model().end() + page::max_group_bytes);
  });
}

TEST(PageStore, AFullDiskHoldsTheCheckpointUntilThereIsRoom) {
  with_stores([](SimulatedStores& stores) {
    stores.write(200, 20);
    ASSERT_TRUE(stores.await_checkpoint(0));
    io::SimulatedDisk& disk = stores.machine(0).disk();
    disk.set_capacity(disk.used_bytes());

    stores.write(2000, 300);
    pass(5s);
    EXPECT_LT(stores.feed(0).progress().checkpoint, stores.model().end());
    EXPECT_OK(stores.check_all_pages(0));

    disk.set_capacity(1 * GiB);
    EXPECT_TRUE(stores.await_checkpoint(0));
    EXPECT_OK(stores.check_all_pages(0));
  });
}

TEST(PageStore, AFailedSyncStopsTheNode) {
  with_stores([](SimulatedStores& stores) {
    stores.machine(0).disk().fail_next_sync();
    stores.write(100, 20);
    pass(5s);
    EXPECT_FALSE(stores.machine(0).halt_reason().ok());
    EXPECT_EQ(stores.feed(0).progress().checkpoint, Lsn{0});
  });
}

TEST(PageStore, RefusesTheFilesOfAnotherClusterAndLeavesThemAlone) {
  with_stores([](SimulatedStores& stores) {
    stores.write(200, 20);
    ASSERT_TRUE(stores.await_checkpoint(0));
    for (size_t node = 0; node < 3; ++node) stores.crash(node);
    stores.feed(0).free_up_to(stores.model().end());

    stores.options().cluster = ClusterId{8};
    EXPECT_CODE(stores.start(0), Code::invalid_argument);
    stores.options().cluster = SimulatedStores::cluster;
    ASSERT_OK(stores.start(0));
    EXPECT_OK(stores.check_all_pages(0));
  });
}

TEST(PageStore, AMalformedRequestEndsOnlyItsOwnConnection) {
  with_stores([](SimulatedStores& stores) {
    stores.write(100, 20);
    const std::string too_many = encode_request(RequestId{1}, bytes_of(VersionsRequest{.count = UINT64_MAX}));
    for (const io::Message& message : {io::Message{io::type_of(MessageKind::read_page), "short"},
                                       io::Message{io::type_of(MessageKind::read_versions), too_many},
                                       io::Message{999, "of no known kind"}}) {
      const auto channel = must(io::Channel::connect(stores.simulation().environment(), stores.address(0),
                                                     stores.cluster, io::Service::pages, io::after(1s)));
      ASSERT_OK(channel->send(message, io::after(1s)));
      EXPECT_FALSE(must(Reply::parse(must(channel->receive(io::after(1s))))).refusal.ok());
      EXPECT_CODE(channel->receive(io::after(1s)), Code::unavailable);
    }
    EXPECT_OK(stores.check_all_pages(0));
  });
}

}  // namespace
}  // namespace spillway::storage
