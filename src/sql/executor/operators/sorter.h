// Sorter orders any number of records by their key bytes in bounded memory: what does not fit goes
// to a temporary file in sorted runs, which are merged. Add everything, finish, then read.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/operators/run_merger.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {

class Sorter {
 public:
  // Only the first `wanted` records will be read, and perhaps those that equal the last of them. The others
  // may be dropped early.
  explicit Sorter(Execution& execution, uint64_t wanted = UINT64_MAX, bool keeps_ties = false);

  // False if a record with this key would be dropped, so that its payload need not be made.
  bool wants(Bytes key) const { return !cutoff_ || key < *cutoff_; }
  void add(Bytes key, Bytes payload);
  void finish();

  bool next();
  // Holds until the next call.
  const Record& record() const { return record_; }

 private:
  struct Entry {
    Record record() const { return {{bytes, key_bytes}, {bytes + key_bytes, payload_bytes}}; }

    uint64_t key_start;
    const char* bytes;
    uint32_t key_bytes;
    uint32_t payload_bytes;
  };

  bool try_use_memory_for(const Record& record);
  void grow_entries();
  void keep(const Record& record);
  void sort_entries();
  void drop_unwanted();
  void spill();
  void begin_merge(size_t runs);

  Execution& execution_;
  const uint64_t wanted_;
  const bool keeps_ties_;
  uint64_t kept_;  // How many the last dropping has left.
  std::optional<std::string> cutoff_;

  const size_t memory_limit_bytes_;
  MemoryGrant memory_;
  Arena arena_;
  std::vector<Entry> entries_;
  size_t position_ = 0;
  size_t longest_record_bytes_ = 0;

  std::optional<SpillFile> file_;
  std::list<SpillFile::Extent> runs_;
  RunMerger merger_;

  Record record_;
};

}  // namespace spillway::sql
