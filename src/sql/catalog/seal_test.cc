#include "sql/catalog/seal.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "txn/api/database_parts.h"
#include "txn/testing/test_database.h"

namespace spillway::sql {
namespace {

constexpr Bytes key = "uclerk";

// One sealed row has been committed.
class Seals : public testing::Test {
 protected:
  template <typename Story>
  void run(Story story) {
    simulation_.run([&] {
      database_.emplace(simulation_.environment());
      commit_put("first");
      story();
      database_.reset();
    });
  }

  Transaction begin(Isolation isolation = Isolation::read_committed) {
    Transaction transaction(**database_);
    CHECK_OK(transaction.begin({.isolation = isolation}));
    return transaction;
  }
  void commit_put(Bytes value) {
    Transaction transaction = begin();
    CHECK_OK(seal_.put(transaction, key, value));
    CHECK_OK(transaction.commit());
  }
  void raise_floors() { seal_.raise_floors(**database_); }

  // As a successor reads it, who has heard all that this primary knows.
  std::string inherited_value(const log::Lineage& lineage = {}) {
    Transaction transaction = begin();
    std::string value;
    const Seal successor(credentials_, lineage, seal_.exchange_memory({}));
    return must(successor.get_latest(transaction, key, value)) ? value : "absent";
  }

  bool counts_for(const Seal& seal) {
    Transaction transaction = begin();
    std::string value;
    return must(seal.get_latest(transaction, key, value));
  }
  // As each new primary does.
  void adopt(Seal& seal) {
    for (const std::string& former : seal.former_seals())
      CHECK_OK(seal.adopt(**database_, {"u", "v"}, former));
  }
  // To its successors, this primary's clock is then far ahead.
  void stamp_far_ahead() {
    SealMemory floors;
    floors.raise(key, {SealStamp{UINT64_MAX / 4}});
    seal_.exchange_memory(floors);
    commit_put("ahead");
  }

  // Their stamps lie ahead of every clock.
  void change_thousands_of_others() {
    SealMemory others;
    for (size_t user = 0; user < SealMemory::max_keys; ++user)
      others.raise(std::to_string(user), {SealStamp{UINT64_MAX / 4 + user}});
    seal_.exchange_memory(others);
  }
  Status raise_common_floor(Seal& seal) {
    const KeyRange users{"u", "v"};
    return seal.raise_common_floor(**database_, {&users, 1});
  }

  // What a storage node can read and write.
  using Rows = std::map<std::string, std::string>;
  Rows stored_rows() {
    Transaction transaction = begin();
    Rows rows;
    for (Cursor cursor = must(transaction.scan(first_tree)); must(cursor.next());)
      rows.emplace(cursor.key(), cursor.value());
    return rows;
  }
  void store_rows(const Rows& rows) {
    Transaction transaction = begin();
    for (const auto& [name, value] : rows) CHECK_OK(transaction.put(first_tree, name, value));
    CHECK_OK(transaction.commit());
  }

  io::Simulation simulation_{1};
  const io::Credentials credentials_{io::Keyring::derive("a master secret", io::Principal::database)};
  Seal seal_{credentials_, {}, {}};
  std::optional<txn::TestDatabase> database_;
};

TEST_F(Seals, ARowThatWasReplacedNoLongerCountsEvenIfTheSameValueIsWrittenAgain) {
  run([&] {
    const Rows old = stored_rows();
    commit_put("second");
    commit_put("first");
    raise_floors();
    EXPECT_EQ(inherited_value(), "first");
    store_rows(old);
    EXPECT_EQ(inherited_value(), "absent");
    Transaction transaction = begin();
    std::string value;
    EXPECT_FALSE(must(seal_.get_latest(transaction, key, value)));
    EXPECT_FALSE(must(seal_.get_for_update(transaction, key, value)));
  });
}

TEST_F(Seals, ADroppedRowStaysAwayHoweverManyOthersAreChanged) {
  run([&] {
    const Rows old = stored_rows();
    Transaction dropping = begin();
    ASSERT_OK(seal_.erase(dropping, key));
    ASSERT_OK(dropping.commit());
    raise_floors();
    store_rows(old);
    ASSERT_EQ(inherited_value(), "absent");
    change_thousands_of_others();
    ASSERT_OK(raise_common_floor(seal_));
    EXPECT_EQ(inherited_value(), "absent");
  });
}

TEST_F(Seals, NorIfAnotherRowStaysLockedMeanwhile) {
  run([&] {
    const Rows old = stored_rows();
    commit_put("second");
    raise_floors();
    store_rows(old);
    Transaction open = begin();
    ASSERT_OK(seal_.put(open, "uother", "value"));
    change_thousands_of_others();
    raise_common_floor(seal_).ignore();
    EXPECT_FALSE(counts_for(seal_));
    const std::string value = inherited_value();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "absent") << "known bug: replayed seals", "known bug");
  });
}

