
#include "page/page_editor.h"
#include "spillway/online.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class Folding : public Story {
 protected:
  const TestOptions options_{.frames = 96, .tail_bytes = 4 * MiB, .limits = tiny_limits};
  const Rows loaded_ = numbered_rows(0, 900, 2000);
  const std::string damaged_row_ = std::string(3000, 'd');

  // Commits `loaded_` as an overlay, under the tree's exclusive lock, and leaves no room in the log to fold
  // it.
  void commit_with_a_stuck_fold(TreeId tree = first_tree) {
    commit_rows({{key_of(0), "old"}}, tree);
    Client loader = client();
    CHECK_OK(loader.start().lock_tree(tree, LockMode::exclusive));
    CHECK_OK(loader.put_all(loaded_, tree));
    CHECK_OK(loader.commit([&] { leave_room(0); }));
    CHECK(database().metric("overlay_folds_in_background") == 1);
  }

  // Leaves a new primary with a fold that cannot end, since a leaf of its base is quarantined.
  TreeId tree_with_a_fold_that_damage_stops() {
    const TreeId tree = commit_new_tree();
    for (uint64_t number = 850; number < 860; ++number) commit_rows({{key_of(number), damaged_row_}}, tree);
    commit_with_a_stuck_fold(tree);
    database().storage().forge_reads([this](page::Page& page) {
      for (size_t i = 0; page.is_leaf() && i < page.size(); ++i) {
        if (page.value(i).starts_with(damaged_row_) && page.key(i).ends_with(key_of(859))) {
          page::PageEditor(page).quarantine();
        }
      }
    });
    database().recover();
    let_others_run();
    CHECK(database().metric("overlay_folds_in_background") == 1);
    return tree;
  }

  void leave_room(uint64_t bytes) {
    log::Tail& tail = database().storage().tail();
    tail.set_space_limit({.refuse_from = tail.end() + bytes, .cause = "the log is at its limit"});
  }

  void finish_fold() {
    leave_room(1 * GiB);
    while (database().metric("overlay_folds_in_background") > 0) CHECK_OK(io::sleep_for(10ms));
  }

  // A wait that would never end fails as timed_out.
  Client impatient_client(Isolation isolation = Isolation::read_committed) {
    Client impatient = client();
    impatient.start(isolation).begin_statement({.timeout = 5s});
    return impatient;
  }
};

TEST_F(Folding, WhileTheLogIsFullReadsGoOnAndWritesAreRefused) {
  tell(options_, [&] {
    const TreeId tree = commit_new_tree();
    commit_with_a_stuck_fold(tree);
    EXPECT_TRUE(impatient_client().rows(tree) == loaded_);
    EXPECT_CODE(impatient_client().put(tree, key_of(899), "newer"), Code::overloaded);
    EXPECT_CODE(impatient_client().truncate_tree(tree), Code::overloaded);
    finish_fold();
    EXPECT_TRUE(committed_rows(tree) == loaded_);
  });
}

TEST_F(Folding, ThatDamageHasStoppedDoesNotKeepItsTreeFromBeingDropped) {
  tell(options_, [&] {
    const TreeId tree = tree_with_a_fold_that_damage_stops();
    {
      Client dropper = impatient_client();
      ASSERT_OK(dropper.lock_tree_before_dropping(tree, LockMode::exclusive, {&tree, 1}));
      ASSERT_OK(dropper.drop_tree(tree));
      ASSERT_OK(dropper.commit());
    }
    finish_fold();
    while (database().metric("trees_to_free") > 0) ASSERT_OK(io::sleep_for(10ms));
    EXPECT_EQ(must(database()->verify()).trees, 1);
    database().recover();
    EXPECT_CODE(impatient_client().put(tree, "key", ""), Code::not_found);
  });
}

TEST_F(Folding, ThatDamageHasStoppedEndsWithATruncation) {
  // With an erasure, the larger one has an overlay of its own.
  for (const uint64_t rows : {2, 200}) {
    tell(options_, [&] {
      const TreeId tree = tree_with_a_fold_that_damage_stops();
      Rows expected = numbered_rows(0, rows, 1000);
      {
        Client older = client(), writer = impatient_client();
        older.start(Isolation::snapshot).value("takes the snapshot");
        ASSERT_OK(writer.truncate_tree(tree));
        ASSERT_OK(writer.put_all(expected, tree));
        ASSERT_OK(writer.erase(tree, key_of(0)));
        ASSERT_OK(writer.commit());
        let_others_run();
        EXPECT_EQ(older.value(key_of(898), tree), loaded_.at(key_of(898)));
      }
      expected.erase(key_of(0));
      finish_fold();
      EXPECT_TRUE(committed_rows(tree) == expected);
      database().recover();
      EXPECT_TRUE(committed_rows(tree) == expected);
    });
  }
}

