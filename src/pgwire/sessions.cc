#include "pgwire/sessions.h"

#include <algorithm>
#include <utility>

#include "sql/users/password.h"

namespace spillway::pgwire {

constexpr size_t reserved_places = 3;

std::optional<CancelKey> Sessions::enter(const sql::User& user) {
  const ChargedTo nobody(nullptr);  // The tables belong to all.
  const size_t reserved =
      user.access == sql::Access::administrator ? 0 : std::min(reserved_places, limit_ / 2);
  const auto secret = load<int32_t>(io::secret_random_bytes(sizeof(int32_t)).data());
  const std::scoped_lock lock(mutex_);
  if (entries_.size() + reserved >= limit_) return std::nullopt;
  if (!user.is_administrator()) {
    size_t& own = places_of_users_[user.name];
    if (user.access == sql::Access::read_only && own >= limit_ - reserved - entries_.size())
      return std::nullopt;
    if (user.connection_limit >= 0 && std::cmp_greater_equal(own, user.connection_limit)) return std::nullopt;
    ++own;
  }
  do {
    last_id_ = last_id_ % INT32_MAX + 1;
  } while (!entries_.try_emplace(last_id_, Entry{.secret = secret}).second);
  return CancelKey{last_id_, secret};
}

void Sessions::leave(CancelKey key, const sql::User& user) {
  const std::scoped_lock lock(mutex_);
  if (!user.is_administrator() && --places_of_users_[user.name] == 0) places_of_users_.erase(user.name);
  entries_.erase(key.backend_id);
}

void Sessions::route_cancels(CancelKey key, Connection& connection) {
  const std::scoped_lock lock(mutex_);
  entries_.at(key.backend_id).connection = &connection;
}

void Sessions::cancel(CancelKey key) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key.backend_id);
  if (found == entries_.end() || found->second.secret != key.secret) return;
  if (found->second.connection != nullptr) found->second.connection->session().cancel();
}

size_t Sessions::size() const {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

}  // namespace spillway::pgwire