TEST_F(Seals, ARowThatWasNeverChangedOutlivesTheCommonFloorButItsOldSealDoesNot) {
  run([&] {
    const Rows old = stored_rows();
    change_thousands_of_others();
    ASSERT_OK(raise_common_floor(seal_));
    database_->crash();
    database_->recover();
    EXPECT_EQ(inherited_value(), "first");
    store_rows(old);
    EXPECT_EQ(inherited_value(), "absent");
  });
}

TEST_F(Seals, TheCommonFloorWaitsForARowThatAnOpenTransactionHasMade) {
  run([&] {
    Transaction creating = begin();
    ASSERT_OK(seal_.put(creating, "unew", "value"));
    raise_floors();
    change_thousands_of_others();
    EXPECT_FALSE(raise_common_floor(seal_).ok());
    ASSERT_OK(creating.commit());
    ASSERT_OK(raise_common_floor(seal_));
    EXPECT_NE(seal_.exchange_memory({}).common_floor, SealFloor());
    EXPECT_TRUE(must(seal_.find_ignored(**database_, {"u", "v"})).empty());
  });
}

TEST_F(Seals, TheCommonFloorWaitsForARowOfAMissedSecret) {
  run([&] {
    change_thousands_of_others();
    const io::Credentials changed{io::Keyring::derive("another secret", io::Principal::database)};
    Seal successor(changed, {}, seal_.exchange_memory({}));
    EXPECT_FALSE(raise_common_floor(successor).ok());
    ASSERT_OK(successor.adopt(**database_, {"u", "v"}, Seal::name_for(credentials_)));
    ASSERT_OK(successor.sign_adopted(**database_).status());
    ASSERT_OK(raise_common_floor(successor));
    EXPECT_TRUE(counts_for(successor));
  });
}

TEST_F(Seals, ANewRowOutlivesACommonFloorThatArrivesLate) {
  run([&] {
    change_thousands_of_others();
    ASSERT_OK(raise_common_floor(seal_));
    Seal successor(credentials_, {}, {});
    ASSERT_OK(successor.load_common_stamp(**database_));
    Transaction creating = begin();
    ASSERT_OK(successor.put(creating, "unew", "value"));
    ASSERT_OK(creating.commit());
    successor.exchange_memory(seal_.exchange_memory({}));
    EXPECT_TRUE(must(successor.find_ignored(**database_, {"u", "v"})).empty());
  });
}

// Like such a version, `older` reads neither the common floor nor its stamp in the log.
TEST_F(Seals, ARowCountsThatAVersionWithoutACommonFloorHasMadeWithASlowClock) {
  run([&] {
    change_thousands_of_others();
    ASSERT_OK(raise_common_floor(seal_));
    const auto counts_if_made_by = [&](Seal& seal) {
      Transaction creating = begin();
      CHECK_OK(seal.put(creating, "unew", "value"));
      CHECK_OK(creating.commit());
      return must(seal_.find_ignored(**database_, {"u", "v"})).empty();
    };
    Seal older(credentials_, {}, {});
    const bool counts = counts_if_made_by(older);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(counts) << "known bug: users of a slow clock", "known bug");
    EXPECT_TRUE(counts_if_made_by(seal_));
  });
}

TEST_F(Seals, AChangeIsRememberedThoughTheNextOneHoldsItsRow) {
  run([&] {
    const Rows old = stored_rows();
    commit_put("second");
    Transaction next = begin();
    ASSERT_OK(seal_.put(next, key, "third"));
    ASSERT_OK(seal_.remember_changes(**database_, {std::string(key)}));
    next.rollback();
    EXPECT_EQ(inherited_value(), "second");
    store_rows(old);
    EXPECT_EQ(inherited_value(), "absent");
  });
}

TEST_F(Seals, ASessionThatIsBeingEndedStillWaitsUntilItsFloorIsSaved) {
  run([&] {
    bool is_saved = false;
    io::TaskGroup saving(simulation_.environment());
    saving.spawn(
        [&] { seal_.saves().serve([&] { is_saved = io::sleep_for(std::chrono::milliseconds(200)).ok(); }); });
    commit_put("second");
    io::TaskGroup session(simulation_.environment());
    session.spawn([&] {
      EXPECT_OK(seal_.remember_changes(**database_, {std::string(key)}));
      EXPECT_TRUE(is_saved);
    });
    ASSERT_OK(io::sleep_for(std::chrono::milliseconds(100)));
    session.cancel_and_join();
  });
}

