// EntryBatch gathers additions to and removals from the targets of a build, in any number, and writes their
// net effect in the order of the keys. It is cut into partitions by key, which different tasks sort and
// write.
//   EB1. Of all that it is told about one row's entry, the one with the latest step counts. So a scan that
//        saw a row in any of its versions, together with the changes between those, leaves only the last.
//   EB2. A batch leads from one committed state of the table to another. So if two rows then have the same
//        key in a unique target, they really have.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "spillway/online.h"
#include "sql/ddl/online/derivation.h"
#include "sql/executor/execution.h"

namespace spillway::sql {

class EntryBatch {
 public:
  // Counts the steps of the feed. What a scan has seen comes before them all.
  using Step = uint64_t;
  static constexpr Step scanned = 0;

  // Where the second and later partitions begin, as place_of() gives them.
  using Boundaries = std::vector<std::string>;
  static std::string place_of(size_t target, Bytes key);

  // One task's way in. What it has not flushed is lost.
  class Inlet {
   public:
    explicit Inlet(EntryBatch& batch) : batch_(batch), buffers_(batch.partition_count()) {}

    void add(Step step, size_t target, Bytes row_key, const Derivation::Entry& entry);
    void remove(Step step, size_t target, Bytes row_key, const Derivation::Entry& entry);
    void flush();

   private:
    void note(Step step, bool adds, size_t target, Bytes row_key, Bytes key, Bytes value);
    void flush(size_t partition);

    EntryBatch& batch_;
    std::vector<std::string> buffers_;
    std::string sort_key_;
    std::string payload_;
  };

  EntryBatch(Execution& execution, const Derivation& derivation, Boundaries boundaries);
  ~EntryBatch();

  size_t partition_count() const { return partitions_.size(); }
  uint64_t size() const { return size_; }

  enum class Trees : uint8_t { empty, filled };
  // At least once for each partition, after all inlets have flushed. It adds to `done` as it goes.
  // Several tasks may write one partition of filled trees side by side. Each takes the next keys in turn.
  void write(size_t partition, std::span<TreeLoader> trees, Trees state, std::atomic<uint64_t>& done);
  static constexpr size_t keys_in_a_turn = 512;

 private:
  class OutcomeReader;
  struct Partition;

  const Derivation& derivation_;
  const Boundaries boundaries_;
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::atomic<uint64_t> size_ = 0;
};

}  // namespace spillway::sql
