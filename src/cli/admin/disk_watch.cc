#include "cli/admin/disk_watch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "io/real/descriptor.h"
#include "io/real/disk_call.h"
#include "io/tasks/sync.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;

[[noreturn]] void exit_with(pid_t child, const io::Descriptor& farewell) {
  char sign = 0;
  // Unbounded: the child ends, or says that it has given up.
  if (TEMP_FAILURE_RETRY(read(farewell.number(), &sign, 1)) == 1) std::_Exit(EXIT_FAILURE);
  int status = 0;
  // Unbounded: it has closed the pipe, so it is exiting.
  if (TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) != child) std::_Exit(EXIT_FAILURE);
  if (WIFSIGNALED(status)) std::raise(WTERMSIG(status));
  std::_Exit(WIFEXITED(status) ? WEXITSTATUS(status) : EXIT_FAILURE);
}

[[noreturn]] void give_up(std::chrono::seconds standstill, const std::string& advice, int farewell) {
  fmt::print(stderr, "spillway: a disk of this machine has not answered for {} s. {}\n", standstill.count(),
             advice);
  // Whoever reads our output waits until nobody has it open.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) close(stream);
  std::ignore = write(farewell, "!", 1);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

Status DiskWatch::run(const std::string& advice, const std::function<Status(DiskWatch&)>& command) {
  const auto cannot_start = [] {
    return error(Code::overloaded, "cannot start a process: {}", std::strerror(errno));
  };
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return cannot_start();
  const io::Descriptor reading_end(ends[0]);
  const int farewell = ends[1];   // The child keeps it open until it exits.
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, there would be no status to wait for.
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return cannot_start();
  if (child > 0) {
    close(farewell);
    exit_with(child, reading_end);
  }
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) std::_Exit(EXIT_FAILURE);

  DiskWatch watch;
  io::Event is_done;
  std::thread watcher([&] {
    // Looks are counted, so that a process which was frozen does not blame its disk.
    std::chrono::seconds standstill{};
    for (uint64_t ended = 0; !is_done.wait(io::after(1s)).ok();) {
      const uint64_t before = std::exchange(ended, io::DiskCall::ended());
      standstill = ended != before || io::DiskCall::begun() == ended ? 0s : standstill + 1s;
      if (standstill >= watch.patience_.load()) give_up(standstill, advice, farewell);
    }
  });
  Status status = command(watch);
  is_done.set();
  watcher.join();
  return status;
}

}  // namespace spillway::cli
