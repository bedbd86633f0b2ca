#include "io/real/processor_times.h"

#include <fstream>
#include <string>

namespace spillway::io {

ProcessorTimes ProcessorTimes::read() {
  std::ifstream file("/proc/stat");
  return parse(file);
}

// The stolen time is the eighth figure. Those after it are parts of the first two.
ProcessorTimes ProcessorTimes::parse(std::istream& proc_stat) {
  std::string label;
  proc_stat >> label;
  uint64_t total_ticks = 0;
  uint64_t ticks = 0;
  for (int figure = 0; figure < 8 && proc_stat >> ticks; ++figure) total_ticks += ticks;
  return proc_stat ? ProcessorTimes{total_ticks, ticks} : ProcessorTimes{};
}

double ProcessorTimes::stolen_share_since(const ProcessorTimes& earlier) const {
  if (total_ticks <= earlier.total_ticks || stolen_ticks <= earlier.stolen_ticks) return 0;
  return static_cast<double>(stolen_ticks - earlier.stolen_ticks) /
         static_cast<double>(total_ticks - earlier.total_ticks);
}

}  // namespace spillway::io
