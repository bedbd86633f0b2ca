// ReadAheadBudget divides the frames for reading ahead among the scans that are under way. Otherwise thirty
// of them would push each other's pages out of a small cache, and fetch them twice. A scan counts for as long
// as it keeps asking, so one that has stopped early, or a cursor that nobody reads, takes nothing from the
// others. Any thread may call it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/latch.h"

namespace spillway::pool {

class ReadAheadBudget {
 public:
  static constexpr size_t least_pages = 8;

  // Each scan keeps one.
  struct Ticket {
    int64_t period = -1;
  };

  explicit ReadAheadBudget(size_t frames) : frames_(frames) {}

  size_t pages_for(Ticket& scan);

 private:
  const size_t frames_;
  Latch latch_;
  int64_t period_ = 0;
  size_t scans_ = 0;
  size_t scans_before_ = 0;  // In the period before.
};

}  // namespace spillway::pool
