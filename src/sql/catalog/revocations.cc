#include "sql/catalog/revocations.h"

namespace spillway::sql {

Revocations::Watch::Watch(Revocations& revocations, std::string user, std::function<void()> on_revoked)
    : revocations_(revocations) {
  const std::lock_guard held(revocations_.mutex_);
  position_ = revocations_.watches_.emplace(std::move(user), std::move(on_revoked));
}

Revocations::Watch::~Watch() {
  const std::lock_guard held(revocations_.mutex_);
  revocations_.watches_.erase(position_);
}

Revocations::Pending::Pending(Revocations& revocations, std::string user) : revocations_(revocations) {
  const std::lock_guard held(revocations_.mutex_);
  position_ = revocations_.pending_.insert(std::move(user));
}

Revocations::Pending::~Pending() {
  const std::lock_guard held(revocations_.mutex_);
  revocations_.pending_.erase(position_);
}

Revocations::Claim::Claim(Revocations& revocations, std::string user) : revocations_(revocations) {
  const std::lock_guard held(revocations_.mutex_);
  position_ = revocations_.claims_.insert(std::move(user));
}

Revocations::Claim::~Claim() {
  const std::lock_guard held(revocations_.mutex_);
  revocations_.claims_.erase(position_);
}

bool Revocations::is_claimed(const std::string& user) {
  const std::lock_guard held(mutex_);
  return claims_.contains(user);
}

bool Revocations::is_pending(const std::string& user) {
  const std::lock_guard held(mutex_);
  return pending_.contains(user);
}

void Revocations::announce(const std::string& user) {
  const std::lock_guard held(mutex_);
  const auto [begin, end] = watches_.equal_range(user);
  for (auto watch = begin; watch != end; ++watch) watch->second();
}

}  // namespace spillway::sql
