#include <functional>

#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

class EarlyRelease : public Story {
 protected:
  // Leaves a commit that has its place in the log and has released its locks, but is not durable.
  void place_undurable(absl::FunctionRef<Status(Client&)> work) {
    database().storage().pause();
    Client writer = client(Confirmation::deferred);
    CHECK_OK(work(writer.start()));
    CHECK_OK(writer.commit());
  }
  void place_undurable(const Rows& rows) {
    place_undurable([&](Client& writer) { return writer.put_all(rows); });
  }
};

TEST_F(EarlyRelease, APlainReadSeesOnlyWhatIsDurableAndDoesNotWait) {
  tell([&] {
    commit_rows({{"a", "durable"}});
    place_undurable({{"a", "not yet"}});
    EXPECT_EQ(client().start().value("a"), "durable");
  });
}

TEST_F(EarlyRelease, ALockedReadAnswersOnlyOnceWhatItSawIsDurable) {
  tell([&] {
    place_undurable({{"a", "not yet"}});
    std::optional<std::string> answer;
    meanwhile([&] {
      std::string value;
      ASSERT_TRUE(must(client().start().get_for_update(first_tree, "a", value)));
      answer = value;
    });
    EXPECT_EQ(answer, std::nullopt);
    database().storage().resume();
    join_others();
    EXPECT_EQ(answer, "not yet");
  });
}

TEST_F(EarlyRelease, ADuplicateKeyIsNotConfirmedWhileItCouldStillVanish) {
  tell([&] {
    place_undurable({{"a", "not yet"}});
    Client rival = client(Confirmation::deferred);
    EXPECT_EQ(must(rival.start().insert(first_tree, "a", "again")), InsertOutcome::exists);
    rival.rollback();
    EXPECT_CODE(rival.confirm(), Code::unavailable);
    database().storage().resume();
    EXPECT_OK(rival.confirm());
  });
}

TEST_F(EarlyRelease, AConflictOrAMissingTreeIsNotConfirmedWhileItsCauseCouldStillVanish) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    Client loser = client(Confirmation::deferred), visitor = client(Confirmation::deferred);
    loser.start(Isolation::snapshot).rows();
    place_undurable({{"a", "not yet"}});
    EXPECT_CODE(loser.put(first_tree, "a", "mine"), Code::conflict);
    EXPECT_CODE(loser.confirm(), Code::unavailable);

    EXPECT_OK(visitor.confirm());
    place_undurable([&](Client& writer) { return writer.drop_tree(tree); });
    EXPECT_CODE(visitor.start().scan(tree), Code::not_found);
    EXPECT_CODE(visitor.confirm(), Code::unavailable);
  });
}

TEST_F(EarlyRelease, AnErasureThatFindsNoRowIsNotAcknowledgedWhileTheRowCouldComeBack) {
  tell([&] {
    commit_rows({{"a", "1"}});
    place_undurable([](Client& first) { return first.erase(first_tree, "a"); });
    EXPECT_CODE(client().start().erase(first_tree, "a"), Code::unavailable);
    Client second = client(Confirmation::deferred);
    ASSERT_OK(second.start().erase(first_tree, "a"));
    ASSERT_OK(second.commit());
    EXPECT_CODE(second.confirm(), Code::unavailable);
    database().storage().resume();
    EXPECT_OK(second.confirm());
  });
}

TEST_F(EarlyRelease, WritesThatChangeNothingAreNoSaferThanTheCommitThatMadeThemNeedless) {
  tell([&] {
    commit_rows({{"erased", "1"}, {"put", "1"}});
    place_undurable([](Client& first) {
      RETURN_IF_ERROR(first.erase(first_tree, "erased"));
      return first.put(first_tree, "put", "2");
    });
    Client putter = client(), eraser = client();
    ASSERT_OK(putter.start().put(first_tree, "put", "2"));
    EXPECT_CODE(putter.commit(), Code::outcome_unknown);
    database().storage().resume();

    commit_rows({{"erased", "1"}});
    place_undurable([](Client& first) { return first.erase(first_tree, "erased"); });
    ASSERT_OK(eraser.start().put(first_tree, "erased", "3"));
    ASSERT_OK(eraser.erase(first_tree, "erased"));
    EXPECT_CODE(eraser.commit(), Code::outcome_unknown);
    database().storage().resume();
  });
}

