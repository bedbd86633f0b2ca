// LoginPacer bounds the logins that are under way on all workers together, most of which wait for their clients. Each
// holds memory and a socket. If each newcomer to a full server pushed the oldest out, none would finish in a storm. So
// newcomers stay in their LoginQueue, where they cost nothing.
//   LP1. While logins succeed, a newcomer waits for a place, and pushes nobody out.
//   LP2. Clients that never log in hold a newcomer up for moments only, however many they are.
// Any task may call it.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "io/lobby.h"
#include "io/tasks/sync.h"
#include "io/tasks/wakeup.h"

namespace spillway::pgwire {

class LoginPacer {
 public:
  static constexpr size_t logins_at_once = 512;

  explicit LoginPacer(io::Lobby& lobby) : lobby_(lobby) {}

  // Returns when the newcomer's login may begin, and counts it until note_end(). If `is_full` still holds
  // then, the caller should evict a stranger.
  void wait_for_place(absl::FunctionRef<bool()> is_full);
  void note_end(bool has_logged_in);
  size_t under_way() const { return under_way_; }

 private:
  io::Lobby& lobby_;
  std::atomic<size_t> under_way_ = 0;
  std::atomic<io::Instant> last_success_{};
  io::Mutex first_in_line_;  // For the members below.
  io::Wakeup ended_;
  size_t loiterers_ = 0;  // So many of those under way have shown no sign of finishing.
};

}  // namespace spillway::pgwire
