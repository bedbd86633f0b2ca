// TupleStore keeps rows in the order in which they came: in memory while its grant lasts, and then in a
// temporary file. Any number of readers may follow it while it grows.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/spill_file.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {

class TupleStore final : public RowSink {
 public:
  class Reader {
   public:
    explicit Reader(const TupleStore& store) : store_(&store) {}

    bool is_at_end() const { return position_ == store_->size(); }
    // Leaves the next row's values at `row`. Their bytes hold until the next call.
    void read(Value* row);
    // Going back among rows that have spilled costs as much as reading their run.
    void seek(uint64_t position);

   private:
    Bytes read_spilled();

    const TupleStore* store_;
    uint64_t position_ = 0;
    std::optional<SpillFile::Reader> run_;
    std::string packed_;
  };

  enum class WhenFull : uint8_t { spill, fail };

  TupleStore(Execution& execution, size_t width, WhenFull when_full = WhenFull::spill);

  void row(std::span<const Value> values) override;
  uint64_t size() const { return spilled_rows_ + recent_.size(); }

 private:
  struct SpilledRun {
    uint64_t first_row;
    SpillFile::Extent extent;
  };

  void spill();

  Execution& execution_;
  const WhenFull when_full_;
  std::vector<Slot> positions_;  // From 0 up to the width.
  std::string packed_;

  std::optional<SpillFile> file_;
  std::vector<SpilledRun> runs_;
  uint64_t spilled_rows_ = 0;

  const size_t memory_limit_bytes_;
  MemoryGrant memory_;
  Arena arena_;
  std::vector<Bytes> recent_;  // The rows after those in the file.
};

}  // namespace spillway::sql
