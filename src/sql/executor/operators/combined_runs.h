// CombinedRuns keeps sorted runs in temporary files, and combines the records that have one key. It merges
// while it is written, so its files grow with the number of keys and not with the number of records.
// Write all the runs, finish, then read.
//   CR1. The records of one key are combined in the order in which they were written.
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
  // Each has a file of its own, so that a merge gives space back.
  struct SpilledRun {
    SpilledRun(TemporarySpace& space, const User& user) : file(space, user) {}
    uint64_t bytes() const { return extent.end - extent.begin; }

    SpillFile file;
    SpillFile::Extent extent;
  };
  using Runs = std::list<SpilledRun>;

  void merge_runs_of_like_size();
  void merge_newest(size_t count);
  void begin_merge(Runs::iterator first);

  Execution& execution_;
  const Combiner combine_;
  Runs runs_;  // Oldest first.
  size_t longest_record_bytes_ = 0;
  RunMerger merger_;
  bool has_record_ = false;  // In the merger.
  std::string key_;
  std::string payload_;
};

}  // namespace spillway::sql
