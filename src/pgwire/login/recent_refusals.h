// RecentRefusals remembers who has just been told of a wrong password. asyncpg then tries again without TLS,
// and reports only why that attempt has failed. Any thread may call it.
#pragma once

#include <array>
#include <mutex>
#include <string_view>

#include "io/tasks/clock.h"

namespace spillway::pgwire {

class RecentRefusals {
 public:
  static constexpr io::Duration lifetime = std::chrono::seconds(10);

  void add(std::string_view host, std::string_view user);
  // Whether there is one, which it then forgets.
  bool take(std::string_view host, std::string_view user);

 private:
  struct Refusal {
    size_t client_hash = 0;
    io::Instant end;
  };

  std::mutex mutex_;
  std::array<Refusal, 256> refusals_;
};

}  // namespace spillway::pgwire
