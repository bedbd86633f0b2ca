#include "io/real/cores.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>

namespace spillway::io {

namespace {

Cores cores_of_thread(pid_t thread) {
  cpu_set_t allowed;
  if (sched_getaffinity(thread, sizeof allowed, &allowed) != 0) return {0};
  Cores cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

}  // namespace

Cores available_cores() { return cores_of_thread(0); }

Cores cores_of_process() { return cores_of_thread(getpid()); }

Result<Cores> parse_cores(std::string_view text) {
  const Cores available = available_cores();
  std::set<unsigned> cores;
  for (const absl::string_view range : absl::StrSplit(absl::string_view(text.data(), text.size()), ',')) {
    const std::vector<absl::string_view> ends = absl::StrSplit(range, absl::MaxSplits('-', 1));
    unsigned first = 0;
    unsigned last = 0;
    if (!absl::SimpleAtoi(ends.front(), &first) || !absl::SimpleAtoi(ends.back(), &last) || last < first) {
      return error(Code::invalid_argument, "expected cores such as 0-11,16, not '{}'", text);
    }
    for (unsigned core = first; core <= last; ++core) {
      if (!std::ranges::binary_search(available, core)) {
        return error(Code::invalid_argument, "core {} is not one that this process may run on", core);
      }
      cores.insert(core);
    }
  }
  return Cores(cores.begin(), cores.end());
}

Status confine_thread(pthread_t thread, const Cores& cores) {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  for (const unsigned core : cores) CPU_SET(core, &allowed);
  const int failure = pthread_setaffinity_np(thread, sizeof allowed, &allowed);
  if (failure == 0) return {};
  return error(Code::not_permitted, "cannot choose the cores to run on: {}", std::strerror(failure));
}

}  // namespace spillway::io
