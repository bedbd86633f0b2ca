#include "io/tasks/priority.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;
using Isolations = Story;

TEST_F(Isolations, WritesArePrivateUntilCommitAndDoNotHoldUpReaders) {
  tell([&] {
    commit_rows({{"a", "1"}, {"b", "1"}});
    Client writer = client(), reader = client();
    ASSERT_OK(writer.start().put(first_tree, "a", "2"));
    ASSERT_OK(writer.erase(first_tree, "b"));
    EXPECT_EQ(writer.rows(), (Rows{{"a", "2"}}));
    EXPECT_EQ(reader.start().rows(), (Rows{{"a", "1"}, {"b", "1"}}));
    ASSERT_OK(writer.commit());
    EXPECT_EQ(reader.rows(), (Rows{{"a", "2"}}));
  });
}

TEST_F(Isolations, ALockedReadWaitsAndThenSeesTheLatestVersion) {
  tell([&] {
    commit_rows({{"changed", "1"}, {"erased", "1"}});
    Client holder = client();
    ASSERT_OK(holder.start().put(first_tree, "changed", "2"));
    ASSERT_OK(holder.erase(first_tree, "erased"));
    std::string changed, erased;
    meanwhile([&] { EXPECT_TRUE(must(client().start().get_for_update(first_tree, "changed", changed))); });
    meanwhile([&] { EXPECT_FALSE(must(client().start().get_for_update(first_tree, "erased", erased))); });
    ASSERT_OK(holder.commit());
    join_others();
    EXPECT_EQ(changed, "2");
  });
}

TEST_F(Isolations, AHolderWithAQueueBehindItIsHurriedButNotForEver) {
  tell([&] {
    Client holder = client();
    const auto is_next_round_trip_hurried = [&] {
      holder.begin_statement();
      holder.note_idle();
      return io::is_hurried();
    };
    ASSERT_OK(holder.start().put(first_tree, "hot", "1"));
    EXPECT_FALSE(is_next_round_trip_hurried());
    meanwhile([&] { EXPECT_OK(client().start().put(first_tree, "hot", "2")); });
    int hurried = 0;
    for (int round_trip = 0; round_trip < 100; ++round_trip) hurried += is_next_round_trip_hurried() ? 1 : 0;
    EXPECT_EQ(hurried, 64);
    ASSERT_OK(holder.commit());
    join_others();
  });
}

TEST_F(Isolations, AnInsertWaitsForARivalAndWinsOnlyIfThatRollsBack) {
  tell([&] {
    Client winner = client(), quitter = client();
    ASSERT_OK(winner.start().insert(first_tree, "a", "first"));
    ASSERT_OK(quitter.start().insert(first_tree, "b", "first"));
    meanwhile([&] {
      Client late = client();
      EXPECT_EQ(must(late.start().insert(first_tree, "a", "second")), InsertOutcome::exists);
      EXPECT_EQ(must(late.insert(first_tree, "b", "second")), InsertOutcome::inserted);
      EXPECT_OK(late.commit());
    });
    ASSERT_OK(winner.commit());
    let_others_run();
    quitter.rollback();
    join_others();
    EXPECT_EQ(committed_rows(), (Rows{{"a", "first"}, {"b", "second"}}));
  });
}

TEST_F(Isolations, ASnapshotStandsStillAndTheFirstWriterWins) {
  tell([&] {
    commit_rows({{"changed", "1"}, {"rewritten", "1"}, {"untouched", "1"}});
    Client old = client();
    const Rows before = old.start(Isolation::snapshot).rows();
    commit_rows({{"changed", "2"}, {"new", "2"}, {"rewritten", "1"}});

    std::string value;
    EXPECT_EQ(old.rows(), before);
    EXPECT_CODE(old.get_for_update(first_tree, "changed", value), Code::conflict);
    EXPECT_CODE(old.put(first_tree, "rewritten", "3"), Code::conflict);
    EXPECT_FALSE(must(old.get_for_update(first_tree, "new", value)));
    EXPECT_EQ(must(old.insert(first_tree, "new", "3")), InsertOutcome::exists_after_snapshot);
    EXPECT_OK(old.put(first_tree, "untouched", "3"));
    EXPECT_EQ(must(read_all(old.scan_for_update(first_tree))),
              (Rows{{"changed", "2"}, {"new", "2"}, {"rewritten", "1"}, {"untouched", "3"}}));
  });
}