TEST_F(EarlyRelease, AViewTellsOfAnErasureOnlyOnceThatIsDurable) {
  tell([&] {
    commit_rows({{"a", "1"}});
    Client reader = client();
    const View view = must(reader.start().view());
    place_undurable([](Client& writer) { return writer.erase(first_tree, "a"); });
    ASSERT_OK(reader.lock_key(first_tree, "a"));
    EXPECT_CODE(view.was_erased_since(first_tree, "a"), Code::unavailable);
    database().storage().resume();
    EXPECT_TRUE(must(view.was_erased_since(first_tree, "a")));
  });
}

TEST_F(EarlyRelease, NoCallTellsOfADropThatCouldStillVanish) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    Client reader = client();
    const View view = must(reader.start().view());
    place_undurable([&](Client& writer) { return writer.drop_tree(tree); });
    EXPECT_CODE(view.was_written_since(tree, "a"), Code::unavailable);
    EXPECT_CODE(view.was_erased_since(tree, "a"), Code::unavailable);
    EXPECT_CODE(client().start().tree_bytes(tree), Code::unavailable);
    database().storage().resume();
  });
}

// Commits that change rows by changing the catalog: they replace a tree's base, or give it an overlay.
enum class Change : uint8_t { truncation, load_of_empty_tree, large_commit };

class UndurableTreeChange : public EarlyRelease, public testing::WithParamInterface<Change> {
 protected:
  // Whatever `watch` is told, the change is then lost in a crash.
  void lose_after(absl::FunctionRef<void()> watch) {
    tell({.limits = tiny_limits}, [&] {
      changed_ = commit_new_tree();
      other_ = commit_new_tree();
      const Rows before = GetParam() == Change::load_of_empty_tree ? Rows() : Rows{{key_of(0), "old"}};
      commit_rows(before, changed_);
      commit_rows({{"a", "1"}}, other_);
      changer_.emplace(client(Confirmation::deferred));
      changer_->start();
      watch();
      ASSERT_TRUE(is_placed_);
      changer_.reset();
      database().crash();
      database().recover();
      EXPECT_EQ(committed_rows(changed_), before);
      EXPECT_EQ(committed_rows(other_), (Rows{{"a", "1"}}));
    });
  }
  void make_change() {
    CHECK_OK(GetParam() == Change::truncation ? changer_->truncate_tree(changed_)
                                              : changer_->put_all(numbered_rows(0, 500), changed_));
    let_others_run();
  }
  void place_change() {
    database().storage().pause();
    CHECK_OK(changer_->commit());
    is_placed_ = true;
  }

  TreeId changed_{};
  TreeId other_{};

 private:
  std::optional<Client> changer_;
  bool is_placed_ = false;
};

INSTANTIATE_TEST_SUITE_P(, UndurableTreeChange,
                         testing::Values(Change::truncation, Change::load_of_empty_tree,
                                         Change::large_commit));

TEST_P(UndurableTreeChange, KeepsNobodyFromReadingOtherTrees) {
  lose_after([&] {
    Client former_user = client();
    former_user.start().rows(changed_);
    former_user.rollback();
    make_change();
    place_change();
    std::string value;
    EXPECT_OK(former_user.start().get(other_, "a", value));
    EXPECT_EQ(value, "1");
    EXPECT_OK(read_all(client().start().scan(other_)));
  });
}

TEST_P(UndurableTreeChange, IsToldByNoCallOnItsTree) {
  lose_after([&] {
    Client user = client(), early = client();
    user.start().rows(changed_);  // So that it knows the tree from an earlier transaction.
    user.rollback();
    early.start(Isolation::snapshot).rows(other_);
    make_change();
    place_change();
    std::string value;
    const std::function<Status(Client&)> calls[] = {
        [&](Client& c) { return c.get(changed_, key_of(0), value).status(); },
        [&](Client& c) { return c.scan(changed_).status(); },
        [&](Client& c) { return must(c.view()).get(changed_, key_of(0), value).status(); },
        [&](Client& c) { return read_all(must(c.view()).scan(changed_)).status(); },
        [&](Client& c) { return c.get_for_update(changed_, key_of(0), value).status(); },
        [&](Client& c) { return c.insert(changed_, key_of(0), "").status(); },
        [&](Client& c) { return c.erase(changed_, key_of(0)); },
        [&](Client& c) { return c.tree_bytes(changed_).status(); },
    };
    for (const auto& call : calls) EXPECT_CODE(call(client().start()), Code::unavailable) << &call - calls;
    EXPECT_CODE(calls[0](user.start()), Code::unavailable);
    early.was_truncated_since_snapshot(changed_);
    EXPECT_CODE(early.confirm(), Code::unavailable);

    Client deferred = client(Confirmation::deferred);
    ASSERT_OK(deferred.start().tree_bytes(changed_));  // It depends on no leaf.
    deferred.rollback();
    EXPECT_CODE(deferred.confirm(), Code::unavailable);
  });
}

