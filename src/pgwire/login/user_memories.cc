#include "pgwire/login/user_memories.h"

namespace spillway::pgwire {

std::shared_ptr<UserMemory> UserMemories::of(const std::string& user, MemoryRank rank) {
  const ChargedTo nobody(nullptr);
  const std::scoped_lock lock(mutex_);
  if (users_.size() >= users_after_last_sweep_ + users_between_sweeps) {
    std::erase_if(users_, [](const auto& entry) { return entry.second.use_count() == 1; });
    users_after_last_sweep_ = users_.size();
  }
  // Without a password, every name is the administrator's.
  std::shared_ptr<UserMemory>& memory = users_[{rank == MemoryRank::administrator ? "" : user, rank}];
  if (!memory) memory = std::make_shared<UserMemory>(rank);
  return memory;
}

}  // namespace spillway::pgwire
