// For each page that is being read from storage, the read whose failure may end its fetch. Any thread may
// call it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>

#include "base/ids.h"
#include "base/latch.h"

namespace spillway::pool {

class DecidingReads {
 public:
  enum class Read : uint64_t {};

  Read begin(PageId page) {
    const std::lock_guard guard(latch_);
    return reads_[page] = Read{++begun_};
  }
  // Another read has been queued.
  void supersede(PageId page) {
    const std::lock_guard guard(latch_);
    reads_.erase(page);
  }
  // Whether it still decides.
  bool end(PageId page, Read read) {
    const std::lock_guard guard(latch_);
    const auto found = reads_.find(page);
    if (found == reads_.end() || found->second != read) return false;
    reads_.erase(found);
    return true;
  }

 private:
  Latch latch_;
  absl::flat_hash_map<PageId, Read> reads_;
  uint64_t begun_ = 0;
};

}  // namespace spillway::pool
