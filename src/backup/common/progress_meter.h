// What long commands tell the person who waits for them.
#pragma once

#include <functional>
#include <string>

#include "base/latch.h"
#include "io/tasks/clock.h"

namespace spillway::backup {

// Is told how far a long job has come, in a line for people.
using ShowProgress = std::function<void(const std::string& line)>;

// Shows one stage of a job, such as "copying pages: 35%, 1.2 GiB at 410 MiB/s, about 12 s left". It is
// silent for the first second, and after ten it speaks less often. If it has spoken, it says in the end
// how long the stage took. Tasks on any worker may call it.
class ProgressMeter {
 public:
  // `done` and `total` are in any unit. What is `done` already was done by an earlier run.
  ProgressMeter(ShowProgress show, std::string stage, uint64_t total, uint64_t done = 0);
  ~ProgressMeter();

  void add(uint64_t done, uint64_t bytes = 0);
  void set(uint64_t done, uint64_t bytes);

 private:
  std::string describe() const;

  const ShowProgress show_;
  const std::string stage_;
  const uint64_t total_;
  const uint64_t done_before_;
  const io::Instant began_at_ = io::now();

  Latch latch_;
  uint64_t done_;
  uint64_t bytes_ = 0;
  io::Instant next_line_at_;
  io::Instant moved_at_;
  bool has_spoken_ = false;
};

// As 2027-01-04T15:30:00.250Z.
std::string format_time(io::WallTime time);

}  // namespace spillway::backup
