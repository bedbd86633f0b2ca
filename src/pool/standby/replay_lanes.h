// ReplayLanes applies a standby's redo on several workers at once. Each page belongs to one lane. The log is
// handed over in steps, and the caller parses the next while the lanes work. One task at a time may call it.
//   LN1. A page's records are applied in the order of the log.
//   LN2. No lane waits for another. The tail calls a step applied once all have done their part of it.
//   LN3. At most a quarter of the tail, or else a single step, has been handed over and not applied.
//   LN4. A failure is the tail's, and no step from that one on counts as applied.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "io/tasks/task.h"
#include "log/followed_tail.h"
#include "page/redo.h"

namespace spillway::pool {

class ReplayLanes {
 public:
  using Apply = std::function<Status(std::span<const page::Record>)>;

  // The lanes keep off the caller's worker and the one before it, if there are enough.
  ReplayLanes(io::WorkerSet& workers, log::FollowedTail& tail, Apply apply);

  // Of all that it has been handed.
  Lsn end() const { return end_; }

  // Waits for room, and copies the first of the groups, which begin at end(). Returns that copy.
  Result<Bytes> begin_step(Bytes groups);
  // The record lies in the copy.
  void add(const page::Record& record) {
    Step& step = current_step();
    // Neighbours share a cache line of the directory.
    step.records[static_cast<uint32_t>(raw(record.page) / pages_kept_together) % step.lane_count].push_back(
        record);
  }
  void end_step();

  // Applies all that it has been handed, even if the caller is cancelled. It takes no step afterwards.
  void finish() { tasks_.cancel_and_join(); }

 private:
  static constexpr uint64_t pages_kept_together = 4;

  struct Step {
    std::string groups;
    Lsn end{};
    uint32_t lane_count = 0;
    std::vector<std::vector<page::Record>> records;  // By lane.
    std::atomic<uint32_t> lanes_left = 0;
  };

  Step& current_step() { return steps_[step_number_ % steps_.size()]; }
  void run_lane(size_t lane);
  bool do_part(Step& step, size_t lane);

  log::FollowedTail& tail_;
  const Apply apply_;
  const uint32_t lane_count_;
  Lsn end_;
  std::array<Step, 16> steps_;
  uint64_t step_number_ = 0;
  log::Watermark shared_steps_{0};
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
