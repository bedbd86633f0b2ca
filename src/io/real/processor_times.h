// The processor time of the whole machine since it started, in the kernel's ticks.
#pragma once

#include <cstdint>
#include <istream>

namespace spillway::io {

struct ProcessorTimes {
  // Zeros if the system does not tell.
  static ProcessorTimes read();
  static ProcessorTimes parse(std::istream& proc_stat);

  double stolen_share_since(const ProcessorTimes& earlier) const;

  uint64_t total_ticks = 0;
  uint64_t stolen_ticks = 0;  // A virtual core was ready to run, and its host ran something else.
};

}  // namespace spillway::io