TEST_F(Folding, ThatDamageHasStoppedLetsATruncationWriteTheKeysOfTheDamagedLeaf) {
  for (const Isolation isolation : {Isolation::read_committed, Isolation::snapshot}) {
    tell(options_, [&] {
      const TreeId tree = tree_with_a_fold_that_damage_stops();
      Client writer = impatient_client(isolation);
      ASSERT_OK(writer.truncate_tree(tree));
      ASSERT_OK(writer.put(tree, key_of(859), "new"));
      ASSERT_OK(writer.commit());
      EXPECT_TRUE((committed_rows(tree) == Rows{{key_of(859), "new"}}));
    });
  }
}

TEST_F(Folding, IsNoConflictForASerializableReader) {
  tell(options_, [&] {
    const TreeId other = commit_new_tree();
    commit_with_a_stuck_fold();
    Client reader = client(), scanner = client();
    EXPECT_EQ(reader.start(Isolation::serializable).value(key_of(0)), loaded_.at(key_of(0)));
    EXPECT_TRUE(scanner.start(Isolation::serializable).rows(first_tree) == loaded_);
    finish_fold();
    for (Client* each : {&reader, &scanner}) {
      ASSERT_OK(each->put(other, each == &reader ? "reader" : "scanner", ""));
      EXPECT_OK(each->commit());
    }
  });
}

TEST_F(Folding, OfOneRowByItsLockerIsNoConflictEither) {
  for (const bool changes : {false, true}) {
    tell(options_, [&] {
      const TreeId other = commit_new_tree();
      const TreeId tree = commit_new_tree();
      commit_with_a_stuck_fold(tree);
      let_others_run();
      leave_room(1 * GiB);  // The fold rests before its next attempt.
      Client reader = impatient_client(Isolation::serializable), locker = impatient_client();
      EXPECT_EQ(reader.value(key_of(851), tree), loaded_.at(key_of(851)));
      std::string value;
      ASSERT_OK(locker.get_for_update(tree, key_of(851), value));
      if (changes) ASSERT_OK(locker.put(tree, key_of(851), "changed"));
      ASSERT_OK(locker.commit());
      ASSERT_OK(reader.put(other, "reader", ""));
      EXPECT_EQ(reader.commit().code(), changes ? Code::conflict : Code::ok);
    });
  }
}

TEST_F(Folding, HidesNoChangeFromASerializableReader) {
  for (const std::string_view change : {"put", "put back", "erase", "insert"}) {
    tell(options_, [&] {
      const TreeId other = commit_new_tree();
      commit_with_a_stuck_fold();
      Client scanner = client(), writer = client();
      EXPECT_TRUE(scanner.start(Isolation::serializable).rows(first_tree) == loaded_);
      finish_fold();
      if (change == "erase") {
        ASSERT_OK(writer.start().erase(first_tree, key_of(0)));
        ASSERT_OK(writer.commit());
      } else {
        commit_rows({{change == "insert" ? "new" : key_of(0), "changed"}});
      }
      if (change == "put back") commit_rows({{key_of(0), loaded_.at(key_of(0))}});
      ASSERT_OK(scanner.put(other, "scanner", ""));
      EXPECT_TRUE(scanner.commit().is(Code::conflict)) << change;
    });
  }
}

TEST_F(Folding, GoesOnIfTheDropThatHasWithdrawnItFails) {
  tell(options_, [&] {
    const TreeId tree = tree_with_a_fold_that_damage_stops();
    commit_rows({{key_of(1), "newer"}}, tree);
    Client dropper = impatient_client();
    ASSERT_OK(dropper.drop_tree(tree));
    leave_room(0);
    EXPECT_CODE(dropper.commit(), Code::overloaded);

    database().storage().forge_reads({});
    finish_fold();
    EXPECT_EQ(database().metric("overlays_folded_total"), 1);
    Rows expected = loaded_;
    expected[key_of(1)] = "newer";
    EXPECT_TRUE(committed_rows(tree) == expected);
  });
}

