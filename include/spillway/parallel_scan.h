// ParallelScan lets several tasks, on any workers, read one range of a View together. The range is cut into
// parts of some hundred kilobytes, and each task takes the next when it has finished one.
//   P1. The parts together show what a Cursor over the same range would: one snapshot, and the transaction's
//       own writes. They are handed out in ascending order, each once.
//   P2. The task that runs the Transaction makes and destroys it. In between, nobody uses that transaction
//       or its views and cursors, except for cancel() and check_interrupt().
//   P3. For a serializable transaction, every part that was handed out counts as read.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "spillway/cursor.h"

namespace spillway {

class ParallelScan {
  struct State;

 public:
  // Each task has its own, which must not outlive the scan.
  class Reader {
   public:
    explicit Reader(ParallelScan& scan, PartSet unwanted = 0);
    ~Reader();

    // False if there is none left.
    Result<bool> next_part();
    // No key of the current part is lower, and all those of earlier parts are.
    Bytes part_begin() const;
    // Empty at the end of the part. They are valid until the next call of either kind.
    Result<std::span<const Cursor::Row>> next_rows();

   private:
    struct Position;

    State& scan_;
    std::unique_ptr<Position> position_;
  };

  static Result<ParallelScan> open(const View& view, TreeId tree, const KeyRange& range, size_t most_readers);
  ParallelScan(ParallelScan&&) noexcept;
  ~ParallelScan();

  // Fewer than `most_readers` if the range is too short to give each a part.
  size_t useful_readers() const;
  // Once the readers are gone: where the parts begin that none of them has taken, if there are any.
  std::optional<Bytes> rest_begin() const;

 private:
  explicit ParallelScan(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace spillway
