#include "base/memory_budget.h"
#include "txn/context/staging.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class Large : public Story {
 protected:
  const TestOptions tiny_{.frames = 48, .tail_bytes = 1 * MiB, .limits = tiny_limits};

  uint64_t data_bytes() {
    let_others_run();
    return database()->statistics().data_bytes;
  }

  // Starts a commit, and pauses the log at a moment when its overlay is durable but not yet folded.
  void stall_in_mid_fold(Client& loader, const Rows& rows, Code outcome) {
    CHECK_OK(loader.start().put_all(rows));
    meanwhile([&, outcome] {
      const auto note_end = [&] { commit_end_ = database().storage().tail().end(); };
      io::TaskGroup watcher(machine());
      watcher.spawn([&] {
        while (database().storage().tail().durable() < commit_end_) io::yield();
        database().storage().pause();
      });
      EXPECT_CODE(loader.commit(note_end), outcome);
    });
  }

 private:
  Lsn commit_end_ = max_lsn;
};

TEST_F(Large, WritesDoNotRunFarAheadOfASlowLogWhereOtherCommitsWouldQueueBehindThem) {
  tell({.limits = {.write_set_bytes = 4 * MiB}}, [&] {
    Client loader = client();
    const log::Tail& tail = database().storage().tail();
    database().storage().pause();
    io::TaskGroup load(machine());
    load.spawn([&] { EXPECT_OK(loader.start().put_all(numbered_rows(0, 5000, 1000))); },
               io::StackSize::large);
    ASSERT_OK(io::sleep_for(100ms));
    EXPECT_GT(tail.end() - tail.durable(), 256 * KiB);
    EXPECT_LT(tail.end() - tail.durable(), 1 * MiB);
    database().storage().resume();
    load.join();
  });
}

TEST_F(Large, TheLongestValueRoundTripsThroughATinyPoolAndItsPagesAreFreed) {
  tell(tiny_, [&] {
    const std::string key(max_key_bytes, 'k');
    std::string value(max_value_bytes, ' ');
    for (size_t index = 0; index < value.size(); ++index) value[index] = static_cast<char>(index % 251);
    commit_rows({{key, value}, {"neighbour", "short"}});
    database().recover();
    EXPECT_TRUE(committed_rows() == (Rows{{key, value}, {"neighbour", "short"}}));

    commit_rows({{key, "short now"}});
    let_others_run();
    EXPECT_LT(must(database()->verify()).entries, 10);
  });
}

TEST_F(Large, WhileOthersHaveTheMemoryALoadSpillsAndOnlyALongValueIsRefused) {
  tell([&] {
    MemoryReservation others;
    others.resize(raw(MemoryNeed::refusable));
    const Rows rows = numbered_rows(0, 3000);
    Client loader = client();
    ASSERT_OK(loader.start().put_all(rows));
    EXPECT_LT(database().metric("transaction_memory_bytes"), 64 * KiB);
    EXPECT_CODE(loader.put(first_tree, "long", std::string(1 * MiB, 'v')), Code::overloaded);
    ASSERT_OK(loader.commit());
    EXPECT_TRUE(committed_rows() == rows);
  });
}

TEST_F(Large, ASmallChangeToALongValueMakesLittleRedoAndStillConflicts) {
  tell([&] {
    std::string value(100 * KiB, 'v');
    commit_rows({{"a", value}});
    Client old = client();
    old.start(Isolation::snapshot).value("a");

    const Lsn before = database().storage().tail().end();
    value[50 * KiB] = 'w';
    commit_rows({{"a", value}});
    EXPECT_LT(database().storage().tail().end() - before, 2 * KiB);
    EXPECT_CODE(old.erase(first_tree, "a"), Code::conflict);
  });
}