TEST_F(Folding, ADropGetsItsTurnAmongLargeCommitsThatNeverPause) {
  for (const bool keep_their_sessions : {true, false}) {
    tell(options_, [&] {
      const TreeId tree = commit_new_tree();
      commit_rows({{key_of(9999), "old"}}, tree);
      bool is_over = false;
      meanwhile([&] {
        while (!is_over && io::sleep_for(20ms).ok()) leave_room(1 * GiB);
      });
      for (uint64_t index = 0; index < 4; ++index) {
        meanwhile([&, index] {
          Client batch = client();
          while (!is_over) {
            if (!keep_their_sessions) batch = client();
            CHECK_OK(batch.start().put_all(numbered_rows(index * 100, 60, 2000), tree));
            CHECK_OK(io::sleep_for(100ms + 130ms * index));
            // The fold begins once the lock is free, and lasts for longer than the drop takes to notice.
            CHECK_OK(batch.commit([&] { leave_room(is_over ? 1 * GiB : 0); }));
          }
        });
      }
      Client ddl = client();
      ddl.start().begin_statement({.timeout = 30s});
      EXPECT_OK(ddl.lock_tree_before_dropping(tree, LockMode::exclusive, {&tree, 1}));
      EXPECT_EQ(database().metric("overlay_folds_in_background"), 0);
      ddl.rollback();
      is_over = true;
      leave_room(1 * GiB);
      join_others();
    });
  }
}

// Row 0 has an older value in the base, and the others are new.
TEST_F(Folding, IsNoConflictForASnapshotThatHasTheLargeCommit) {
  tell(options_, [&] {
    commit_with_a_stuck_fold();
    Client writer = client();
    EXPECT_EQ(writer.start(Isolation::snapshot).value(key_of(0)), loaded_.at(key_of(0)));
    leave_room(1 * GiB);
    std::string value;
    EXPECT_OK(client().start().get_for_update(first_tree, key_of(899), value));  // It moves the row.
    finish_fold();
    for (const uint64_t row : {0, 500, 899}) EXPECT_OK(writer.put(first_tree, key_of(row), "newer")) << row;
    EXPECT_OK(writer.commit());
  });
}

TEST_F(Folding, NorIsALockOnARowThatItHasPassed) {
  tell(options_, [&] {
    commit_with_a_stuck_fold();
    Client earlier = client();
    earlier.start(Isolation::snapshot).value(key_of(0));
    leave_room(500 * KiB);
    CHECK_OK(io::sleep_for(10s));
    Client later = client();
    later.start(Isolation::snapshot).value(key_of(0));

    leave_room(1 * GiB);
    std::string value;
    for (const uint64_t row : {0, 1})
      EXPECT_OK(client().start().get_for_update(first_tree, key_of(row), value));
    commit_rows({{key_of(2), loaded_.at(key_of(2))}, {key_of(3), "changed"}});
    EXPECT_EQ(database().metric("overlay_folds_in_background"), 1);
    finish_fold();
    EXPECT_EQ(committed_rows().at(key_of(0)), loaded_.at(key_of(0)));
    EXPECT_OK(earlier.put(first_tree, key_of(0), "newer"));
    EXPECT_OK(later.put(first_tree, key_of(1), "newer"));
    for (Client* writer : {&earlier, &later}) {
      for (const uint64_t row : {2, 3})
        EXPECT_CODE(writer->put(first_tree, key_of(row), "lost"), Code::conflict);
      writer->rollback();
    }
  });
}

// The fold and the locks wait for room in the log, each with its copy of a row.
TEST_F(Folding, NorIsALockOnARowThatItIsCopying) {
  tell(options_, [&] {
    commit_with_a_stuck_fold();
    Client writer = client();
    writer.start(Isolation::snapshot).value(key_of(0));
    const Lsn stuck_at = database().storage().tail().end();
    leave_room(1000 * KiB);
    while (database().storage().tail().end() < stuck_at + 700 * KiB) CHECK_OK(io::sleep_for(1ms));
    leave_room(0);
    CHECK_OK(io::sleep_for(100ms));
    io::TaskGroup lockers(machine());
    for (uint64_t row = 0; row < loaded_.size(); row += 10) {
      lockers.spawn([&, row] {
        std::string value;
        EXPECT_OK(client().start().get_for_update(first_tree, key_of(row), value));
      });
    }
    let_others_run();
    finish_fold();
    lockers.join();
    int conflicts = 0;
    for (uint64_t row = 0; row < loaded_.size(); row += 10)
      conflicts += writer.put(first_tree, key_of(row), "newer").is(Code::conflict) ? 1 : 0;
    EXPECT_EQ(conflicts, 0);
  });
}

