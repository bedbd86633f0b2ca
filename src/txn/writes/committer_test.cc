// A serializable commit ends its validation under the latch, where only the log's tail can be read. In these
// stories it waits for a leaf before that, and others log more than the tail holds.
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class OutrunCommit : public Story {
 protected:
  static constexpr size_t tail_bytes = 256 * KiB;
  static TestOptions options() { return {.frames = 48, .tail_bytes = tail_bytes}; }

  // It writes so many rows that its cold leaf is fetched only by the write itself.
  Client slow_transaction() {
    for (uint64_t first = 1000; first < 2000; first += 10) commit_rows(numbered_rows(first, 10, 2000));
    commit_rows({{"read", "old"}, {cold_key, "old"}});
    database().recover();  // With an empty cache.
    Client slow = client();
    EXPECT_EQ(slow.start(Isolation::serializable).value("read"), "old");
    EXPECT_OK(slow.put(first_tree, cold_key, "new"));  // A first write keeps no prior, and so is never blind.
    EXPECT_OK(slow.put_all(numbered_rows(5000, 200, 10)));
    evict_the_cold_leaf();
    return slow;
  }

  // From then on a miss takes a second.
  void evict_the_cold_leaf() {
    database().storage().delay_answers(0s);
    Client crowd = client();
    crowd.start();
    for (uint64_t number = 1100; number < 2000; number += 8) crowd.value(key_of(number));
    crowd.value("read");
    crowd.value("unread");
    database().storage().delay_answers(1s);
  }

  void outrun() {
    database().storage().delay_answers(0s);
    const log::Tail& tail = database().storage().tail();
    const Lsn end = tail.end();
    for (uint64_t lap = 0; tail.oldest() <= end; ++lap) {
      commit_rows({{"unread", std::string(2000, lap % 2 == 0 ? 'a' : 'b')}});
    }
  }

  void commit_meanwhile(Client& slow) {
    meanwhile([&] { outcome = slow.commit(); });
    ASSERT_FALSE(outcome);
  }

  std::optional<std::string> cold_value() { return client().start().value(cold_key); }

  const std::string cold_key = key_of(1050);
  std::optional<Status> outcome;
};

TEST_F(OutrunCommit, SucceedsIfNothingThatItReadHasChanged) {
  tell(options(), [&] {
    Client slow = slow_transaction();
    commit_meanwhile(slow);
    outrun();
    ASSERT_FALSE(outcome);
    join_others();
    EXPECT_OK(*outcome);
    EXPECT_EQ(cold_value(), "new");
  });
}

TEST_F(OutrunCommit, FindsAConflictInTheLogThatTheTailHasDropped) {
  tell(options(), [&] {
    Client slow = slow_transaction();
    commit_meanwhile(slow);
    commit_rows({{"read", "new"}});
    outrun();
    ASSERT_FALSE(outcome);
    join_others();
    EXPECT_CODE(*outcome, Code::conflict);
    EXPECT_EQ(cold_value(), "old");
  });
}

TEST_F(OutrunCommit, IsToBeRepeatedIfItIsOutrunAtEveryAttempt) {
  tell(options(), [&] {
    Client slow = slow_transaction();
    machine().disk().set_delay({10ms, 10ms});
    io::Instant missed_at = io::now();
    commit_meanwhile(slow);
    while (!outcome) {
      outrun();
      // Its leaf has come by then, and it is reading the history.
      ASSERT_OK(io::sleep_until(missed_at + 1s + 5ms));
      evict_the_cold_leaf();
      const uint64_t reads_before = database().storage().pages_read();
      while (!outcome && database().storage().pages_read() == reads_before) ASSERT_OK(io::sleep_for(100us));
      missed_at = io::now();
    }
    EXPECT_CODE(*outcome, Code::conflict);
    EXPECT_EQ(cold_value(), "old");
  });
}

}  // namespace
}  // namespace spillway::txn
