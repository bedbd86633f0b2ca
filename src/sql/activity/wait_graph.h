// WaitGraph says who waits for whom at one moment, and finds those at the heads of the queues. When an idle
// transaction holds up an ALTER TABLE, and that holds up a thousand payments, it is the first that must go.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "spillway/locks.h"

namespace spillway::sql {

class WaitGraph {
 public:
  struct Waiter {
    int32_t backend_id = 0;
    LockTarget target;
    std::chrono::nanoseconds waited{0};
  };
  // A session that waits for no lock itself, and those that wait for it, at any remove.
  struct Root {
    int32_t backend_id = 0;
    size_t waiters = 0;
    Waiter longest;
  };

  void add(const Waiter& waiter, std::span<const int32_t> blockers);
  bool contains(int32_t backend_id) const {
    return waiters_.contains(backend_id) || blocked_by_.contains(backend_id);
  }

  // All that somebody waits for, whether they wait themselves or not.
  std::vector<int32_t> blockers() const;
  // The waiters that share a blocker with another. Any of them may be the next to hold up the rest.
  std::vector<int32_t> rivals() const;

  // The root with the most waiters comes first. A waiter with several roots counts for the first in `order`
  // alone, so the work is linear even if thousands wait for hundreds.
  std::vector<Root> roots(absl::FunctionRef<bool(int32_t, int32_t)> order) const;

 private:
  std::map<int32_t, Waiter> waiters_;
  std::map<int32_t, std::vector<int32_t>> blocked_by_;
};

}  // namespace spillway::sql
