// The locks of transactions whose write sets have spilled.
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

// The table has the even numbers, so that there are free keys between the locked ones.
class ManyLocks : public Story {
 protected:
  static constexpr uint64_t end = 4000;

  void tell(absl::FunctionRef<void(Client& bulk, Client& other)> story) {
    Story::tell({.frames = 64, .limits = tiny_limits}, [&] {
      Rows rows;
      for (uint64_t number = 0; number < end; number += 2) rows[key_of(number)] = "old";
      commit_rows(rows);
      Client bulk = client(), other = client();
      story(bulk.start(), other.start());
      join_others();
    });
  }

  static void update(Client& client, uint64_t first, uint64_t last) {
    for (; first < last; first += 2) ASSERT_OK(client.put(first_tree, key_of(first), "new"));
  }
  static Result<bool> try_lock(Client& client, uint64_t number) {
    std::string value;
    return client.get_for_update(first_tree, key_of(number), value, LockWait::no_wait);
  }
  static void lock(Client& client, uint64_t first, uint64_t last) {
    for (; first < last; first += 2) ASSERT_TRUE(must(try_lock(client, first)));
  }

  // As SKIP LOCKED finds them.
  std::vector<uint64_t> locked_rows() {
    std::vector<uint64_t> locked;
    Client prober = client();
    for (uint64_t number = 0; number < end; number += 2, prober.rollback()) {
      if (try_lock(prober.start(), number).status().is(Code::lock_unavailable)) locked.push_back(number);
    }
    return locked;
  }
  static std::vector<uint64_t> evens(uint64_t first, uint64_t last) {
    std::vector<uint64_t> numbers;
    for (; first < last; first += 2) numbers.push_back(first);
    return numbers;
  }
};

TEST_F(ManyLocks, CoverExactlyTheRowsThatWereWrittenErasedOrLocked) {
  tell([&](Client& bulk, Client& other) {
    update(bulk, 100, 1000);
    for (uint64_t number = 1000; number < 2000; number += 2)
      ASSERT_OK(bulk.erase(first_tree, key_of(number)));
    lock(bulk, 2000, 3000);
    for (uint64_t number = 3000; number < 3900; number += 2)
      ASSERT_OK(bulk.lock_key(first_tree, key_of(number)));
    EXPECT_EQ(locked_rows(), evens(100, 3900));

    other.begin_statement({.lock_timeout = 1ms});
    for (uint64_t number = 1; number < end; number += 2) {
      ASSERT_EQ(must(other.insert(first_tree, key_of(number), "between")), InsertOutcome::inserted);
    }
    ASSERT_OK(other.commit());
    ASSERT_OK(bulk.commit());
    EXPECT_EQ(committed_rows().size(), end - 500);
    EXPECT_THAT(locked_rows(), testing::IsEmpty());
  });
}

TEST_F(ManyLocks, AWaiterGetsTheRowAsItWasCommitted) {
  tell([&](Client& bulk, Client& other) {
    update(bulk, 0, end);
    std::string value;
    meanwhile([&] { EXPECT_TRUE(must(other.get_for_update(first_tree, key_of(500), value))); });
    EXPECT_EQ(database().metric("spilled_lock_waits_total"), 1);
    ASSERT_OK(bulk.commit());
    join_others();
    EXPECT_EQ(value, "new");
  });
}

TEST_F(ManyLocks, ADuplicateOfASpilledInsertWaitsForTheOutcome) {
  tell([&](Client& bulk, Client& other) {
    for (const InsertOutcome outcome : {InsertOutcome::inserted, InsertOutcome::exists}) {
      ASSERT_OK(bulk.put_all(numbered_rows(end, 1000)));
      meanwhile([&] { EXPECT_EQ(must(other.insert(first_tree, key_of(end + 100), "twin")), outcome); });
      if (outcome == InsertOutcome::exists) ASSERT_OK(bulk.commit());
      bulk.rollback();
      join_others();
      other.rollback();
      bulk.start();
      other.start();
    }
  });
}

TEST_F(ManyLocks, AWaiterIsNotLetInWhenTheLockSpillsAndDoesNotStopItsOwnerFromComingBack) {
  tell([&](Client& bulk, Client& other) {
    lock(bulk, 0, 20);
    std::string value;
    bool has_row = false;
    meanwhile([&] { has_row = must(other.get_for_update(first_tree, key_of(10), value)); });
    lock(bulk, 20, end);
    let_others_run();
    EXPECT_FALSE(has_row);
    EXPECT_TRUE(must(try_lock(bulk, 10)));
    update(bulk, 10, 12);
    ASSERT_OK(bulk.commit());
    join_others();
    EXPECT_EQ(value, "new");
  });
}

