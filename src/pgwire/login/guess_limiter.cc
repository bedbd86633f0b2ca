#include "pgwire/login/guess_limiter.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "base/memory_account.h"
#include "io/tasks/task.h"

namespace spillway::pgwire {
namespace {

constexpr size_t most_budgets = 1024;
constexpr size_t most_spared = 16384;
// Each keeps a place among the logins that are under way, and eviction does not wake it.
constexpr size_t most_waiting = 128;
constexpr io::Duration credit = GuessLimiter::undelayed * GuessLimiter::time_for_each;

}  // namespace

GuessLimiter::Budget& GuessLimiter::budget_of(Budgets& budgets, const std::string& host) {
  if (budgets.size() == most_budgets && !budgets.contains(host))
    budgets.erase(
        std::ranges::min_element(budgets, {}, [](const auto& each) { return each.second.paid_until; }));
  Budget& budget = budgets[host];
  if (const io::Instant now = io::now(); budget.paid_until <= now) budget = {.paid_until = now};
  return budget;
}

io::Duration GuessLimiter::delay_by(Budgets& budgets, const std::string& host, const std::string& gateway,
                                    std::string_view name, bool is_right) {
  if (is_right && !budgets.contains(host)) return {};
  Budget& budget = budget_of(budgets, host);
  auto& names = budget.failed_names[gateway];
  const size_t bit = std::hash<std::string_view>()(name) % names.size();
  if (is_right && !names[bit]) return {};  // GL3.
  names.set(bit);
  return std::max(io::Duration(), budget.paid_until - io::now() - credit);
}

void GuessLimiter::charge(Budgets& budgets, const std::string& host, io::Duration cost) {
  // Direct clients run up the debt of their address in `reported_` without waiting by it.
  io::Instant& paid_until = budget_of(budgets, host).paid_until;
  paid_until = std::min(paid_until, io::now() + credit + longest_delay) + cost;
}

std::optional<io::Duration> GuessLimiter::delay_of(const Client& client, std::string_view name,
                                                   bool is_right) {
  const ChargedTo nobody(nullptr);
  const auto& [host, gateway] = client;
  const bool is_direct = gateway.empty();
  const size_t login = absl::HashOf(host, gateway, name);
  const std::lock_guard lock(mutex_);
  const bool goes_by_gateway = !is_direct && !spared_.contains(login);

  io::Duration delay = delay_by(is_direct ? direct_ : reported_, host, gateway, name, is_right);  // GL5.
  if (goes_by_gateway) delay = std::max(delay, delay_by(gateways_, gateway, gateway, name, is_right));
  if (delay > longest_delay) return std::nullopt;

  if (!is_right) {
    if (is_direct) charge(direct_, host, time_for_each);
    charge(reported_, host, time_for_each);
    if (goes_by_gateway) charge(gateways_, gateway, time_for_each / addresses_for_a_gateway);
  } else if (goes_by_gateway) {
    if (spared_.size() == most_spared) spared_.erase(spared_.begin());
    spared_.insert(login);
  }
  return delay;
}

bool GuessLimiter::await_turn(const Client& client, std::string_view name, bool is_right) {
  const std::optional<io::Duration> delay = delay_of(client, name, is_right);
  if (!delay || *delay == io::Duration()) return delay.has_value();
  const absl::Cleanup leave = [this] { --waiting_; };
  return ++waiting_ <= most_waiting && io::sleep_for(*delay).ok();
}

}  // namespace spillway::pgwire