// Rows this short make several groups of each batch, and the log fills up between any two groups of a fold or
// a lock.
TEST_F(Folding, NorIsAFoldOrALockThatAFullLogHasInterrupted) {
  for (uint64_t room = 2 * KiB; room < 200 * KiB; room += room / 2) {
    tell(options_, [&] {
      commit_rows({{key_of(0), "old"}});
      Client loader = client();
      CHECK_OK(loader.start().lock_tree(first_tree, LockMode::exclusive));
      CHECK_OK(loader.put_all(numbered_rows(0, 3000, 20)));
      CHECK_OK(loader.commit([&] { leave_room(0); }));
      Client writer = client();
      writer.start(Isolation::snapshot).value(key_of(0));
      leave_room(room);
      CHECK_OK(io::sleep_for(10s));
      std::string value;
      client().start().get_for_update(first_tree, key_of(2999), value).status().ignore();
      finish_fold();
      int conflicts = 0;
      for (uint64_t row = 99; row < 3000; row += 100)
        conflicts += writer.put(first_tree, key_of(row), "newer").is(Code::conflict) ? 1 : 0;
      EXPECT_EQ(conflicts, 0) << room;
    });
  }
}

// The copy of row 0 changes no byte, and that of the others is logged as two patches.
TEST_F(Folding, NorIsACopyThatTakesSeveralEditsOrChangesNothing) {
  tell(options_, [&] {
    commit_rows(loaded_);
    Rows changed = loaded_;
    for (auto& [key, value] : changed) {
      if (key != key_of(0)) value.front() = value.back() = '!';
    }
    Client loader = client();
    CHECK_OK(loader.start().put_all(changed));
    Client older = client();
    older.start(Isolation::snapshot).value(key_of(0));
    CHECK_OK(loader.commit([&] { leave_room(0); }));
    ASSERT_EQ(database().metric("overlay_folds_in_background"), 1);
    Client writer = client();
    writer.start(Isolation::snapshot).value(key_of(0));
    leave_room(1 * GiB);
    std::string value;
    EXPECT_OK(client().start().get_for_update(first_tree, key_of(899), value));
    finish_fold();
    for (const uint64_t row : {0, 1, 899}) {
      EXPECT_CODE(older.put(first_tree, key_of(row), "lost"), Code::conflict);
      EXPECT_OK(writer.put(first_tree, key_of(row), "newer")) << row;
    }
  });
}

TEST_F(Folding, NorIsTheCopyThatANewPrimaryRepeats) {
  tell(options_, [&] {
    commit_with_a_stuck_fold();
    leave_room(500 * KiB);
    CHECK_OK(io::sleep_for(10s));
    database().recover();
    leave_room(0);
    Client writer = client();
    writer.start(Isolation::snapshot).value(key_of(0));
    finish_fold();
    for (uint64_t row = 0; row < loaded_.size(); row += 50)
      EXPECT_OK(writer.put(first_tree, key_of(row), "newer")) << row;
  });
}

// Each leaf that the fold fills is split off the one before, so its history is all of the fold so far. That
// is on disk, where each read takes a millisecond, so the time counts the reads.
TEST_F(Folding, IsToldFromAChangeWithAFewReadsForEachRow) {
  constexpr uint64_t row_count = 6000;
  for (const uint64_t stride : {1, 7919}) {
    tell({.tail_bytes = 1 * MiB, .limits = {.write_set_bytes = 256 * KiB}}, [&] {
      const TreeId elsewhere = commit_new_tree();
      commit_rows({{key_of(0), "old"}});
      Client loader = client();
      ASSERT_OK(loader.start().put_all(numbered_rows(0, row_count, 200)));
      ASSERT_OK(loader.commit([&] { leave_room(0); }));
      Client writer = client();
      writer.start(Isolation::snapshot).value(key_of(0));
      finish_fold();
      for (int trees = 0; trees < 300; ++trees) commit_new_tree();  // The catalog has a history too.
      for (uint64_t batch = 0; batch < 200; ++batch)
        commit_rows(numbered_rows(batch * 10, 10, 1000), elsewhere);

      machine().disk().set_delay({1ms, 1ms});
      const io::Instant start = io::now();
      for (uint64_t i = 0; i < row_count - 1; ++i)
        ASSERT_OK(writer.erase(first_tree, key_of((i + 1) * stride % row_count)));
      EXPECT_THAT((io::now() - start) / 1ms, testing::AllOf(testing::Ge(1), testing::Lt(int{row_count})))
          << stride;

      // The writer remembers the fold's edit of this row, which is no longer the last.
      commit_rows({{key_of(0), "changed"}});
      EXPECT_CODE(writer.erase(first_tree, key_of(0)), Code::conflict);
    });
  }
}

