#include "sql/session/plan_cache.h"

#include "base/memory_account.h"
#include "base/units.h"
#include "sql/catalog/engine_errors.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t max_bytes = 16 * MiB;
constexpr size_t max_scattered_plans = 16;
constexpr io::Duration time_between_checks = std::chrono::milliseconds(10);

// The plans of a client that holds much memory lie between its other blocks. When it has gone, each keeps
// whole pages of the heap, which count against everybody's share for as long as the plan is cached.
bool is_scattered(const MemoryAccount* account, size_t cached_bytes, size_t variant_bytes) {
  constexpr size_t most_variant_bytes_per_plan_byte = 8;  // It is not known who has made the variants.
  return account != nullptr &&
         account->holds_much(cached_bytes +
                             std::min(variant_bytes, most_variant_bytes_per_plan_byte * cached_bytes));
}

}  // namespace

PlanCache::Planning::Planning(PlanCache& cache, SchemaVersion version, const SearchPath& path,
                              std::string_view key)
    : cache_(cache), key_(version, path, key) {
  const std::lock_guard held(cache.mutex_);
  const auto [entry, is_new] = cache.under_way_.try_emplace(key_, outcome_);
  outcome_ = entry->second;
  is_first_ = is_new;
}

PlanCache::Planning::~Planning() {
  if (!is_first_) return;
  {
    const std::lock_guard held(cache_.mutex_);
    cache_.under_way_.erase(key_);
  }
  outcome_->is_known.set();
}

std::shared_ptr<const Plan> PlanCache::Planning::await_other() {
  if (is_first_) return nullptr;
  // Planning waits for nothing, so this ends as soon as our own planning would.
  while (!outcome_->is_known.is_set()) {
    const Status waited = outcome_->is_known.wait(io::after(time_between_checks));
    if (!waited.is(Code::timed_out)) or_fail(waited);
    check_for_interrupts();
  }
  return outcome_->plan;
}

bool PlanCache::Planning::share(const std::shared_ptr<const Plan>& plan, size_t variant_bytes) {
  if (is_first_) outcome_->plan = plan;
  return cache_.add(std::get<std::string>(key_), plan, variant_bytes);
}

std::shared_ptr<const Plan> PlanCache::find(const SearchPath& path, std::string_view key) const {
  const std::lock_guard held(mutex_);
  const auto of_path = plans_.find(path);
  if (of_path == plans_.end()) return nullptr;
  const auto found = of_path->second.find(absl::string_view(key.data(), key.size()));
  return found == of_path->second.end() ? nullptr : found->second;
}

bool PlanCache::add(std::string_view key, std::shared_ptr<const Plan> plan, size_t variant_bytes) {
  Plans dropped;  // Destroyed after the lock has been released.
  const std::lock_guard held(mutex_);
  const SchemaVersion version = plan->schema->version();
  if (version < version_) return true;
  if (version > version_ || bytes_ > max_bytes) {
    dropped.swap(plans_);
    bytes_ = 0;
    bytes_by_maker_.clear();
    scattered_plans_ = 0;
    version_ = version;
  }
  const MemoryAccount* maker = MemoryContext::current().account;
  size_t& bytes_of_maker = bytes_by_maker_[maker];
  if (is_scattered(maker, bytes_of_maker, variant_bytes) && ++scattered_plans_ > max_scattered_plans)
    return false;
  bytes_of_maker += plan->bytes;
  bytes_ += plan->bytes;
  auto& of_path = plans_[plan->search_path];
  of_path[std::string(key)] = std::move(plan);
  return true;
}

}  // namespace spillway::sql
