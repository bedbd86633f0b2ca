// A key that ends in a number which is drawn as its batch gets its place in the log.
//   NK1. Numbers rise with the positions of their batches, since the counter is latched from the draw until
//        the log's space is claimed.
//   NK2. The draw comes as late as it can, just before the redo of the key's own leaf. Whoever holds the
//        counter waits for no page, frame or log space.
//   NK3. Until then the key holds a guess. If the number belongs in another leaf, that is a lost race like
//        any other. So such a mutation has no prior, and is never written blindly.
#pragma once

#include <endian.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "base/latch.h"

namespace spillway::btree {

// A forest has one at most.
struct alignas(cache_line_bytes) KeyCounter {
  Latch latch;
  std::atomic<uint64_t> last = 0;  // It changes under the latch.
};

struct NumberedKey {
  void set_number(uint64_t number) { store(&bytes[bytes.size() - sizeof number], htobe64(number)); }

  KeyCounter* counter = nullptr;
  uint64_t step = 0;  // Its number is at least this far beyond the last.
  std::string bytes;
};

// The numbers of the batches that one claim of log space will hold, in their order.
class KeyDraw {
 public:
  bool has_begun() const { return held_.owns_lock(); }

  void draw(NumberedKey& key) {
    if (!has_begun()) {
      counter_ = key.counter;
      held_ = std::unique_lock(counter_->latch);
      last_ = counter_->last.load(std::memory_order_relaxed);
    }
    CHECK(key.counter == counter_);
    key.set_number(last_ += key.step);
  }

  // Once no other batch can get into the log before these. Without this call, the numbers are drawn again.
  void keep() {
    if (!has_begun()) return;
    counter_->last.store(last_, std::memory_order_release);
    held_.unlock();
  }

 private:
  KeyCounter* counter_ = nullptr;
  std::unique_lock<Latch> held_;
  uint64_t last_ = 0;
};

}  // namespace spillway::btree