TEST_F(Folding, HidesNoChangeThatCameAfterTheSnapshot) {
  for (const bool is_folded_first : {false, true}) {
    tell(options_, [&] {
      commit_with_a_stuck_fold();
      Client writer = client();
      writer.start(Isolation::snapshot).value(key_of(0));
      is_folded_first ? finish_fold() : leave_room(1 * GiB);
      const auto erase = [&](uint64_t row) {
        Client eraser = client();
        CHECK_OK(eraser.start().erase(first_tree, key_of(row)));
        CHECK_OK(eraser.commit());
      };
      commit_rows({{key_of(0), "old"}, {key_of(899), "changed"}, {key_of(898), "changed and changed back"}});
      erase(897);
      erase(896);
      for (const uint64_t row : {898, 896}) commit_rows({{key_of(row), loaded_.at(key_of(row))}});
      commit_rows(numbered_rows(800, 50, 1500));  // Another large one.
      finish_fold();
      for (const uint64_t row : {0, 899, 898, 897, 896, 800})
        EXPECT_CODE(writer.put(first_tree, key_of(row), "lost"), Code::conflict) << row;
    });
  }
}

TEST_F(Folding, LeavesOfTheBaseAreStillFetchedAhead) {
  tell(options_, [&] {
    for (uint64_t first = 1000; first < 2000; first += 5) commit_rows(numbered_rows(first, 5, 2000));
    commit_with_a_stuck_fold();
    Client payer = impatient_client();
    size_t missing = 0;
    for (uint64_t number = 1000; number < 2000; number += 50)
      missing += payer.prefetch(first_tree, key_of(number));
    EXPECT_GT(missing, 0);
    finish_fold();
  });
}

TEST_F(Folding, DoesNotDisplaceTheHotPages) {
  tell(options_, [&] {
    const TreeId hot = commit_new_tree();
    const Rows hot_rows = numbered_rows(0, 200, 2000);
    commit_rows(hot_rows, hot);
    commit_with_a_stuck_fold();
    const auto misses_of_hot_rows = [&] {
      const uint64_t before = database()->statistics().storage_reads;
      for (const auto& [key, value] : hot_rows) client().start().value(key, hot);
      return database()->statistics().storage_reads - before;
    };
    for (int round = 0; round < 5; ++round) misses_of_hot_rows();
    finish_fold();
    // Of 26 leaves. A few give way while the pages of the fold wait for their redo.
    EXPECT_LT(misses_of_hot_rows(), 13);
  });
}

TEST_F(Folding, ABuildThatWaitsForItIsToldWhenItIsRefused) {
  tell(options_, [&] {
    commit_with_a_stuck_fold();
    Client builder = client();
    const ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    EXPECT_CODE(feed.is_busy(), Code::overloaded);
    finish_fold();
    EXPECT_FALSE(must(feed.is_busy()));
  });
}

// The history is on disk, where each read takes a millisecond, so the time counts the reads.
TEST_F(Folding, ABuildFollowsRowsThatLeaveTheOverlayWithAFewReadsForEach) {
  constexpr uint64_t row_count = 12'000;
  tell({.tail_bytes = 4 * MiB, .limits = {.write_set_bytes = 16 * KiB}}, [&] {
    commit_rows(numbered_rows(0, row_count, 10));
    const TreeId elsewhere = commit_new_tree();
    Client updater = client();
    ASSERT_OK(updater.start().put_all(numbered_rows(0, row_count, 11)));
    ASSERT_OK(updater.commit([&] { leave_room(0); }));
    Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));

    // It waits for nothing, and so is done before the fold tries again.
    Client locker = client(Confirmation::deferred);
    locker.start();
    leave_room(1 * GiB);
    std::string value;
    for (uint64_t row = 0; row < row_count; ++row) {
      ASSERT_TRUE(must(locker.get_for_update(first_tree, key_of(row), value)));
    }
    locker.rollback();
    ASSERT_EQ(database().metric("overlay_folds_in_background"), 1);
    finish_fold();
    for (uint64_t batch = 0; batch < 500; ++batch)
      commit_rows(numbered_rows(batch * 10, 10, 1000), elsewhere);

    machine().disk().set_delay({1ms, 1ms});
    const io::Instant start = io::now();
    for (ChangeFeed::Step step{}; !step.reaches_present; feed.end_step()) {
      step = must(feed.begin_step(32));
      for (size_t part = 0; part < step.parts; ++part) EXPECT_EQ(must(feed.changes(part).next()), nullptr);
    }
    EXPECT_THAT((io::now() - start) / 1ms / row_count, testing::AllOf(testing::Ge(1), testing::Lt(25)));
  });
}

