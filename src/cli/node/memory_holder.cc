#include "cli/node/memory_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/units.h"

namespace spillway::cli {
namespace {

struct Holder {
  struct Mapping {
    uintptr_t begin = 0;
    uintptr_t end = 0;
  };

  std::array<int, 2> pipe{};
  std::vector<Mapping> rings;
  alignas(16) std::array<char, 64 * KiB> stack{};
};

std::vector<Holder::Mapping> mappings_of_rings() {
  std::vector<Holder::Mapping> rings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with("[io_uring]")) continue;
    Holder::Mapping& ring = rings.emplace_back();
    char dash = 0;
    std::istringstream(line) >> std::hex >> ring.begin >> dash >> ring.end;
  }
  return rings;
}

// It shares even the thread's own variables with its parent, and so makes only bare system calls.
int hold_memory(void* argument) {
  const Holder& holder = *static_cast<Holder*>(argument);
  if (syscall(SYS_dup3, holder.pipe[0], STDIN_FILENO, 0) < 0 ||
      syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0)
    return 0;
  char nothing = 0;
  if (syscall(SYS_read, STDIN_FILENO, &nothing, 1) != 0) return 0;
  // A ring lives as long as it is mapped, and holds the ports at which the new program wants to listen.
  for (const Holder::Mapping& ring : holder.rings) syscall(SYS_munmap, ring.begin, ring.end - ring.begin);
  return 0;
}

}  // namespace

std::optional<pid_t> start_memory_holder() {
  static Holder holder;
  holder.rings = mappings_of_rings();
  if (pipe2(holder.pipe.data(), O_CLOEXEC) != 0) return std::nullopt;
  const pid_t child =
      clone(hold_memory, holder.stack.data() + holder.stack.size(), CLONE_VM | SIGCHLD, &holder);
  return child > 0 ? std::optional(child) : std::nullopt;
}

}  // namespace spillway::cli