TEST_F(ManyLocks, RollingBackToASavepointReleasesTheLaterOnesAndKeepsTheEarlier) {
  tell([&](Client& bulk, Client& other) {
    lock(bulk, 0, 1000);
    const Savepoint savepoint = must(bulk.savepoint());
    update(bulk, 500, end);
    bool has_later_row = false;
    meanwhile([&] {
      has_later_row = other.put(first_tree, key_of(2000), "other").ok();
      other.rollback();
    });
    EXPECT_FALSE(has_later_row);
    ASSERT_OK(bulk.rollback_to(savepoint));
    join_others();
    EXPECT_TRUE(has_later_row);
    EXPECT_EQ(locked_rows(), evens(0, 1000));

    update(bulk, 3000, 3010);
    ASSERT_OK(bulk.rollback_to(savepoint));
    EXPECT_EQ(locked_rows(), evens(0, 1000));
  });
}

TEST_F(ManyLocks, ACycleThroughThemIsADeadlock) {
  tell([&](Client& bulk, Client& other) {
    update(bulk, 0, 2000);
    update(other, 2000, end);
    meanwhile([&] { EXPECT_OK(other.put(first_tree, key_of(1000), "other")); });
    EXPECT_CODE(bulk.put(first_tree, key_of(3000), "bulk"), Code::deadlock);
    bulk.rollback();
  });
}

TEST_F(ManyLocks, AWaitTimesOutEvenWhileTheOwnerGoesOnSpilling) {
  tell([&](Client& bulk, Client& other) {
    update(bulk, 0, 1000);
    other.begin_statement({.lock_timeout = 2s});
    Status waited;
    meanwhile([&] { waited = other.put(first_tree, key_of(500), "other"); });
    for (uint64_t first = 1000; first < end; first += 500, let_others_run()) update(bulk, first, first + 500);
    EXPECT_CODE(waited, Code::lock_unavailable);
    bulk.rollback();
  });
}

TEST_F(ManyLocks, AWaitTimesOutEvenWhileTheOwnerGoesOnRollingBackToASavepoint) {
  tell([&](Client& bulk, Client& other) {
    update(bulk, 0, 1000);
    const Savepoint savepoint = must(bulk.savepoint());
    other.begin_statement({.lock_timeout = 2s});
    Status waited;
    meanwhile([&] { waited = other.put(first_tree, key_of(500), "other"); });
    for (int round = 0; round < 6; ++round, let_others_run()) {
      update(bulk, 1000, 2000);
      ASSERT_OK(bulk.rollback_to(savepoint));
    }
    EXPECT_CODE(waited, Code::lock_unavailable);
    bulk.rollback();
    join_others();
  });
}

TEST_F(ManyLocks, ASnapshotWriterThatWaitedGetsAConflict) {
  tell([&](Client& bulk, Client& other) {
    update(bulk, 0, end);
    other.rollback();
    other.start(Isolation::serializable).value(key_of(0));
    meanwhile([&] { EXPECT_CODE(other.put(first_tree, key_of(500), "lost update"), Code::conflict); });
    ASSERT_OK(bulk.commit());
  });
}

TEST_F(ManyLocks, AMarkThatIsNotKnownIsGuessedOnlyForThoseWhoWait) {
  tell([&](Client& bulk, Client& other) {
    const auto is_marked = [&](uint64_t number, LockWait wait) {
      return other.is_lock_marked(first_tree, key_of(number), wait);
    };
    update(bulk, 0, end / 2);
    bulk.mark_lock(first_tree, key_of(end / 2 - 2));
    update(bulk, end / 2, end);
    const Savepoint before = must(bulk.savepoint());
    for (uint64_t number = 0; number <= 2'000'000; ++number) bulk.mark_lock(first_tree, bytes_of(number));

    EXPECT_TRUE(must(is_marked(end / 2 - 2, LockWait::skip)));
    EXPECT_FALSE(must(is_marked(end / 2 - 3, LockWait::skip)));  // It is not even locked.
    EXPECT_TRUE(must(is_marked(end / 2 - 4, LockWait::wait)));
    EXPECT_CODE(is_marked(end / 2 - 4, LockWait::skip), Code::conflict);
    EXPECT_CODE(is_marked(end / 2 - 4, LockWait::no_wait), Code::conflict);
    ASSERT_OK(bulk.rollback_to(before));
    EXPECT_FALSE(must(is_marked(end / 2 - 4, LockWait::skip)));
  });
}

}  // namespace
}  // namespace spillway::txn
