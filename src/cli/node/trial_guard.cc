#include "cli/node/trial_guard.h"

#include <fcntl.h>
#include <poll.h>

#include <array>
#include <csignal>
#include <cstring>

#include "cli/node/systemd.h"
#include "io/real/descriptor.h"

namespace spillway::cli {
namespace {

// A program that runs at all has gone back by itself before then.
constexpr uint32_t time_beyond_the_limit_s = 8;

}  // namespace

Status start_trial_guard(int old_program, Inheritance& inheritance) {
  std::array<int, 2> line{};
  if (pipe2(line.data(), O_CLOEXEC) != 0) return error(Code::io_error, "no pipe: {}", std::strerror(errno));
  const io::Descriptor guards_end(line[0]);
  io::Descriptor our_end(line[1]);
  ASSIGN_OR_RETURN(const pid_t guard, spawn_heir(old_program, {.path = inheritance.path,
                                                               .record = inheritance.record,
                                                               .programs = inheritance.programs,
                                                               .memory = inheritance.memory,
                                                               .line_to_guard = guards_end.number(),
                                                               .guarded = getpid()}));
  inheritance.helpers.push_back(guard);
  inheritance.line_to_guard = our_end.release();
  return {};
}

bool guard_trial(const Inheritance& inheritance) {
  const io::Descriptor line(inheritance.line_to_guard);
  pollfd hang_up{.fd = line.number(), .events = POLLIN};
  const uint32_t limit_s = inheritance.record.news.order().time_limit_s + time_beyond_the_limit_s;
  const bool hangs = TEMP_FAILURE_RETRY(poll(&hang_up, 1, static_cast<int>(limit_s * 1000))) == 0;
  if (hangs && getppid() == inheritance.guarded) kill(inheritance.guarded, SIGKILL);
  return !runs_under_systemd();  // That starts the node again, which then goes by its record.
}

}  // namespace spillway::cli
