#include "pgwire/login/stranded_callers.h"

#include <algorithm>
#include <utility>

namespace spillway::pgwire {
namespace {

// A lone client with the guide's connect_timeout calls every 2 s.
constexpr io::Duration memory_of_callers = std::chrono::seconds(5);
constexpr io::Duration memory_of_the_primarys_word = std::chrono::seconds(2);
constexpr io::Duration memory_of_a_health_check = std::chrono::minutes(10);
// Calls that come faster are from a crowd, of which one has merely run out of time.
constexpr io::Duration shortest_pause_of_a_health_check = std::chrono::milliseconds(100);

size_t hash_of_caller(std::string_view host, std::string_view user) {
  return std::hash<std::string>()(fmt::format("{} {}", host, user));
}

}  // namespace

bool StrandedCallers::note_caller(std::string_view host, std::string_view user) {
  const size_t hash = hash_of_caller(host, user);
  const std::lock_guard lock(mutex_);
  HealthCheck& check = health_checks_[hash % health_checks_.size()];
  if (check.hash == hash && io::now() < check.forget_at) {
    if (io::now() - std::exchange(check.last_call, io::now()) > shortest_pause_of_a_health_check)
      return false;
    check = {};
  }
  calls_.add();
  const bool is_of_silent_machine =
      io::now() < asks_silent_machines_until_ && proofs_of_silent_machines_.contains(host);
  return (io::now() < asks_until_ || is_of_silent_machine) && calls_.are_both_within(memory_of_callers);
}

Result<std::string> StrandedCallers::find_verifier(const std::string& user) const {
  std::unique_lock lock(mutex_);
  const io::Address primary = primary_;
  lock.unlock();
  return find_verifier_(primary, user);
}

void StrandedCallers::note_no_answer(std::string_view host, std::string_view user) {
  const size_t hash = hash_of_caller(host, user);
  const std::lock_guard lock(mutex_);
  health_checks_[hash % health_checks_.size()] = {hash, io::after(memory_of_a_health_check), io::now()};
}

void StrandedCallers::note_proof(const std::string& host) {
  const std::lock_guard lock(mutex_);
  calls_.add();
  proofs_.add();
  if (const auto own = proofs_of_silent_machines_.find(host); own != proofs_of_silent_machines_.end())
    own->second.add();
}

bool StrandedCallers::keep_coming() const {
  const std::lock_guard lock(mutex_);
  return calls_.are_both_within(memory_of_callers);
}

bool StrandedCallers::note_deserted_primary(const io::Address& primary, io::Duration idle_time) {
  const std::lock_guard lock(mutex_);
  primary_ = primary;
  asks_until_ = io::after(memory_of_the_primarys_word);
  // A caller who tries the standby first, and then gets in at the primary, is not stranded.
  if (!proofs_.are_both_within(std::min(idle_time, memory_of_callers))) return false;
  stranded_until_ = asks_until_;
  return true;
}

std::set<std::string> StrandedCallers::note_silent_machines(
    const io::Address& primary, const std::map<std::string, io::Duration>& idle_times) {
  const std::lock_guard lock(mutex_);
  primary_ = primary;
  asks_silent_machines_until_ = io::after(memory_of_the_primarys_word);
  std::erase_if(proofs_of_silent_machines_,
                [&](const auto& each) { return !idle_times.contains(each.first); });
  std::set<std::string> stranded;
  for (const auto& [host, idle_time] : idle_times) {
    if (proofs_of_silent_machines_[host].are_both_within(std::min(idle_time, memory_of_callers)))
      stranded.insert(host);
  }
  if (!stranded.empty()) stranded_until_ = asks_silent_machines_until_;
  return stranded;
}

bool StrandedCallers::are_stranded() const {
  const std::lock_guard lock(mutex_);
  return io::now() < stranded_until_;
}

}  // namespace spillway::pgwire
