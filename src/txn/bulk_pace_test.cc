// How bulk work gives way to short commits.
#include "base/readings.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

using LaggingKeeper = Story;

TEST_F(LaggingKeeper, HoldsUpALoadThatCommitsInBatchesButNeitherItsRowsNorAPayment) {
  tell([&] {
    commit_rows(numbered_rows(0, 30'000));
    database().storage().tail().bulk_pace().set_slowest(Lsn{});
    const double waits_before = metric_of(database().storage().tail(), "bulk_waits_total");

    bool has_loaded = false;
    io::TaskGroup load(machine());
    load.spawn([&] {
      commit_rows(numbered_rows(100'000, 1000, 1000));
      has_loaded = true;
    });
    ASSERT_OK(io::sleep_for(std::chrono::milliseconds(50)));
    ASSERT_FALSE(has_loaded);
    commit_rows(numbered_rows(100'000, 3));
    EXPECT_FALSE(has_loaded);
    EXPECT_EQ(metric_of(database().storage().tail(), "bulk_waits_total"), waits_before + 1);
    load.join();
  });
}

class BesidePayments : public Story {
 protected:
  // Returns the longest time that one took.
  io::Duration pay_until_done() {
    io::Duration longest{};
    for (uint64_t number = 0; !is_done_; ++number) {
      const io::Instant start = io::now();
      commit_rows({{"payment", key_of(number)}});
      longest = std::max(longest, io::now() - start);
      CHECK_OK(io::sleep_for(1ms));
    }
    return longest;
  }

  bool is_done_ = false;
};

TEST_F(BesidePayments, ACommitOfMegabytesComesInPartsAndOtherwiseInOnePiece) {
  tell([&] {
    commit_rows(numbered_rows(0, 2000, 1000));
    EXPECT_EQ(database().metric("write_set_spills_total"), 0);

    meanwhile([&] { pay_until_done(); });
    commit_rows(numbered_rows(2000, 2000, 1000));
    EXPECT_EQ(database().metric("overlays_folded_total"), 1);
    is_done_ = true;
    join_others();
  });
}

TEST_F(BesidePayments, StagedCommitsAreNotTakenForThem) {
  tell({.frames = 2048, .limits = {.write_set_bytes = 3 * MiB}}, [&] {
    for (uint64_t load = 0; load < 3; ++load) {
      commit_rows(numbered_rows(load * 4000, 4000, 1000));
      ASSERT_OK(io::sleep_for(150ms));
    }
    const double spills = database().metric("write_set_spills_total");
    ASSERT_GE(spills, 3);
    commit_rows(numbered_rows(12'000, 1500, 1000));
    EXPECT_EQ(database().metric("write_set_spills_total"), spills);
  });
}

TEST_F(BesidePayments, NoCommitLatchesManyThousandsOfLeaves) {
  tell({.frames = 8192}, [&] {
    Rows sparse;
    for (uint64_t first = 0; first < 17'000; first += 1000) commit_rows(numbered_rows(first, 1000, 3500));
    for (uint64_t number = 0; number < 17'000; number += 4) sparse[key_of(number) + "+"] = "short";
    const double folded_before = database().metric("overlays_folded_total");
    meanwhile([&] { pay_until_done(); });
    commit_rows(sparse);
    EXPECT_EQ(database().metric("overlays_folded_total"), folded_before + 1);
    is_done_ = true;
    join_others();
  });
}

TEST_F(BesidePayments, TheFewShortCommitsOfALoadAreNotTakenForThem) {
  tell([&] {
    for (uint64_t load = 0; load < 5; ++load) {
      commit_rows(numbered_rows(load * 2000, 2000, 1000));
      commit_rows({{"progress", key_of(load)}});
      ASSERT_OK(io::sleep_for(150ms));
    }
    EXPECT_EQ(database().metric("write_set_spills_total"), 0);
  });
}

TEST_F(BesidePayments, ALoadLeavesThemRoomInALogThatIsFreedInSteps) {
  tell({.frames = 2048, .limits = {.write_set_bytes = 1 * MiB}}, [&] {
    log::Tail& tail = database().storage().tail();
    io::TaskGroup checkpoints(machine());
    checkpoints.spawn([&] {
      do {
        tail.set_space_limit({.refuse_from = tail.end() + 12 * MiB, .cause = "the log is small"});
      } while (io::sleep_for(2s).ok());
    });
    io::Duration longest{};
    meanwhile([&] { longest = pay_until_done(); });
    Client loader = client();
    ASSERT_OK(loader.start().put_all(numbered_rows(0, 20'000, 1000)));
    is_done_ = true;
    join_others();
    EXPECT_LT(longest, 50ms);
  });
}

TEST_F(BesidePayments, ManyLoadsShareOneAllowanceOfLogThatIsNotDurable) {
  tell({.frames = 2048, .tail_bytes = 32 * MiB, .limits = {.write_set_bytes = 1 * MiB}}, [&] {
    const log::Tail& tail = database().storage().tail();
    database().storage().pause();
    io::TaskGroup loads(machine());
    for (uint64_t load = 0; load < 8; ++load) {
      loads.spawn([&, load] { commit_rows(numbered_rows(load * 1500, 1500, 1000)); }, io::StackSize::large);
    }
    ASSERT_OK(io::sleep_for(100ms));
    EXPECT_LT(tail.end() - tail.durable(), log::BulkPace::most_bytes_ahead + 8 * 160 * KiB);
    database().storage().resume();
    loads.join();
  });
}

}  // namespace
}  // namespace spillway::txn
