#include "txn/engine/batch_limiter.h"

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

}  // namespace
}  // namespace spillway::txn
