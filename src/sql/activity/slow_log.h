// SlowLog writes the lines about slow statements and long lock waits. Any thread may call it.
//   SL1. No line holds the value of a parameter or of a constant: statements appear as their Fingerprints.
//   SL2. It writes a few lines a second at most, and says how many it left out. When a table is unlocked,
//        thousands of slow statements end at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/latch.h"
#include "io/tasks/clock.h"

namespace spillway::sql {

class SlowLog {
 public:
  static constexpr size_t lines_per_second = 10;

  // Calls `make_line` only if there is room for the line.
  void write(absl::FunctionRef<std::string()> make_line);
  // Call it now and then, so that the count does not wait for the next line.
  void report_omissions();

 private:
  Latch latch_;
  io::Instant second_ends_;
  size_t lines_in_second_ = 0;
  size_t omitted_ = 0;
};

}  // namespace spillway::sql
