// CombinedRuns keeps sorted runs in a temporary file, and combines the records that have one key. It merges
// while it is written, so its space grows with the number of keys and not with the number of records.
// Write all the runs, finish, then read.
//   CR1. The records of one key are combined in the order in which they were written.
//   CR2. It holds one descriptor, however many runs it has. A merge leaves a hole in the file.
#pragma once

#include <functional>
#include <list>
#include <optional>

#include "sql/executor/execution.h"
#include "sql/executor/operators/run_merger.h"

namespace spillway::sql {

class CombinedRuns {
 public:
  using Combiner = std::function<void(std::string& payload, Bytes later_payload)>;

  CombinedRuns(Execution& execution, Combiner combine)
      : execution_(execution), combine_(std::move(combine)) {}

  void begin_run();
  // In ascending order of keys.
  void append(const Record& record);
  void end_run();
  void finish();

  bool next();
  // Holds until the next call.
  Record record() const { return {key_, payload_}; }

 private:
  using Runs = std::list<SpillFile::Extent>;

  void merge_runs_of_like_size();
  void merge_newest(size_t count);
  void begin_merge(Runs::iterator first);

  Execution& execution_;
  const Combiner combine_;
  std::optional<SpillFile> file_;
  Runs runs_;  // Oldest first, which is their order in the file.
  size_t longest_record_bytes_ = 0;
  RunMerger merger_;
  bool has_record_ = false;  // In the merger.
  std::string key_;
  std::string payload_;
};

}  // namespace spillway::sql