TEST_F(Large, ALoadFarLargerThanMemoryAppearsAllAtOnce) {
  tell(tiny_, [&] {
    commit_rows({{"", "already there"}});
    Rows rows = numbered_rows(0, 30'000);
    Client loader = client();
    ASSERT_OK(loader.start().put_all(rows));
    EXPECT_LT(database().metric("transaction_memory_bytes"), 64 * KiB);
    rows[""] = "already there";

    bool is_committed = false;
    meanwhile([&] {
      while (!is_committed) {
        const size_t seen = committed_rows().size();
        ASSERT_TRUE(seen == 1 || seen == rows.size()) << seen;
        ASSERT_OK(io::sleep_for(100ms));
      }
    });
    ASSERT_OK(loader.commit());
    is_committed = true;
    join_others();
    EXPECT_EQ(database().metric("overlays_folded_total"), 1);
    EXPECT_TRUE(committed_rows() == rows);
  });
}

TEST_F(Large, ALoadIntoAnEmptyTreeIsSwappedInAndOldSnapshotsMissIt) {
  tell(tiny_, [&] {
    Client old = client();
    old.start(Isolation::serializable).rows();
    commit_rows(numbered_rows(0, 5000));
    EXPECT_EQ(database().metric("overlays_folded_total"), 0);
    EXPECT_TRUE(committed_rows() == numbered_rows(0, 5000));
    EXPECT_EQ(old.rows(), Rows());
    EXPECT_CODE(old.put(first_tree, key_of(1), "lost update"), Code::conflict);
  });
}

TEST_F(Large, AnUnfinishedLoadLeavesNothingAfterRollbackOrCrash) {
  tell(tiny_, [&] {
    const uint64_t empty_bytes = data_bytes();
    {
      Client loader = client();
      ASSERT_OK(loader.start().put_all(numbered_rows(0, 5000)));
      EXPECT_GT(data_bytes(), empty_bytes);
      loader.rollback();
      EXPECT_EQ(data_bytes(), empty_bytes);

      ASSERT_OK(loader.start().put_all(numbered_rows(0, 5000)));
      database().crash();
    }
    database().recover();
    EXPECT_EQ(committed_rows(), Rows());
    EXPECT_EQ(data_bytes(), empty_bytes);
  });
}

TEST_F(Large, ACrashInMidFoldLosesNothingAndRecoveryFinishesIt) {
  tell(tiny_, [&] {
    commit_rows({{key_of(0), "old"}});
    const Rows rows = numbered_rows(0, 900, 2000);
    {
      Client loader = client();
      stall_in_mid_fold(loader, rows, Code::outcome_unknown);
      ASSERT_EQ(database().metric("overlays_folded_total"), 0);
      database().crash();
      join_others();
    }
    database().recover();
    EXPECT_EQ(database().metric("overlay_folds_in_background"), 1);
    EXPECT_TRUE(committed_rows() == rows);
    commit_rows({{key_of(899), "newer"}});
    let_others_run();
    EXPECT_EQ(client().start().value(key_of(899)), "newer");
  });
}

TEST_F(Large, AFoldThatSilentStorageHasStoppedIsFinishedOnceItAnswers) {
  tell({.frames = 512, .tail_bytes = 1 * MiB, .limits = tiny_limits}, [&] {
    commit_rows({{key_of(0), "old"}});
    Rows rows = numbered_rows(0, 900, 2000);
    Client loader = client();
    stall_in_mid_fold(loader, rows, Code::ok);
    join_others();
    ASSERT_EQ(database().metric("overlay_folds_in_background"), 1);

    database().storage().resume();
    commit_rows({{key_of(899), rows[key_of(899)] = "newer"}});
    ASSERT_OK(io::sleep_for(10s));
    EXPECT_EQ(database().metric("overlay_folds_in_background"), 0);
    EXPECT_TRUE(committed_rows() == rows);
  });
}

TEST_F(Large, ACommitLargerThanTheWholeLogGoesThroughInParts) {
  tell([&] {
    log::Tail& tail = database().storage().tail();
    meanwhile([&] {
      do {
        tail.set_space_limit({.refuse_from = tail.durable() + 1 * MiB, .cause = "the log is small"});
      } while (io::sleep_for(std::chrono::milliseconds(10)).ok());
    });
    const Rows rows = numbered_rows(0, 1000, 2000);
    Client loader = client();
    ASSERT_OK(loader.start().put_all(rows));
    EXPECT_OK(loader.commit());
    EXPECT_TRUE(committed_rows() == rows);
  });
}

TEST_F(Large, SixteenLoadsIntoOneTreeNeverDeadlock) {
  tell({.frames = 64, .limits = {.write_set_bytes = 64 * KiB}}, [&] {
    io::TaskGroup loaders(machine());
    for (uint64_t index = 0; index < 16; ++index) {
      loaders.spawn([&, index] { commit_rows(numbered_rows(index * 1250, 1250)); });
    }
    loaders.join();
    EXPECT_TRUE(committed_rows() == numbered_rows(0, 20'000));
  });
}

TEST_F(Large, TooManySavepointsBetweenSpilledWritesIsAClearError) {
  tell(tiny_, [&] {
    Client writer = client();
    writer.start();
    Status status;
    for (uint64_t number = 0; status.ok() && number < 10 * max_layers; ++number) {
      must(writer.savepoint());
      status = writer.put(first_tree, key_of(number), std::string(1000, 'v'));
    }
    EXPECT_CODE(status, Code::too_large);
    EXPECT_OK(writer.commit());
    EXPECT_GE(committed_rows().size(), max_layers);
  });
}

TEST_F(Large, ASnapshotOutlivesTheTailUntilItsHistoryOutgrowsItsBound) {
  tell({.tail_bytes = 1 * MiB, .limits = {.history_bytes = 8 * MiB}}, [&] {
    const auto churn = [&](int rounds) {
      for (int round = 0; round < rounds; ++round) commit_rows({{"a", std::string(4000, 'a' + round % 26)}});
    };
    commit_rows({{"a", "original"}});
    Client old = client();
    old.start(Isolation::snapshot).rows();
    churn(500);
    EXPECT_GT(database().metric("history_file_bytes"), 2 * MiB);
    EXPECT_EQ(old.rows(), (Rows{{"a", "original"}}));

    churn(1000);
    EXPECT_CODE(read_all(old.scan(first_tree)), Code::snapshot_too_old);
    let_others_run();
    EXPECT_EQ(database().metric("history_file_bytes"), 0);
  });
}

TEST_F(Large, ARestoredDatabaseGivesNoNewTreeTheIdOfAnOldOne) {
  tell([&] {
    const TreeId old = commit_new_tree();
    commit_rows({{"kept", "row"}}, old);
    database().restore();
    EXPECT_NE(commit_new_tree(), old);
    database().recover();
    EXPECT_EQ(committed_rows(old), (Rows{{"kept", "row"}}));
  });
}

TEST_F(Large, NorThatOfOneWhichAnEarlierPrimaryHasDropped) {
  tell([&] {
    for (int failovers = 0; failovers < 5; ++failovers) database().recover();
    std::set<TreeId> given = {commit_new_tree()};
    database().restore();
    for (int primaries = 0; primaries < 20; ++primaries) {
      const TreeId tree = commit_new_tree();
      EXPECT_TRUE(given.insert(tree).second) << primaries;
      {
        Client user = client();
        ASSERT_OK(user.start().drop_tree(tree));
        ASSERT_OK(user.commit());
      }
      database().recover();
    }
  });
}

TEST_F(Large, TreesComeAndGoWithTheirTransactions) {
  tell([&] {
    const uint64_t empty_bytes = data_bytes();
    TreeId kept{}, abandoned{};
    {
      Client user = client(), old = client();
      abandoned = must(user.start().create_tree());
      user.rollback();
      old.start(Isolation::snapshot).rows();
      kept = commit_new_tree();
      commit_rows(numbered_rows(0, 1000), kept);
      EXPECT_CODE(read_all(old.scan(kept)), Code::conflict);
    }
    database().recover();

    Client user = client();
    EXPECT_CODE(user.start().scan(abandoned), Code::not_found);
    ASSERT_OK(user.truncate_tree(kept));
    EXPECT_EQ(user.rows(kept), Rows());
    user.rollback();
    EXPECT_EQ(user.start().rows(kept).size(), 1000);
    ASSERT_OK(user.drop_tree(kept));
    meanwhile([&] { EXPECT_CODE(client().start().scan(kept), Code::not_found); });
    ASSERT_OK(user.commit());
    join_others();
    EXPECT_EQ(data_bytes(), empty_bytes);
  });
}

TEST_F(Large, AViewThatIsTooOldDoesNotTakeTheHistoryOfAYoungerOneWithIt) {
  tell({.tail_bytes = 1 * MiB, .limits = {.history_bytes = 8 * MiB}}, [&] {
    const auto churn = [&] {
      for (int round = 0; round < 750; ++round) commit_rows({{"a", std::string(4000, 'a' + round % 26)}});
    };
    Client reader = client();
    const View old = must(reader.start().view());
    churn();
    commit_rows({{"a", "young"}});
    const View young = must(reader.view());
    churn();
    EXPECT_CODE(read_all(old.scan(first_tree)), Code::snapshot_too_old);
    EXPECT_EQ(must(read_all(young.scan(first_tree))), (Rows{{"a", "young"}}));
  });
}

TEST_F(Large, NoHistoryIsKeptForASharedSnapshotThatHasEnded) {
  tell({.tail_bytes = 1 * MiB}, [&] {
    Client writer = client(), exporter = client();  // No later client gets the snapshot's slot.
    ASSERT_OK(must(exporter.start().view()).export_snapshot());
    exporter.rollback();
    for (int round = 0; round < 500; ++round) {
      ASSERT_OK(writer.start().put(first_tree, "a", std::string(4000, 'a' + round % 26)));
      ASSERT_OK(writer.commit());
    }
    let_others_run();
    EXPECT_EQ(database().metric("history_file_bytes"), 0);
  });
}

}  // namespace
}  // namespace spillway::txn