TEST_F(Seals, ASessionThatIsEndedBeforeItCouldRaiseItsFloorReportsNoSuccess) {
  run([&] {
    commit_put("second");
    io::TaskGroup session(simulation_.environment());
    session.cancel();
    database_->storage().tail().fail({Code::unavailable, "the log writer has stopped"});
    session.spawn([&] {
      EXPECT_TRUE(seal_.remember_changes(**database_, {std::string(key)}).is(Code::outcome_unknown));
    });
    session.join();
  });
}

// Such a version writes the row and leaves its seal alone, and so does a forger.
TEST_F(Seals, ARowCountsThatAVersionWithoutSealsHasChanged) {
  run([&] {
    adopt(seal_);
    ASSERT_OK(seal_.sign_adopted(**database_).status());
    store_rows({{std::string(key), "second"}});
    Seal successor(credentials_, {}, seal_.exchange_memory({}));
    adopt(successor);
    const bool counts = counts_for(successor);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(counts) << "known bug: missed secret", "known bug");
    ASSERT_OK(successor.adopt(**database_, {"u", "v"}, ""));  // As with --adopt-users.
    EXPECT_TRUE(counts_for(successor));
  });
}

TEST_F(Seals, AFloorWaitsForItsTransactionAndStaysIfThatRollsBack) {
  run([&] {
    const Rows old = stored_rows();
    for (const bool commits : {false, true}) {
      Transaction dropping = begin();
      ASSERT_OK(seal_.erase(dropping, key));
      raise_floors();
      if (commits) ASSERT_OK(dropping.commit());
      dropping.rollback();
      raise_floors();
      store_rows(old);
      EXPECT_EQ(inherited_value(), commits ? "absent" : "first");
    }
  });
}

TEST_F(Seals, ACommitThatACrashTakesBackRaisesNoFloor) {
  run([&] {
    database_->storage().pause();
    {
      Transaction dropping(**database_, Confirmation::deferred);
      ASSERT_OK(dropping.begin());
      ASSERT_OK(seal_.erase(dropping, key));
      ASSERT_OK(dropping.commit());
    }
    raise_floors();
    database_->crash();
    database_->recover();
    EXPECT_EQ(inherited_value(), "first");
  });
}

TEST_F(Seals, AnOldSnapshotStillListsARowThatHasBeenReplacedSince) {
  run([&] {
    Transaction listing = begin(Isolation::snapshot);
    const View view = must(listing.view());
    commit_put("second");
    raise_floors();
    EXPECT_TRUE(must(seal_.counts(view, key, "first")));
  });
}

TEST_F(Seals, ANewRowCountsThoughTheFloorWasSetByAClockThatIsAhead) {
  run([&] {
    SealMemory floors;
    floors.raise(key, {SealStamp{UINT64_MAX / 2}});
    seal_.exchange_memory(floors);
    commit_put("second");
    EXPECT_EQ(inherited_value(), "second");
  });
}

TEST_F(Seals, ARowThatIsMadeAgainOutlivesAFloorThatArrivesLate) {
  run([&] {
    stamp_far_ahead();
    for (const bool commits : {true, false}) {
      Transaction dropping = begin();
      ASSERT_OK(seal_.put(dropping, key, "brief"));
      ASSERT_OK(seal_.erase(dropping, key));
      if (commits) ASSERT_OK(dropping.commit());
      dropping.rollback();
      raise_floors();
    }
    Seal successor(credentials_, {}, {});
    Transaction creating = begin();
    ASSERT_OK(successor.put(creating, key, "again"));
    ASSERT_OK(creating.commit());
    successor.exchange_memory(seal_.exchange_memory({}));
    EXPECT_TRUE(counts_for(successor));
  });
}

TEST_F(Seals, AnAdoptedRowOutlivesAFloorThatArrivesLate) {
  run([&] {
    stamp_far_ahead();
    raise_floors();
    const io::Credentials changed{io::Keyring::derive("another secret", io::Principal::database)};
    for (const std::string& former : {Seal::name_for(credentials_), std::string()}) {
      Seal successor(changed, {}, {});
      ASSERT_OK(successor.adopt(**database_, {"u", "v"}, former));
      successor.exchange_memory(seal_.exchange_memory({}));
      EXPECT_TRUE(counts_for(successor));
    }
    Seal signer(changed, {}, {});
    ASSERT_OK(signer.adopt(**database_, {"u", "v"}, Seal::name_for(credentials_)));
    ASSERT_OK(signer.sign_adopted(**database_).status());
    EXPECT_TRUE(counts_for(Seal(changed, {}, seal_.exchange_memory({}))));
  });
}