TEST_F(Isolations, ASnapshotSeesThroughChangesToSeveralPartsOfARow) {
  tell([&] {
    const std::string text(300, 't');
    commit_rows({{"a", "1" + text + "1" + text + "1"}});
    Client old = client();
    const Rows before = old.start(Isolation::snapshot).rows();
    commit_rows({{"a", "2" + text + "2" + text + "2"}});
    commit_rows({{"a", "3" + text + "2" + text + "3"}});
    EXPECT_EQ(old.rows(), before);
    EXPECT_EQ(old.value("a"), before.at("a"));
  });
}

TEST_F(Isolations, AKeyThatCameAndWentSinceTheSnapshotIsAConflictButItsNeighbourIsNot) {
  tell([&] {
    Client old = client(), other = client();
    EXPECT_EQ(old.start(Isolation::snapshot).value("a"), std::nullopt);
    commit_rows({{"b", "1"}});
    EXPECT_OK(old.insert(first_tree, "a", "1"));
    ASSERT_OK(other.start().erase(first_tree, "b"));
    ASSERT_OK(other.commit());
    EXPECT_CODE(old.insert(first_tree, "b", "2"), Code::conflict);
    EXPECT_OK(old.insert(first_tree, "c", "1"));
  });
}

TEST_F(Isolations, AnOldSnapshotGoesBackThroughTheHistoryOfAHotLeafOnlyAFewTimes) {
  tell([&] {
    const Rows before = numbered_rows(10, 40);
    commit_rows(before);
    Client report = client();
    report.start(Isolation::snapshot).value("");
    for (uint64_t turn = 0; turn < 600; ++turn) commit_rows({{key_of(turn % 60), std::to_string(turn)}});
    const auto look_up_all = [&] {
      for (uint64_t number = 0; number < 60; ++number) {
        const auto row = before.find(key_of(number * 7 % 60));
        EXPECT_EQ(report.value(key_of(number * 7 % 60)),
                  row == before.end() ? std::nullopt : std::optional(row->second));
      }
    };
    look_up_all();
    look_up_all();
    const double hits = database().metric("local_hits_total");
    look_up_all();
    EXPECT_EQ(database().metric("local_hits_total"), hits);
  });
}

TEST_F(Isolations, OnlySerializableRefusesWriteSkew) {
  tell([&] {
    for (const Isolation level : {Isolation::snapshot, Isolation::serializable}) {
      commit_rows({{"alice", "on call"}, {"bob", "on call"}});
      Client alice = client(), bob = client();
      ASSERT_EQ(alice.start(level).value("bob"), "on call");
      ASSERT_EQ(bob.start(level).value("alice"), "on call");
      ASSERT_OK(alice.put(first_tree, "alice", "away"));
      ASSERT_OK(bob.put(first_tree, "bob", "away"));
      EXPECT_OK(alice.commit());
      EXPECT_CODE(bob.commit(), level == Isolation::serializable ? Code::conflict : Code::ok);
    }
  });
}

TEST_F(Isolations, SerializableSeesPhantomsInsideItsRangesOnly) {
  tell([&] {
    const auto commit_after_insert_of = [&](const Rows& rows) {
      Client reader = client();
      CHECK_OK(read_all(reader.start(Isolation::serializable).scan(first_tree, {"b", "d"})).status());
      CHECK_OK(reader.put(first_tree, "summary", "counted"));
      commit_rows(rows);
      return reader.commit();
    };
    EXPECT_OK(commit_after_insert_of({{"a", "before"}, {"d", "after"}}));
    EXPECT_CODE(commit_after_insert_of({{"c", "inside"}}), Code::conflict);
  });
}

TEST_F(Isolations, SerializableMayLearnOfANewerRowButThenCannotCommit) {
  tell([&] {
    Client old = client();
    ASSERT_EQ(old.start(Isolation::serializable).value("read"), std::nullopt);
    commit_rows({{"read", ""}, {"unread", ""}});
    EXPECT_CODE(old.insert(first_tree, "read", ""), Code::conflict);
    EXPECT_EQ(must(old.insert(first_tree, "unread", "")), InsertOutcome::exists_after_snapshot);
    EXPECT_CODE(old.commit(), Code::conflict);
  });
}