TEST_P(UndurableTreeChange, IsSeenByWhoeverWaitedForItsLocksAndHoldsThemBackBeyondTheirTransaction) {
  lose_after([&] {
    make_change();
    Client waiter = client(Confirmation::deferred);
    meanwhile([&] {
      ASSERT_OK(waiter.start().lock_tree(changed_, LockMode::shared));
      if (GetParam() == Change::truncation) return;
      ASSERT_OK(
          io::sleep_for(std::chrono::seconds(10)));  // The change comes after its first use of the tree.
    });
    place_change();
    join_others();
    EXPECT_EQ(waiter.rows(changed_).size(), GetParam() == Change::truncation ? 0 : 500);
    waiter.rollback();
    EXPECT_EQ(waiter.start().value("a", other_), "1");
    EXPECT_CODE(waiter.confirm(), Code::unavailable);
  });
}

TEST_F(EarlyRelease, WhoeverDisownsWhatItSawReadsOnAndSeesOnlyWhatSurvives) {
  tell([&] {
    const TreeId truncated = commit_new_tree();
    commit_rows({{"a", "durable"}});
    place_undurable({{"a", "not yet"}});
    place_undurable([&](Client& writer) { return writer.truncate_tree(truncated); });
    {
      Client session = client(Confirmation::deferred);
      std::string value;
      for (int round = 0; round < 2; ++round) {
        ASSERT_OK(session.start().get_for_update(first_tree, "a", value));
        session.rows(truncated);
        EXPECT_CODE(session.confirm(), Code::unavailable);
        session.disown_unconfirmed();
        EXPECT_FALSE(session.is_open());
        EXPECT_EQ(session.start().value("a"), "durable");
        EXPECT_OK(session.confirm());
        session.rollback();
      }
    }
    database().crash();
    database().recover();
    EXPECT_EQ(committed_rows(), (Rows{{"a", "durable"}}));
  });
}

TEST_F(EarlyRelease, NeitherOnesOwnCommitNorAPublishedOneCanBeDisowned) {
  tell([&] {
    database().storage().pause();
    Client writer = client(Confirmation::deferred);
    ASSERT_OK(writer.start().put(first_tree, "a", "mine"));
    ASSERT_OK(writer.commit());
    for (int round = 0; round < 2; ++round) {
      writer.disown_unconfirmed();
      EXPECT_CODE(writer.confirm(), Code::outcome_unknown);
    }
    ASSERT_OK(writer.start().put(first_tree, "b", "published"));
    ASSERT_OK(writer.commit([] {}));
    Client visitor = client(Confirmation::deferred);
    visitor.disown_unconfirmed();
    EXPECT_CODE(visitor.confirm(), Code::unavailable);
  });
}

TEST_F(EarlyRelease, AStatementThatHasWaitedForALogThatStandsStillDoesNotWaitAgain) {
  using namespace std::chrono_literals;
  tell([&] {
    place_undurable({{"a", "not yet"}});
    const io::Instant start = io::now();
    Client session = client(Confirmation::deferred);
    session.start().begin_statement();
    std::string value;
    ASSERT_OK(session.get_for_update(first_tree, "a", value));
    ASSERT_OK(io::sleep_for(3900ms));  // As when nextval cannot store its counter.
    database().storage().tail().set_standstill(start);
    EXPECT_CODE(session.confirm(), Code::unavailable);
    EXPECT_LT(io::now() - start, 5s);

    const io::Instant next_start = io::now();
    session.begin_statement();
    EXPECT_CODE(session.confirm(), Code::unavailable);
    EXPECT_GT(io::now() - next_start, 3s) << "the next statement has all its patience";
  });
}

TEST_F(EarlyRelease, ALockShowsAllThatItsLastHolderDid) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    commit_rows({{"mutex", ""}});
    std::string value;
    place_undurable([&](Client& holder) {
      RETURN_IF_ERROR(holder.get_for_update(first_tree, "mutex", value).status());
      return holder.put(tree, "guarded", "new");
    });
    Client next = client(Confirmation::deferred);
    ASSERT_OK(next.start().get_for_update(first_tree, "mutex", value));
    EXPECT_EQ(next.value("guarded", tree), "new");
    EXPECT_CODE(next.confirm(), Code::unavailable);
  });
}

