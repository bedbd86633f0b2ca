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

// A gateway that has been taken over can report any address, but not hide that it was the one who did.
std::string describe_address(const Peer* client) {
  if (client == nullptr) return "none";
  const std::string gateway = client->gateway_host();
  return fmt::format("{}{}{}", client->address(), gateway.empty() ? "" : ", gateway ", gateway);
}

std::string describe_act(const Activity& activity, std::string_view role, std::string statement) {
  const auto finish = io::InterruptScope::uninterruptible();
  const auto refusal = MemoryRefusal::forbidden();
  const ActivityReport session = activity.report();
  // A quoted name may hold a line break, and what follows would pass for a line of ours.
  std::ranges::replace_if(statement, absl::ascii_iscntrl, '?');
  return fmt::format(R"(user "{}", role "{}", database "{}", address {}, session {}: {})",
                     escaped(session.user.name), escaped(role), escaped(session.database),
                     describe_address(activity.peer()), session.backend_id, statement);
}

void write_audit_line(std::string_view event, std::string_view description) {
  const auto refusal = MemoryRefusal::forbidden();
  // The log drops a line that is too long for its queue. Each part names the session, since others may come
  // between.
  constexpr size_t most_bytes_in_a_line = 32 * KiB;
  const size_t session = description.find(", session ");
  const std::string_view actor = description.substr(0, description.find(": ", session) + 2);
  std::string_view rest = description.substr(actor.size());
  do {
    const std::string_view part =
        rest.substr(0, std::max<size_t>(clip_text(rest, most_bytes_in_a_line).size(), 1));
    spdlog::info("audit: {}, {}{}", std::exchange(event, "continued"), actor, part);
    rest.remove_prefix(part.size());
  } while (!rest.empty());
}

}  // namespace

AuditedChanges::~AuditedChanges() {
  for (const Change& change : unconfirmed_) write_audit_line("in doubt", change.description);
  roll_back_to(0);
}

void AuditedChanges::begin(const Activity& session, std::string_view role, std::string_view statement) {
  std::string fingerprint = Fingerprint::of(statement, SIZE_MAX).text;
  write_audit_line("change",
                   open_.emplace_back(describe_act(session, role, std::move(fingerprint))).description);
}

void AuditedChanges::note_failure(size_t place, SqlState state) {
  if (place < open_.size()) open_[place].outcome = fmt::format("failed {}", state.code);
}

void AuditedChanges::roll_back_to(Mark count) {
  for (size_t place = count; place < open_.size(); ++place)
    write_audit_line(open_[place].outcome, open_[place].description);
  open_.resize(std::min(count, open_.size()));
}

void AuditedChanges::end(TransactionEnd how) {
  if (how == TransactionEnd::rolled_back) return roll_back_to(0);
  for (Change& change : std::exchange(open_, {}))
    how == TransactionEnd::committed ? unconfirmed_.push_back(std::move(change))
                                     : write_audit_line("in doubt", change.description);
}

void AuditedChanges::confirm() {
  for (const Change& change : std::exchange(unconfirmed_, {}))
    write_audit_line("committed", change.description);
}

void log_refusal(const Activity& session, std::string_view role, std::string_view statement, SqlState state) {
  const auto finish = io::InterruptScope::uninterruptible();
  const auto refusal = MemoryRefusal::forbidden();
  write_audit_line(fmt::format("refusal {}", state.code),
                   describe_act(session, role, Fingerprint::of(statement, SIZE_MAX).text));
}

void log_refused_login(const Peer& client, std::string_view user, SqlState state, std::string_view reason) {
  spdlog::warn(R"(audit: refusal {}, user "{}", address {}: {})", state.code, escaped(user),
               describe_address(&client), reason);
}

}  // namespace spillway::sql