TEST_F(Seals, AForgerCannotUseUpTheStamps) {
  run([&] {
    store_rows({{"zuclerk", std::string(sizeof(SealStamp), '\xff')}});
    commit_put("second");
    const Rows old = stored_rows();
    commit_put("third");
    raise_floors();
    EXPECT_EQ(inherited_value(), "third");
    store_rows(old);
    EXPECT_EQ(inherited_value(), "absent");
  });
}

TEST_F(Seals, ARowThatWasChangedWithoutASecretCountsWhenTheSecretReturns) {
  run([&] {
    adopt(seal_);
    ASSERT_OK(seal_.sign_adopted(**database_).status());
    commit_put("second");
    raise_floors();

    Seal open({}, {}, seal_.exchange_memory({}));
    adopt(open);
    ASSERT_OK(open.sign_adopted(**database_).status());
    EXPECT_TRUE(open.former_seals().empty());
    Transaction changing = begin();
    ASSERT_OK(open.put(changing, key, "third"));
    ASSERT_OK(changing.commit());

    Seal closed(credentials_, {}, open.exchange_memory({}));
    adopt(closed);
    ASSERT_OK(closed.sign_adopted(**database_).status());
    EXPECT_TRUE(closed.former_seals().empty());
    EXPECT_EQ(inherited_value(), "third");
  });
}

TEST_F(Seals, AFloorSaysNothingAboutALogThatHasAbandonedIt) {
  run([&] {
    const Rows old = stored_rows();
    const Lsn copied = txn::DatabaseParts::durable_end_of(**database_);
    commit_put("second");
    raise_floors();
    const Lsn stopped = txn::DatabaseParts::durable_end_of(**database_);
    store_rows(old);
    EXPECT_EQ(inherited_value(log::Lineage().continued(copied, log::TimelineId{1}, false)), "first");
    EXPECT_EQ(inherited_value(log::Lineage().continued(stopped, log::TimelineId{1}, false)), "absent");
  });
}

TEST(SealMemory, RowsAreAdoptedFromTheSealsThatTheyBoreInThisHistory) {
  using Names = std::set<std::string>;
  const auto leaving_at = [](uint64_t end) {
    return log::Lineage().continued(Lsn{end}, log::TimelineId{1}, false);
  };
  SealMemory memory{.sealings = {{Lsn{10}, {}, "", "a"}, {Lsn{30}, {}, "a", "c"}}};
  EXPECT_EQ(memory.former_seals(leaving_at(30), "c"), Names());
  EXPECT_EQ(memory.former_seals(leaving_at(30), "a"), Names{"c"});
  EXPECT_EQ(memory.former_seals(leaving_at(29), "c"), Names{"a"});
  EXPECT_EQ(memory.former_seals(leaving_at(9), "c"), Names{""});
  memory.merge({.sealings = {{Lsn{20}, {}, "a", "b"}}});
  EXPECT_EQ(memory.former_seals(leaving_at(30), "c"), Names{"b"});

  const log::Lineage forgetful{.timelines = {{log::TimelineId{1}, Lsn{30}}}};
  EXPECT_EQ(memory.former_seals(forgetful, "c"), Names{"b"});
}

TEST(SealMemory, OnlyKnownKeepersCanSayThatTheLogHasGoneBackToBeforeItWasSealed) {
  const SealMemory memory{.sealings = {{Lsn{10}, {}, "", "seal", {"a", "b", "c"}}}};
  const log::Lineage gone_back = log::Lineage().continued(Lsn{9}, log::TimelineId{1}, false);
  EXPECT_TRUE(memory.is_witnessed({}, "", {"x"}, {}));
  EXPECT_TRUE(memory.is_witnessed(gone_back, "", {"a", "b", "c"}, {}));
  EXPECT_TRUE(memory.is_witnessed(gone_back, "", {"x", "y", "z"}, {"w", "x", "y", "z"}));
  EXPECT_FALSE(memory.is_witnessed(gone_back, "", {"a"}, {"a", "b", "c"}));
  EXPECT_FALSE(memory.is_witnessed(gone_back, "", {"a", "x", "y"}, {"a", "b", "c"}));
}

TEST(SealMemory, TheHighestAreKept) {
  SealMemory floors;
  for (uint64_t stamp = 1; stamp <= SealMemory::max_keys + 1; ++stamp)
    floors.raise(std::to_string(stamp), {SealStamp{stamp}});
  floors.raise("2", {SealStamp{1}});
  EXPECT_EQ(floors.floor_of("1").stamp, SealStamp{});
  EXPECT_EQ(floors.floor_of("2").stamp, SealStamp{2});
}

}  // namespace
}  // namespace spillway::sql
