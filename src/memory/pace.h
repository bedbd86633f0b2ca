// How long a link lets operations gather. A message costs far more than its bytes: system calls, a
// wake-up at each end, and a place in whatever queue all of the primary's packets share.
//   I1. When messages crowd each other, round trips grow, and so do the batches. So no constant says
//       what a message costs, and an idle machine waits for next to nothing.
//   I2. More links wait longer, since each has less to send, and a shorter wait would add more messages.
//   I3. A busy machine gains from waiting about twice as long as a round trip. That is a fraction of a
//       millisecond more, and next to nothing for an idle machine or beside the way to a distant node.
//   I4. A few links cannot crowd anything, however long their round trips are. Four that waited 8 ms sent 500
//       messages a second, beside 15,000 other packets, and only doubled the time of each miss.
// journal/links-and-batching.md, journal/links-go-first.md and journal/separate-machines.md have the measurements.
#pragma once

#include <algorithm>
#include <cstddef>

#include "io/tasks/clock.h"

namespace spillway::memory {

// Beyond this, a round trip is long for some reason that fewer messages will not cure.
inline constexpr io::Duration longest_send_interval = std::chrono::milliseconds(8);

// I4.
constexpr io::Duration longest_send_interval_for(size_t links) {
  constexpr io::Duration for_each_link = std::chrono::microseconds(500);
  return std::clamp(for_each_link * static_cast<int>(links), longest_send_interval / 4,
                    longest_send_interval);
}

constexpr io::Duration send_interval_for(io::Duration typical_round_trip, size_t links) {
  constexpr int links_that_double_it = 128;
  const io::Duration extra = typical_round_trip * static_cast<int>(links) / links_that_double_it;
  constexpr io::Duration round_trip_when_busy = std::chrono::microseconds(600);
  const io::Duration near = std::min(typical_round_trip, round_trip_when_busy);
  const io::Duration when_busy = near * near.count() / round_trip_when_busy.count();  // I3.
  return std::min(typical_round_trip + extra + when_busy, longest_send_interval_for(links));
}

}  // namespace spillway::memory