TEST_F(Isolations, SerializableForgetsNoReadHoweverManyThereAre) {
  tell([&] {
    Client reader = client();
    reader.start(Isolation::serializable);
    for (uint64_t number = 0; number < 60'000; number += 2) reader.value(key_of(number));
    EXPECT_LT(database().metric("transaction_memory_bytes"), 1.1 * MiB);
    ASSERT_OK(reader.put(first_tree, "summary", "counted"));
    commit_rows({{key_of(1234), "phantom"}});
    EXPECT_CODE(reader.commit(), Code::conflict);
  });
}

TEST_F(Isolations, AViewIgnoresItsOwnTransactionsLaterWrites) {
  tell([&] {
    commit_rows(numbered_rows(0, 100));
    Client writer = client();
    ASSERT_OK(writer.start().put_all(numbered_rows(100, 100)));
    Cursor cursor = must(writer.scan(first_tree));
    uint64_t seen = 0;
    for (; must(cursor.next()); ++seen) {
      ASSERT_OK(writer.put(first_tree, key_of(1000 + seen), cursor.value()));
    }
    EXPECT_EQ(seen, 200);

    const View view = must(writer.view());
    ASSERT_OK(writer.commit());
    EXPECT_CODE(view.scan(first_tree), Code::invalid_argument);
  });
}

TEST_F(Isolations, RollingBackToASavepointUndoesWritesAndReleasesLocks) {
  tell([&] {
    Client writer = client(), other = client();
    ASSERT_OK(writer.start().put(first_tree, "kept", "1"));
    const Savepoint savepoint = must(writer.savepoint());
    ASSERT_OK(writer.put_all({{"kept", "2"}, {"undone", "2"}}));
    const Savepoint later = must(writer.savepoint());
    ASSERT_OK(writer.rollback_to(savepoint));

    EXPECT_EQ(writer.rows(), (Rows{{"kept", "1"}}));
    EXPECT_CODE(writer.rollback_to(later), Code::not_found);
    EXPECT_OK(other.start().lock_key(first_tree, "undone", LockWait::no_wait));
    EXPECT_CODE(other.lock_key(first_tree, "kept", LockWait::no_wait), Code::lock_unavailable);
  });
}

TEST_F(Isolations, AWaitEndsByDeadlockTimeoutOrCancellation) {
  tell([&] {
    Client alice = client(), bob = client();
    ASSERT_OK(alice.start().put(first_tree, "a", "alice"));
    ASSERT_OK(bob.start().put(first_tree, "b", "bob"));

    bob.begin_statement({.lock_timeout = 10ms});
    EXPECT_CODE(bob.put(first_tree, "a", "bob"), Code::lock_unavailable);
    bob.begin_statement({.timeout = 10ms});
    EXPECT_CODE(bob.put(first_tree, "a", "bob"), Code::timed_out);
    bob.begin_statement();
    meanwhile([&] { EXPECT_CODE(bob.put(first_tree, "a", "bob"), Code::cancelled); });
    bob.cancel();
    join_others();

    bob.begin_statement();
    meanwhile([&] { EXPECT_OK(alice.put(first_tree, "b", "alice")); });
    EXPECT_CODE(bob.put(first_tree, "a", "bob"), Code::deadlock);
    bob.rollback();
    join_others();
  });
}

TEST_F(Isolations, WhoeverWaitsForALockNeedNotFetchItsPagesAgainUnderIt) {
  tell({.frames = 48}, [&] {
    commit_rows(numbered_rows(0, 2000, 2000));
    Client holder = client(), waiter = client(), crowd = client();
    ASSERT_OK(holder.start().lock_key(first_tree, key_of(1000)));
    ASSERT_OK(waiter.start().put_all(numbered_rows(0, 1, 2000)));
    meanwhile([&] { EXPECT_OK(waiter.put_all(numbered_rows(1000, 1, 2000))); });
    crowd.start();
    for (uint64_t number = 100; number < 900; number += 8) crowd.value(key_of(number));

    const uint64_t reads_before = database().storage().pages_read();
    holder.rollback();
    join_others();
    ASSERT_OK(waiter.commit());
    EXPECT_EQ(database().storage().pages_read(), reads_before);
  });
}

TEST_F(Isolations, AFullLeafIsSplitBeforeTheNextRowIsLocked) {
  tell([&] {
    commit_rows(numbered_rows(0, 100, 3000));
    Client payer = client();
    std::string value;
    ASSERT_OK(payer.start().insert(first_tree, key_of(10) + "+", std::string(3000, 'v')));
    const double splits_before = database().metric("node_splits_total");
    ASSERT_OK(payer.get_for_update(first_tree, key_of(90), value));
    EXPECT_EQ(database().metric("node_splits_total"), splits_before + 1);
    ASSERT_OK(payer.commit());
    EXPECT_EQ(database().metric("node_splits_total"), splits_before + 1);
  });
}

TEST_F(Isolations, MisuseIsAnErrorAndChangesNothing) {
  tell([&] {
    Client user = client();
    EXPECT_CODE(user.put(first_tree, "a", "1"), Code::invalid_argument);
    ASSERT_OK(user.begin({.read_only = true}));
    EXPECT_CODE(user.put(first_tree, "a", "1"), Code::read_only);
    ASSERT_OK(user.set_options({}));
    EXPECT_CODE(user.put(TreeId{99}, "a", "1"), Code::not_found);
    EXPECT_CODE(user.put(first_tree, std::string(max_key_bytes + 1, 'k'), "1"), Code::too_large);
    EXPECT_CODE(user.put(first_tree, "a", std::string(max_value_bytes + 1, 'v')), Code::too_large);
    EXPECT_CODE(user.drop_tree(first_tree), Code::not_permitted);
    EXPECT_EQ(user.rows(), Rows());
    EXPECT_CODE(user.set_options({.isolation = Isolation::snapshot}), Code::invalid_argument);
    EXPECT_OK(user.commit());
  });
}

TEST_F(Isolations, ANewcomerWaitsForADroppedTreeUntilTheCommitHasPublishedWhatReplacesIt) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    Client dropper = client(), newcomer = client(Confirmation::deferred);
    ASSERT_OK(dropper.start().drop_tree(tree));
    newcomer.start();
    ASSERT_OK(dropper.commit([&] {
      EXPECT_CODE(newcomer.lock_tree(tree, LockMode::shared, LockWait::no_wait), Code::lock_unavailable);
    }));
    EXPECT_CODE(newcomer.lock_tree(tree, LockMode::shared), Code::not_found);
    EXPECT_EQ(must(database()->verify()).trees, 1);
  });
}

