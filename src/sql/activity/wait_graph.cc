#include "sql/activity/wait_graph.h"

#include <algorithm>
#include <functional>

#include "io/tasks/preemption.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

void WaitGraph::add(const Waiter& waiter, std::span<const int32_t> blockers) {
  waiters_[waiter.backend_id] = waiter;
  for (const int32_t blocker : blockers) blocked_by_[blocker].push_back(waiter.backend_id);
}

std::vector<int32_t> WaitGraph::blockers() const {
  std::vector<int32_t> ids;
  ids.reserve(blocked_by_.size());
  for (const auto& [blocker, blocked] : blocked_by_) ids.push_back(blocker);
  return ids;
}

std::vector<int32_t> WaitGraph::rivals() const {
  std::vector<int32_t> ids;
  HashSet<int32_t> listed;
  for (const auto& [blocker, blocked] : blocked_by_) {
    if (blocked.size() == 1) continue;
    for (const int32_t id : blocked) {
      io::preemption_point().ignore();
      if (listed.insert(id).second) ids.push_back(id);
    }
  }
  return ids;
}

std::vector<WaitGraph::Root> WaitGraph::roots(absl::FunctionRef<bool(int32_t, int32_t)> order) const {
  std::vector<Root> roots;
  for (const auto& [blocker, blocked] : blocked_by_) {
    if (!waiters_.contains(blocker)) roots.push_back({.backend_id = blocker});
  }
  std::ranges::sort(roots, order, &Root::backend_id);

  HashSet<int32_t> counted;
  for (Root& root : roots) {
    for (std::vector<int32_t> frontier{root.backend_id}; !frontier.empty();) {
      const auto blocked = blocked_by_.find(frontier.back());
      frontier.pop_back();
      if (blocked == blocked_by_.end()) continue;
      for (const int32_t id : blocked->second) {
        io::preemption_point().ignore();
        if (!counted.insert(id).second) continue;
        frontier.push_back(id);
        const Waiter& waiter = waiters_.at(id);
        if (++root.waiters == 1 || waiter.waited > root.longest.waited) root.longest = waiter;
      }
    }
  }
  std::erase_if(roots, [](const Root& root) { return root.waiters == 0; });
  std::ranges::sort(roots, std::greater(), &Root::waiters);
  return roots;
}

}  // namespace spillway::sql
