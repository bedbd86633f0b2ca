#include "pool/refill/congestion_window.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "io/random.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

// The path carries `capacity` batches at once, and any more queue. Returns the mean window.
double run(CongestionWindow& window, io::Duration time_alone, size_t capacity) {
  constexpr int deliveries = 20'000;
  io::Random random(1);
  size_t sum = 0;
  for (int count = 0; count < deliveries; ++count) {
    const io::Duration time = time_alone * std::max(window.batches(), capacity) / capacity;
    window.on_delivery(random.between(time, time * 3 / 2));
    sum += window.batches();
  }
  return static_cast<double>(sum) / deliveries;
}

TEST(CongestionWindow, FindsWhatThePathCarriesAtAnyDistance) {
  for (const io::Duration time_alone : {1ms, 60ms}) {
    for (const size_t capacity : {4, 100}) {
      CongestionWindow window;
      EXPECT_NEAR(run(window, time_alone, capacity) / static_cast<double>(capacity), 1, 0.3);
    }
  }
}

TEST(CongestionWindow, GivesWayToClientsAndComesBack) {
  CongestionWindow window;
  run(window, 2ms, 40);
  EXPECT_LT(run(window, 4ms, 2), 4);
  EXPECT_GT(run(window, 2ms, 40), 30);
}

TEST(CongestionWindow, APathThatHasBecomeLongerDoesNotStarveIt) {
  CongestionWindow window;
  run(window, 2ms, 40);
  EXPECT_GT(run(window, 10ms, 40), 30);
}

}  // namespace
}  // namespace spillway::pool
