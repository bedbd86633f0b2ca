#include "sql/activity/audit_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>

#include "base/memory_account.h"
#include "io/tasks/preemption.h"

namespace spillway::sql {
namespace {

std::string escaped(std::string_view name) { return absl::Utf8SafeCHexEscape(std::string(name)); }

// Without a fingerprint, it shows that of the statement which the client has sent.
void write_audit_line(const Activity& activity, std::string_view role, std::string_view event,
                      std::string_view fingerprint) {
  const auto finish = io::InterruptScope::uninterruptible();
  const auto refusal = MemoryRefusal::forbidden();
  const ActivityReport session = activity.report();
  std::string statement(fingerprint.empty() ? Fingerprint::of(session.query).text : fingerprint);
  // A quoted name may hold a line break, and what follows would pass for a line of ours.
  std::ranges::replace_if(statement, absl::ascii_iscntrl, '?');
  spdlog::info(R"(audit: {}, user "{}", role "{}", database "{}", address {}, session {}: {})", event,
               escaped(session.user.name), escaped(role), escaped(session.database),
               session.client ? fmt::format("{}", *session.client) : "none", session.backend_id, statement);
}

}  // namespace

void log_change(const Activity& session, std::string_view role, std::string_view fingerprint) {
  write_audit_line(session, role, "change", fingerprint);
}

void log_refusal(const Activity& session, std::string_view role, SqlState state) {
  write_audit_line(session, role, fmt::format("refusal {}", state.code), {});
}

void log_refused_login(const io::Address& client, std::string_view user, SqlState state,
                       std::string_view reason) {
  spdlog::warn(R"(audit: refusal {}, user "{}", address {}: {})", state.code, escaped(user), client, reason);
}

}  // namespace spillway::sql
