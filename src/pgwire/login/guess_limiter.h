// GuessLimiter slows down an address that gives wrong passwords. Any thread may call it.
//   GL1. After a few, an address learns of at most four wrong passwords a second, over any number of
//        connections.
//   GL2. A right password waits like a wrong one if that address has lately given a wrong one for the name.
//        Otherwise a guesser could take silence for a refusal, and hang up.
//   GL3. No address is delayed by what another has done, and a name that has not failed seldom is.
#pragma once

#include <atomic>
#include <bitset>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "io/tasks/clock.h"

namespace spillway::pgwire {

class GuessLimiter {
 public:
  static constexpr io::Duration time_for_each = std::chrono::milliseconds(250);
  static constexpr int undelayed = 10;
  static constexpr io::Duration longest_delay = std::chrono::seconds(4);

  // Waits until the client may be told whether its password was right. False if it must not be told at all,
  // because too many are waiting.
  bool await_turn(const std::string& host, std::string_view name, bool is_right);

 private:
  struct Guesser {
    io::Instant paid_until;
    std::bitset<256> names;  // By their hashes.
  };

  std::optional<io::Duration> delay_of(const std::string& host, std::string_view name, bool is_right);

  std::mutex mutex_;
  std::map<std::string, Guesser> guessers_;
  std::atomic<size_t> waiting_ = 0;
};

}  // namespace spillway::pgwire
