// Counter hands out the numbers of a sequence, hidden row ids, or object ids. Any task may call it.
//   C1. It stands outside the caller's transaction: a number is spent even if that rolls back.
//   C2. No number is handed out twice, across crashes too, since each block of numbers is reserved
//       durably before its first use. A crash skips the rest of the block.
#pragma once

#include <cstdint>

#include "base/latch.h"
#include "io/tasks/interruptible.h"
#include "spillway/locks.h"
#include "sql/catalog/table.h"
#include "sql/types/numeric.h"

namespace spillway {
class Database;
}

namespace spillway::sql {

class Counter {
 public:
  Counter(Database& database, ObjectId id, Int128 next) : database_(database), id_(id), next_(next) {}

  ObjectId id() const { return id_; }
  // For a sequence: see V6 in catalog_view.h.
  const ExternalLock& lock() const { return lock_; }

  // `step` is the same in every call. The result is wide so that the caller can see an overflow. A number
  // beyond `last` is not spent, since the limit may be raised.
  Int128 take(int64_t step = 1, int64_t last = INT64_MAX);
  Int128 peek();  // At the next number.
  void restart_at(Int128 next);

 private:
  // Blocks begin small, so that a quiet sequence has small gaps, and grow so that a busy one seldom waits.
  static constexpr int64_t first_block = 32;
  static constexpr int64_t largest_block = 1 << 16;

  // When the statement is interrupted. A block that was reserved in vain is only a gap, but a setval that
  // was reported as cancelled must not take effect at the next restart.
  enum class Commit : uint8_t { may_be_left, is_finished };

  Status reserve_block(int64_t step);
  Status store(Int128 next_after_crash, Commit commit);

  Database& database_;
  const ObjectId id_;
  const ExternalLock lock_;

  io::AttemptQueue storing_;
  int64_t block_ = first_block;

  Latch latch_;
  Int128 next_;
  int64_t reserved_ = 0;
};

}  // namespace spillway::sql
