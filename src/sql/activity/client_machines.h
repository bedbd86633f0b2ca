// ClientMachines remembers from which machines clients have lately worked, and with how many sessions. So a primary
// can tell how much of its service a machine that has fallen silent stood for (N14). A gateway's clients count for the
// gateway's machine. Any thread may call it.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "io/tasks/clock.h"

namespace spillway::sql {

class ClientMachines {
 public:
  // A session counts if it has worked within this time.
  static constexpr io::Duration recently = std::chrono::seconds(1);

  struct Machine {
    io::Instant last_heard;
    uint64_t sessions = 0;  // The most that have counted at once, in the seconds before that.
    io::Instant counted_at;
  };
  using ByHost = std::map<std::string, Machine>;

  // What a look at all sessions has found. It also forgets those that have been silent for long.
  void note_work(const ByHost& found);
  // Its session may be refused, or come and go between two looks.
  void note_login(const std::string& host);
  ByHost all() const;

 private:
  mutable std::mutex mutex_;
  ByHost machines_;
};

}  // namespace spillway::sql
