#include "pgwire/login/guess_limiter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/memory_account.h"
#include "io/tasks/task.h"

namespace spillway::pgwire {
namespace {

constexpr size_t most_guessers = 1024;
// Each keeps a place among the logins that are under way, and eviction does not wake it.
constexpr size_t most_waiting = 128;

}  // namespace

std::optional<io::Duration> GuessLimiter::delay_of(const std::string& host, std::string_view name,
                                                   bool is_right) {
  const ChargedTo nobody(nullptr);
  const io::Instant now = io::now();
  const std::lock_guard lock(mutex_);
  auto found = guessers_.find(host);
  if (found == guessers_.end()) {
    if (is_right) return io::Duration();
    if (guessers_.size() == most_guessers)
      guessers_.erase(
          std::ranges::min_element(guessers_, {}, [](const auto& each) { return each.second.paid_until; }));
    found = guessers_.try_emplace(host).first;
  }
  Guesser& guesser = found->second;
  if (guesser.paid_until <= now) guesser = {.paid_until = now};
  const size_t bit = std::hash<std::string_view>()(name) % guesser.names.size();
  if (is_right && !guesser.names[bit]) return io::Duration();  // GL3.
  guesser.names.set(bit);

  const io::Duration delay = std::max(io::Duration(), guesser.paid_until - now - undelayed * time_for_each);
  if (delay > longest_delay) return std::nullopt;
  if (!is_right) guesser.paid_until += time_for_each;
  return delay;
}

bool GuessLimiter::await_turn(const std::string& host, std::string_view name, bool is_right) {
  const std::optional<io::Duration> delay = delay_of(host, name, is_right);
  if (!delay || *delay == io::Duration()) return delay.has_value();
  const absl::Cleanup leave = [this] { --waiting_; };
  return ++waiting_ <= most_waiting && io::sleep_for(*delay).ok();
}

}  // namespace spillway::pgwire