TEST_F(Folding, ReadsAheadInTheBase) {
  tell({.frames = 1024, .limits = {.write_set_bytes = 1 * MiB}}, [&] {
    constexpr uint64_t rows = 150'000;
    commit_rows(numbered_rows(0, rows));
    Client updater = client();
    updater.start();
    // Each group of the fold then needs only a few leaves.
    for (uint64_t first = 0; first < rows; first += 1000)
      ASSERT_OK(updater.put_all(numbered_rows(first, 1000)));
    const double overlap = database().storage().overlap_of_reads([&] { CHECK_OK(updater.commit()); });
    EXPECT_GT(overlap, 15);
  });
}

TEST_F(Folding, RowsThatChangeBeforeTheFoldComesToThemStayChanged) {
  tell(options_, [&] {
    commit_with_a_stuck_fold();
    leave_room(64 * KiB);  // Too little for a batch of the fold.
    Client writer = impatient_client();
    ASSERT_OK(writer.put(first_tree, key_of(899), "newer"));
    ASSERT_OK(writer.erase(first_tree, key_of(898)));
    EXPECT_EQ(must(writer.insert(first_tree, key_of(897), "twice")), InsertOutcome::exists);
    ASSERT_OK(writer.commit());
    ASSERT_EQ(database().metric("overlays_folded_total"), 0);

    Rows expected = loaded_;
    expected[key_of(899)] = "newer";
    expected.erase(key_of(898));
    EXPECT_TRUE(committed_rows() == expected);
    finish_fold();
    EXPECT_TRUE(committed_rows() == expected);
  });
}

TEST_F(Folding, OnlyASnapshotFromBeforeTheLargeCommitConflictsWithIt) {
  tell(options_, [&] {
    Client before = client();
    ASSERT_OK(before.start(Isolation::snapshot).view());
    commit_with_a_stuck_fold();
    leave_room(64 * KiB);
    EXPECT_CODE(before.put(first_tree, key_of(899), "lost update"), Code::conflict);
    EXPECT_OK(impatient_client(Isolation::snapshot).put(first_tree, key_of(898), "newer"));
  });
}

// Every eighth value is long, so that its chunks move too.
TEST_F(Folding, WritersThatRaceWithTheFoldLoseNoUpdate) {
  tell(options_, [&] {
    constexpr uint64_t row_count = 600;
    Rows rows;
    for (uint64_t number = 0; number < row_count; ++number) {
      rows[key_of(number)] = std::string(number % 8 == 0 ? 20'000 : 1000, 'v');
    }
    commit_rows({{key_of(0), "old"}});
    Client loader = client();
    ASSERT_OK(loader.start().put_all(rows));

    io::TaskGroup writers(machine());
    const auto append_to_rows = [&](uint64_t seed) {
      io::Random random(seed);
      Client writer = client();
      std::string value;
      for (int round = 0; round < 150; ++round) {
        const std::string key = key_of(random.below(row_count));
        ASSERT_TRUE(must(writer.start().get_for_update(first_tree, key, value)));
        ASSERT_OK(writer.put(first_tree, key, value + "+"));
        ASSERT_OK(writer.commit());
        rows[key] += "+";
      }
    };
    database().storage().overlap_of_reads([&] {
      ASSERT_OK(loader.commit([&] {
        for (uint64_t seed = 0; seed < 8; ++seed) writers.spawn([&, seed] { append_to_rows(seed); });
      }));
      writers.join();
    });
    EXPECT_TRUE(committed_rows() == rows);
    EXPECT_OK(database()->verify());
  });
}

}  // namespace
}  // namespace spillway::txn
