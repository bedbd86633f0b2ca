// UserMemories gives all connections of one user the same UserMemory. Any thread may call it.
//   UM1. It forgets a user to whom nothing is charged any more, so short-lived users leave nothing behind. It waits
//        until there are some dozens of them, since a user that logs in again and again would take a mapping each time.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/memory_account.h"

namespace spillway::pgwire {

class UserMemories {
 public:
  static constexpr size_t users_between_sweeps = 64;

  std::shared_ptr<UserMemory> of(const std::string& user, MemoryRank rank);

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, MemoryRank>, std::shared_ptr<UserMemory>> users_;
  size_t users_after_last_sweep_ = 0;
};

}  // namespace spillway::pgwire
