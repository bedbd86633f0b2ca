// GuessLimiter slows down an address that gives wrong passwords. Any thread may call it.
//   GL1. After a few, an address learns of at most four wrong passwords a second, over any number of
//        connections.
//   GL2. A right password waits like a wrong one if that address has lately given a wrong one for the name.
//        Otherwise a guesser could take silence for a refusal, and hang up.
//   GL3. No address is delayed by what another has done, but for GL4, and a name that has not failed seldom is.
//   GL4. A gateway can make addresses up, so all of its clients together may guess only as fast as 16 addresses.
//        That spares a name at an address from which it has logged in through that gateway.
//   GL5. What a gateway reports delays no direct client. Through another gateway it delays only a name that has
//        failed there too.
#pragma once

#include <atomic>
#include <bitset>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "io/tasks/clock.h"

namespace spillway::pgwire {

class GuessLimiter {
 public:
  static constexpr io::Duration time_for_each = std::chrono::milliseconds(250);
  static constexpr int undelayed = 10;
  static constexpr io::Duration longest_delay = std::chrono::seconds(4);
  static constexpr int addresses_for_a_gateway = 16;

  struct Client {
    std::string host;
    std::string gateway;  // The host that has reported `host`. Empty for a client that has come directly.
  };

  // Waits until the client may be told whether its password was right. False if it must not be told at all,
  // because too many are waiting.
  bool await_turn(const Client& client, std::string_view name, bool is_right);

 private:
  struct Budget {
    io::Instant paid_until;
    std::map<std::string, std::bitset<256>> failed_names;  // By the gateway, and then by their hashes.
  };
  using Budgets = std::map<std::string, Budget>;  // By host.

  static io::Duration delay_by(Budgets& budgets, const std::string& host, const std::string& gateway,
                               std::string_view name, bool is_right);
  static void charge(Budgets& budgets, const std::string& host, io::Duration cost);
  static Budget& budget_of(Budgets& budgets, const std::string& host);
  std::optional<io::Duration> delay_of(const Client& client, std::string_view name, bool is_right);

  std::mutex mutex_;
  Budgets direct_;
  Budgets reported_;  // Wrong passwords of direct clients count here too.
  Budgets gateways_;
  std::set<size_t> spared_;  // GL4. Hashes of a client and a name.
  std::atomic<size_t> waiting_ = 0;
};

}  // namespace spillway::pgwire