TEST_F(EarlyRelease, ADeferredSessionReadsItsOwnCommits) {
  tell([&] {
    database().storage().pause();
    Client writer = client(Confirmation::deferred);
    ASSERT_OK(writer.start().put(first_tree, "a", "mine"));
    ASSERT_OK(writer.commit());
    EXPECT_EQ(writer.start().value("a"), "mine");
  });
}

TEST_F(EarlyRelease, APlacedCommitIsUnknownAndALaterOneIsRefused) {
  tell([&] {
    database().storage().pause();
    meanwhile([&] {
      Client placed = client();
      ASSERT_OK(placed.start().put(first_tree, "placed", ""));
      EXPECT_CODE(placed.commit(), Code::outcome_unknown);
    });
    {
      Client late = client();
      ASSERT_OK(late.start().put(first_tree, "late", ""));
      database().crash();
      EXPECT_CODE(late.commit(), Code::fenced);
    }
    join_others();
    database().recover();
    EXPECT_EQ(committed_rows(), Rows());
  });
}

TEST_F(EarlyRelease, AllWhoQueueForALockHearWithinFiveSecondsThatStorageIsAway) {
  tell([&] {
    commit_rows({{"a", "1"}});
    const io::Instant lease_end = io::after(std::chrono::seconds(10));
    database().storage().end_leases_at(lease_end);
    database().crash();
    database().recover();
    ASSERT_OK(io::sleep_until(lease_end));
    for (int waiter = 0; waiter < 3; ++waiter) {
      meanwhile([&] {
        const io::Instant asked_at = io::now();
        Client queued = client();
        queued.start().begin_statement();
        std::string value;
        EXPECT_FALSE(queued.get_for_update(first_tree, "a", value).ok());
        EXPECT_GT(io::now() - asked_at, std::chrono::seconds(3));
        EXPECT_LT(io::now() - asked_at, std::chrono::seconds(5));
      });
    }
    join_others();
  });
}

TEST_F(EarlyRelease, ADeposedPrimaryAnswersNoRead) {
  tell([&] {
    commit_rows({{"a", "1"}});
    database().crash();
    std::string value;
    EXPECT_CODE(client().start().get(first_tree, "a", value), Code::fenced);
    EXPECT_CODE(read_all(client().start().scan(first_tree)), Code::fenced);
    database().recover();
  });
}

TEST_F(EarlyRelease, ADeposedPrimaryGivesNoVerdictOnTheTrees) {
  tell([&] {
    commit_rows({{"a", "1"}});
    database().crash();
    EXPECT_CODE(database()->verify(), Code::fenced);
    database().recover();
  });
}

TEST_F(EarlyRelease, APrimaryThatHasResignedGivesNoVerdictOnTheTrees) {
  tell([&] {
    commit_rows({{"a", "1"}});
    database()->resign();
    EXPECT_CODE(database()->verify(), Code::unavailable);
    database().crash();
    database().recover();
  });
}

TEST_F(EarlyRelease, ACallThatCannotBeConfirmedLeavesNeitherAWriteNorALock) {
  tell([&] {
    const TreeId dropped = commit_new_tree(), truncated = commit_new_tree(), locked = commit_new_tree();
    commit_rows({{"kept", "1"}}, truncated);
    commit_rows({{"erased", "1"}, {"in hand", "1"}});
    Client refused = client();
    std::string value;
    ASSERT_TRUE(must(refused.start().get_for_update(first_tree, "in hand", value)));
    // Every call now waits for this commit, since it has been published.
    database().storage().pause();
    Client publisher = client(Confirmation::deferred);
    ASSERT_OK(publisher.start().put(first_tree, "read", "1"));
    ASSERT_OK(publisher.commit([] {}));

    const io::Instant start = io::now();
    EXPECT_CODE(refused.put(first_tree, "in hand", "2"), Code::unavailable);
    EXPECT_LT(io::now() - start, std::chrono::seconds(5));
    EXPECT_CODE(refused.put(first_tree, "put", "2"), Code::unavailable);
    EXPECT_CODE(refused.insert(first_tree, "inserted", "2"), Code::unavailable);
    EXPECT_CODE(refused.erase(first_tree, "erased"), Code::unavailable);
    EXPECT_CODE(refused.get_for_update(first_tree, "read", value), Code::unavailable);
    EXPECT_CODE(refused.lock_key(first_tree, "name"), Code::unavailable);
    EXPECT_CODE(refused.drop_tree(dropped), Code::unavailable);
    EXPECT_CODE(refused.truncate_tree(truncated), Code::unavailable);
    EXPECT_CODE(refused.lock_tree(locked, LockMode::exclusive), Code::unavailable);
    database().storage().resume();

    Client rival = client();
    rival.start();
    for (const Bytes key : {"put", "inserted", "erased", "read", "name"}) {
      EXPECT_OK(rival.lock_key(first_tree, key, LockWait::no_wait)) << key;
    }
    for (const TreeId tree : {dropped, truncated, locked}) {
      EXPECT_OK(rival.lock_tree(tree, LockMode::exclusive, LockWait::no_wait));
    }
    rival.rollback();
    ASSERT_OK(refused.commit());
    EXPECT_EQ(committed_rows(), (Rows{{"erased", "1"}, {"in hand", "1"}, {"read", "1"}}));
    EXPECT_EQ(committed_rows(truncated), (Rows{{"kept", "1"}}));
    EXPECT_OK(client().start().scan(dropped));
  });
}

