#pragma once

#include <fmt/core.h>

#include <chrono>
#include <string>
#include <utility>

#include "io/tasks/clock.h"

namespace spillway::cli {

inline constexpr io::Duration progress_interval = std::chrono::milliseconds(500);

// Prints a line whenever it differs from the last.
class Progress {
 public:
  void show(const std::string& line) {
    if (std::exchange(last_, line) != line) fmt::print(stderr, "{}\n", line);
  }

 private:
  std::string last_;
};

}  // namespace spillway::cli
