// Counter hands out the numbers of a sequence, hidden row ids, or object ids. Any task may call it.
//   C1. It stands outside the caller's transaction: a number is spent even if that rolls back.
//   C2. No number is handed out twice, across crashes too, since each block of numbers is reserved
//       durably before its first use. A crash skips the rest of the block.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/latch.h"
#include "io/tasks/interruptible.h"
#include "sql/catalog/object.h"
#include "sql/types/numeric.h"

namespace spillway {
class Database;
}

namespace spillway::sql {

struct CounterRange {
  bool operator==(const CounterRange&) const = default;
  bool holds(Int128 number) const { return number >= minimum && number <= maximum; }
  bool rises() const { return step > 0; }
  int64_t first() const { return rises() ? minimum : maximum; }
  int64_t last() const { return rises() ? maximum : minimum; }
  bool precedes(Int128 one, Int128 other) const { return rises() ? one < other : one > other; }

  int64_t step = 1;
  int64_t minimum = 1;
  int64_t maximum = INT64_MAX;
  bool cycles = false;
};

// As PostgreSQL's last_value and is_called.
struct CounterPosition {
  Int128 next(int64_t step) const { return Int128{value} + (is_spent ? step : 0); }

  int64_t value = 1;
  bool is_spent = false;
  // It was stored by 0.1.0 or 0.2.0, which kept only the next number, and let that pass the end of the range.
  bool is_old = false;
};

// A session, and a reading of Catalog::ddl_clock().
struct DrawStamp {
  uint64_t session = 0;
  uint64_t time = 0;
};

class Counter {
 public:
  // `first` is where it stands until it has stored a position.
  Counter(Database& database, ObjectId id, int64_t first, std::optional<CounterPosition> stored = {})
      : database_(database), id_(id), first_(first), position_(stored.value_or(CounterPosition{first})) {}

  ObjectId id() const { return id_; }
  int64_t first() const { return first_; }

  // Nothing at the end of the range. No number is spent then, since the range may grow.
  std::optional<int64_t> take(const CounterRange& range, DrawStamp stamp);
  // For ids.
  int64_t take();
  CounterPosition position();
  // The same next number, as a sequence with this range shows it, also if the position is an old one.
  CounterPosition position_within(const CounterRange& range);
  // On a standby, where it stands at the end of the block that the primary has reserved.
  void follow(CounterPosition stored);
  // Fails with 40001 if that goes back, and another session than the guard's has drawn since its time.
  void move_to(CounterPosition position, const CounterRange& range, std::optional<DrawStamp> guard = {});
  // For a counter that replaces `old`, which nobody is drawing from.
  void inherit_draws(Counter& old);
  // The check of move_to(), without the move.
  void check_move(CounterPosition position, const CounterRange& range, std::optional<DrawStamp> guard);

 private:
  // Blocks begin small, so that a quiet sequence has small gaps, and grow so that a busy one seldom waits.
  static constexpr int64_t first_block = 32;
  static constexpr int64_t largest_block = 1 << 16;

  // When the statement is interrupted. A block that was reserved in vain is only a gap, but a setval that
  // was reported as cancelled must not take effect at the next restart.
  enum class Commit : uint8_t { may_be_left, is_finished };

  bool has_reserved(const CounterRange& range) const;
  bool takes_back_draws(CounterPosition position, const CounterRange& range,
                        std::optional<DrawStamp> guard) const;
  Status reserve_block(const CounterRange& range);
  Status store(CounterPosition after_crash, Commit commit);

  Database& database_;
  const ObjectId id_;
  const int64_t first_;

  io::AttemptQueue storing_;
  int64_t block_ = first_block;

  Latch latch_;
  CounterPosition position_;
  int64_t reserved_ = 0;  // How many steps of `reserved_step_` the stored position is ahead.
  int64_t reserved_step_ = 0;
  // The last draw, and the last by any other session. One of them is the last that is not the asker's own.
  std::array<DrawStamp, 2> last_draws_;
};

}  // namespace spillway::sql
