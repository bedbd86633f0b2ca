#include "sql/activity/findings.h"

#include <fmt/core.h>

#include "base/units.h"

namespace spillway::sql {
namespace {

std::string format_duration(double seconds) { return format_seconds(static_cast<uint64_t>(seconds)); }

}  // namespace

void hide_names(LockFindings& findings) {
  for (Blocker& blocker : findings.blockers) {
    blocker.application_name.clear();
    blocker.lock = blocker.lock_kind;
  }
}

std::string describe(const Blocker& blocker) {
  std::string who = "The database's own work";
  if (blocker.pid != 0) {
    who = fmt::format("Session {}{}, {} for {},", blocker.pid,
                      blocker.application_name.empty() ? "" : fmt::format(" ({})", blocker.application_name),
                      blocker.state, format_duration(blocker.state_s));
  }
  if (blocker.silent_s > 0)
    who += fmt::format(" whose client's machine has been silent for {},", format_duration(blocker.silent_s));
  return fmt::format("{} has blocked {} session{} for {}, on {}", who, blocker.waiters,
                     blocker.waiters == 1 ? "" : "s", format_duration(blocker.blocking_s), blocker.lock);
}

}  // namespace spillway::sql