TEST_F(Isolations, AWriteThatFailsWhileStorageIsAwayHasNoEffect) {
  tell([&] {
    commit_rows({{"kept", "1"}});
    database().storage().pause();
    Client other = client(Confirmation::deferred), writer = client();
    ASSERT_OK(other.start().put(first_tree, "changed", "1"));
    ASSERT_OK(other.commit());

    std::string value;
    ASSERT_FALSE(writer.start().get_for_update(first_tree, "changed", value).ok());
    const Status put = writer.put(first_tree, "changed", "2");
    const Status erased = writer.erase(first_tree, "kept");
    database().storage().resume();
    ASSERT_OK(writer.commit());

    Rows expected{{"changed", put.ok() ? "2" : "1"}};
    if (!erased.ok()) expected["kept"] = "1";
    EXPECT_EQ(committed_rows(), expected) << put.to_string() << "; " << erased.to_string();
  });
}

// Any other code would mean "not committed".
TEST_F(Isolations, ASecondConfirmWhileStorageIsAwayStillKnowsOfTheCommit) {
  tell([&] {
    database().storage().pause();
    Client writer = client(Confirmation::deferred);
    ASSERT_OK(writer.start().put(first_tree, "a", "1"));
    ASSERT_OK(writer.commit());
    EXPECT_EQ(writer.confirm().code(), Code::outcome_unknown);
    EXPECT_EQ(writer.confirm().code(), Code::outcome_unknown);
    database().storage().resume();
  });
}

TEST_F(Isolations, TheLargestTimeoutsNeverExpire) {
  tell([&] {
    constexpr auto longest = std::chrono::milliseconds::max();
    Client holder = client(), waiter = client();
    ASSERT_OK(holder.start().put(first_tree, "a", "1"));
    meanwhile([&] {
      waiter.start().begin_statement({.timeout = longest, .lock_timeout = longest});
      EXPECT_OK(waiter.put(first_tree, "a", "2"));
    });
    holder.rollback();
    join_others();
  });
}

}  // namespace
}  // namespace spillway::txn
