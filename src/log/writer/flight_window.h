// FlightWindow bounds the log that is on its way to one keeper, by time and not by size. The rounds of the
// lease queue behind that log, in the sockets and in the network. Example: at 100 Mbit/s a commit of 15 MiB
// would keep them waiting for seconds, and no read could be answered meanwhile. It does no I/O.
//   FW1. No more is in flight than has arrived in the last `longest_flight`, plus `least_bytes`.
//   FW2. So with a shorter round trip it grows until the link is full, and doubles each time on a quick one.
//   FW3. For a keeper so far away that no round trip is that short, the time is a quarter more than its best.
//   FW4. On a very narrow link `least_bytes` alone is too long a queue. So it is 4 KiB once the lease has run
//        out, and doubles again every few seconds. Below 16 KiB, the time is halved too.
//   FW5. Nor is it more than has lately arrived, or than 16 KiB. After a pause nothing is known of the link,
//        and at 1 Mbit/s the first 128 KiB would hide the writer until a standby had taken over.
#pragma once

#include <deque>
#include <optional>

#include "base/units.h"
#include "io/tasks/clock.h"

namespace spillway::log {

class FlightWindow {
 public:
  // A lease is lost if a round trip takes over 0.3 s.
  static constexpr io::Duration longest_flight = std::chrono::milliseconds(180);
  static constexpr uint64_t least_bytes = 128 * KiB;

  // How much the next message may carry: nothing, or enough to be worth a message.
  uint64_t room(io::Instant now);
  void on_lease_lapse(io::Instant now);
  void on_sent(uint64_t bytes) { unechoed_bytes_ += bytes; }

  // An Echo that is sent behind the log comes back when that has arrived.
  bool needs_echo() const;
  void on_echo_sent(io::Instant now);
  void on_echo(io::Instant now);

 private:
  struct Stretch {
    io::Instant at;
    uint64_t bytes;
  };

  io::Duration span() const;
  uint64_t floor() const;

  uint64_t floor_bytes_ = least_bytes;  // FW4.
  io::Instant floor_changed_at_;
  io::Instant lapsed_at_;
  uint64_t unechoed_bytes_ = 0;
  std::deque<Stretch> flights_;  // The log before each Echo that is under way.
  uint64_t flying_bytes_ = 0;
  std::deque<Stretch> arrivals_;
  uint64_t arrived_bytes_ = 0;
  std::optional<io::Duration> best_round_trip_;
};

}  // namespace spillway::log
