#include "txn/engine/batch_limiter.h"

#include "base/memory_account.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using BatchPlaces = Story;

TEST_F(BatchPlaces, OneTooManyWaitsUntilAnotherLeavesOrHasStayedTooLong) {
  tell(TestOptions(), [] {
    BatchLimiter limiter(1);
    const Interrupt never;
    const auto wait_of = [&](BatchLimiter::Place& place) {
      const io::Instant start = io::now();
      place.enter(limiter, never);
      return io::now() - start;
    };
    std::array<BatchLimiter::Place, BatchLimiter::places_per_worker> first;
    for (BatchLimiter::Place& place : first) EXPECT_LT(wait_of(place), BatchLimiter::longest_stay / 10);
    first.front().leave();
    BatchLimiter::Place successor;
    EXPECT_LT(wait_of(successor), BatchLimiter::longest_stay / 10);

    BatchLimiter::Place late;
    const io::Duration waited = wait_of(late);
    EXPECT_GE(waited, BatchLimiter::longest_stay);
    EXPECT_LT(waited, 2 * BatchLimiter::longest_stay);
  });
}

// BT2 and BT3.
TEST_F(BatchPlaces, AThousandBatchesThatWaitForEachOtherStayWithinTheBudget) {
  tell(TestOptions(), [this] {
    BatchLimiter limiter(1);
    const Interrupt never;
    io::Mutex row;
    size_t most_bytes = 0;
    size_t ended = 0;
    io::TaskGroup batches(machine());
    for (int count = 0; count < 1000; ++count) {
      batches.spawn([&] {
        BatchLimiter::Place place;
        place.begin_statement(limiter, 7, never, [] { return false; });
        MemoryReservation memory;
        memory.resize(300 * KiB);
        place.note_long_list(limiter, never, [] { return false; });
        memory.resize(600 * KiB);
        most_bytes = std::max(most_bytes, MemoryAccount::bytes_of_process());
        const std::lock_guard locked(row);
        ended += io::sleep_for(std::chrono::milliseconds(10)).ok();
      });
    }
    batches.join();
    EXPECT_EQ(ended, 1000);
    EXPECT_LT(most_bytes, raw(MemoryNeed::spillable));
  });
}

TEST_F(BatchPlaces, WithoutMemoryOneThatIsWaitedForGoesOnSoonAndAnyOtherInTheEnd) {
  tell(TestOptions(), [] {
    BatchLimiter limiter(1);
    const Interrupt never;
    MemoryReservation all;
    all.resize(raw(MemoryNeed::refusable));
    std::array<BatchLimiter::Place, BatchLimiter::places_per_worker + 2> places;
    std::vector<io::Duration> waits;
    for (BatchLimiter::Place& place : places) {
      const io::Instant start = io::now();
      place.note_long_list(limiter, never, [&] { return &place == &places[places.size() - 2]; });
      waits.push_back(io::now() - start);
    }
    EXPECT_LT(waits[waits.size() - 2], BatchLimiter::longest_stay);
    EXPECT_GT(waits.back(), 5 * BatchLimiter::longest_stay);
  });
}

}  // namespace
}  // namespace spillway::txn
