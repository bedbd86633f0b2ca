#include "pool/standby/replay_lanes.h"

#include <algorithm>

#include "base/check.h"
#include "log/groups.h"

namespace spillway::pool {
namespace {

// It stays in the processor's cache from the copy to the end of the parsing.
constexpr size_t usual_step_bytes = 256 * KiB;
// Fewer bytes are applied sooner than other workers wake.
constexpr size_t bytes_worth_sharing = 128 * KiB;
constexpr size_t most_lanes = 8;
// One receives the log, and one parses it. Each has as much to do as one of four lanes.
constexpr size_t workers_before_the_lanes = 2;
constexpr size_t fewest_lanes_apart = 4;

size_t count_lanes(size_t workers) {
  if (workers < workers_before_the_lanes + fewest_lanes_apart) return workers;
  return std::min(workers - workers_before_the_lanes, most_lanes);
}

}  // namespace

ReplayLanes::ReplayLanes(io::WorkerSet& workers, log::FollowedTail& tail, Apply apply)
    : tail_(tail),
      apply_(std::move(apply)),
      lane_count_(static_cast<uint32_t>(count_lanes(workers.worker_count()))),
      end_(tail.end()),
      tasks_(workers) {
  for (Step& step : steps_) step.records.resize(lane_count_);
  for (size_t lane = 0; lane < lane_count_; ++lane)
    tasks_.spawn_on(io::worker_index() + 1 + lane, [this, lane] { run_lane(lane); }, io::StackSize::large);
}

Result<Bytes> ReplayLanes::begin_step(Bytes groups) {
  const size_t window_bytes = tail_.capacity_bytes() / 4;
  const size_t first_bytes = log::first_group_size(groups);
  CHECK(first_bytes > 0 && first_bytes <= groups.size());
  groups = groups.substr(0, std::max(first_bytes, std::min(usual_step_bytes, window_bytes / 2)));

  Step& step = current_step();
  const Lsn for_room = std::min(end_, back_from(end_ + groups.size(), window_bytes));  // LN3.
  // Unbounded: the lanes wait for nothing but latches.
  RETURN_IF_ERROR(tail_.wait_durable(std::max(step.end, for_room), io::no_deadline));

  if (step.groups.capacity() > 2 * usual_step_bytes) std::string().swap(step.groups);
  step.groups.assign(groups);
  step.groups.resize(log::whole_groups_size(step.groups));
  // LN1. The caller may apply a step itself only if no lane has anything left.
  step.lane_count = step.groups.size() < bytes_worth_sharing && tail_.durable() == end_ ? 1 : lane_count_;
  for (std::vector<page::Record>& records : step.records) records.clear();
  return Bytes(step.groups);
}

void ReplayLanes::end_step() {
  Step& step = current_step();
  tail_.append_unapplied(step.groups);
  end_ += step.groups.size();
  step.end = end_;
  step.lanes_left = step.lane_count;
  if (step.lane_count == 1) {
    do_part(step, 0);
    return;
  }
  shared_steps_.raise_to(++step_number_);
  shared_steps_.wake_waiters();
}

void ReplayLanes::run_lane(size_t lane) {
  // Unbounded: it waits for work. Once cancelled, it still does what is there.
  for (uint64_t number = 0; shared_steps_.wait_for(number + 1, io::no_deadline).ok(); ++number) {
    if (!do_part(steps_[number % steps_.size()], lane)) return;
  }
}

// LN2. Whoever ends a step last has yet to do its part of the next, so steps are marked in order.
bool ReplayLanes::do_part(Step& step, size_t lane) {
  if (const Status applied = apply_(step.records[lane]); !applied.ok()) {
    tail_.fail(applied);  // LN4.
    return false;
  }
  if (--step.lanes_left == 0) tail_.mark_applied(step.end);
  return true;
}

}  // namespace spillway::pool
