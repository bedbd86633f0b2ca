// OldHolders lists the pages that are moving from one memory node to another, with the node that each comes
// from. The directory already names the new holder, but until the page has arrived there, fetches are passed
// on to the old one. So that needs the redo too. Any thread may call it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "base/ids.h"
#include "base/latch.h"
#include "memory/holder.h"

namespace spillway::pool {

class OldHolders {
 public:
  void add(PageId id, memory::Holder holder) {
    const std::lock_guard lock(latch_);
    holders_[id] = holder;
    is_empty_ = false;
  }
  void remove(PageId id) {
    const std::lock_guard lock(latch_);
    holders_.erase(id);
    is_empty_ = holders_.empty();
  }
  // Nobody, unless the page is moving.
  memory::Holder find(PageId id) const {
    if (is_empty_) return memory::Holder::nobody();
    const std::lock_guard lock(latch_);
    const auto found = holders_.find(id);
    return found == holders_.end() ? memory::Holder::nobody() : found->second;
  }

 private:
  mutable Latch latch_;
  absl::flat_hash_map<PageId, memory::Holder> holders_;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace spillway::pool
