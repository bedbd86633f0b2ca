// RequestBuffer holds what a client has sent until it is answered, so that another primary can be asked again.
// Places in it are offsets in the client's stream (TF1).
//   RB1. Bytes that have not been sent are never dropped, and the client is not read while there are many.
//   RB2. Bytes that have been sent draw on a budget that all clients share, beyond a small allowance. If that
//        is used up they are dropped, and kept_from() says so.
#pragma once

#include <cstdint>

#include "base/memory_budget.h"
#include "base/units.h"
#include "io/byte_queue.h"

namespace spillway::gateway {

class RequestBuffer {
 public:
  static constexpr size_t most_unsent_bytes = 32 * KiB;
  static constexpr size_t allowance_bytes = 64 * KiB;

  explicit RequestBuffer(MemoryBudget& budget) : memory_(budget, allowance_bytes) {}

  uint64_t kept_from() const { return end_ - bytes_.size(); }
  uint64_t end() const { return end_; }
  // Whether a primary may have been given any byte from this offset on.
  bool has_ever_sent_from(uint64_t offset) const { return most_sent_ > offset; }
  bool has_unsent() const { return sent_ < end_; }
  bool has_room() const { return end_ - sent_ < most_unsent_bytes; }

  Bytes kept() const { return bytes_.bytes(); }

  void append(Bytes bytes);
  // The next bytes before `limit`, which count as sent from now on. They last until the next call.
  Bytes take_unsent(uint64_t limit, size_t most_bytes);
  // Both take an offset from kept_from() to end().
  void send_again_from(uint64_t offset);
  void forget_before(uint64_t offset);
  void forget_sent() { forget_before(sent_); }

 private:
  io::ByteQueue bytes_;
  uint64_t end_ = 0;
  uint64_t sent_ = 0;
  uint64_t most_sent_ = 0;
  MemoryShare memory_;
};

}  // namespace spillway::gateway
