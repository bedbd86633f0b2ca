#include "sql/session/plan_cache.h"

#include "base/units.h"

namespace spillway::sql {
namespace {

constexpr size_t max_bytes = 16 * MiB;

}  // namespace

std::shared_ptr<const Plan> PlanCache::find(std::string_view key) const {
  const std::lock_guard held(mutex_);
  const auto found = plans_.find(absl::string_view(key.data(), key.size()));
  return found == plans_.end() ? nullptr : found->second;
}

void PlanCache::add(std::string_view key, std::shared_ptr<const Plan> plan) {
  Plans dropped;  // Destroyed after the lock has been released.
  const std::lock_guard held(mutex_);
  const SchemaVersion version = plan->schema->version();
  if (version < version_) return;
  if (version > version_ || bytes_ > max_bytes) {
    dropped.swap(plans_);
    bytes_ = 0;
    version_ = version;
  }
  bytes_ += plan->bytes;
  plans_[std::string(key)] = std::move(plan);
}

}  // namespace spillway::sql