TEST_F(EarlyRelease, WhoeverGetsALockSeesTheCommitExceptAReaderWhomItDidNotKeepOut) {
  using enum LockMode;
  tell([&] {
    const TreeId tree = commit_new_tree();
    const ExternalLock external;
    for (const bool is_external : {false, true}) {
      const auto lock = [&](Client& client, LockMode mode) {
        return is_external ? client.lock(external, mode) : client.lock_tree(tree, mode);
      };
      for (const LockMode held : {shared, write, alter, sole_writer, exclusive}) {
        for (const LockMode wanted : {shared, write, alter, sole_writer, exclusive}) {
          commit_rows({{"day", "open"}});
          place_undurable([&](Client& holder) {
            RETURN_IF_ERROR(lock(holder, held));
            return holder.put(first_tree, "day", "closed");
          });
          Client next = client(Confirmation::deferred);
          ASSERT_OK(lock(next.start(Isolation::snapshot), wanted));
          EXPECT_EQ(next.value("day"), wanted != shared || held == exclusive ? "closed" : "open")
              << is_external << int{raw(held)} << int{raw(wanted)};
          database().storage().resume();
        }
      }
    }
  });
}

TEST_F(EarlyRelease, WhatOneObjectHasLearnedOfOthersIsSeenByAll) {
  tell([&] {
    const std::function<void(Client&)> looks[] = {
        [](Client& c) { EXPECT_OK(c.lock_key(first_tree, "mutex")); },
        [](Client& c) { EXPECT_OK(c.put(first_tree, "mutex", "")); },
        [](Client& c) { EXPECT_OK(c.await_writer(first_tree, "mutex")); },
        [](Client& c) { EXPECT_OK(c.is_lock_marked(first_tree, "mutex")); },
        [](Client& c) { EXPECT_OK(c.lock_tree(first_tree, LockMode::no_writers, LockWait::no_wait)); },
        [](Client& c) { EXPECT_OK(c.lock_advisory({}, LockWait::no_wait)); },
        [](Client& c) { c.locks(); },
        [](Client& c) { c.blockers(); },
        [](Client& c) {
          c.observe_others();
          c.rollback();
          EXPECT_OK(c.confirm());
        },
    };
    const TreeId tree = commit_new_tree();
    for (const auto& look : looks) {
      SCOPED_TRACE(&look - looks);
      commit_rows({{"day", "open"}}, tree);
      place_undurable([&](Client& holder) { return holder.put(tree, "day", "closed"); });
      EXPECT_EQ(client().start().value("day", tree), "open");
      look(client().start());
      Client reader = client(Confirmation::deferred);
      EXPECT_EQ(reader.start(Isolation::snapshot).value("day", tree), "closed");
      EXPECT_CODE(reader.confirm(), Code::unavailable);
      database().storage().resume();
    }
  });
}

TEST_F(EarlyRelease, AHolderThatWroteNothingPassesOnTheCommitThatItWaitedFor) {
  tell([&] {
    place_undurable({{"day", "closed"}});
    Client holder = client(Confirmation::deferred);
    ASSERT_OK(holder.start().lock_tree(first_tree, LockMode::exclusive));
    std::optional<std::string> answer;
    meanwhile([&] { answer = client().start().value("day"); });
    ASSERT_OK(holder.commit());
    let_others_run();
    EXPECT_EQ(answer, std::nullopt);
    database().storage().resume();
    join_others();
    EXPECT_EQ(answer, "closed");
  });
}

}  // namespace
}  // namespace spillway::txn
