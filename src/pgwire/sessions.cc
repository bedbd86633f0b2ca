#include "pgwire/sessions.h"

#include <algorithm>
#include <utility>

#include "spillway/database.h"
#include "sql/activity/registry.h"
#include "sql/users/password.h"

namespace spillway::pgwire {

constexpr size_t reserved_places = 3;

std::optional<CancelKey> Sessions::enter_through_gateway(const sql::User& user, const sql::Engine& engine) {
  constexpr int32_t ids_of_an_epoch = 1 << 23;
  const auto first = sql::first_gateway_backend_id +
                     static_cast<int32_t>(raw(engine.database().epoch()) % 128) * ids_of_an_epoch;
  return enter(user, {first, ids_of_an_epoch, &engine.sessions().stops()}, std::nullopt);
}

bool Sessions::has_place_for(const sql::User& user) const {
  if (user.is_administrator()) return entries_.size() < limit_;
  const size_t taken = entries_.size() + std::min(reserved_places, limit_ / 2);
  const auto found = places_of_users_.find(user.name);
  const size_t own = found == places_of_users_.end() ? 0 : found->second;
  return taken + (user.access == sql::Access::read_only ? own : 0) < limit_ &&
         (user.connection_limit < 0 || std::cmp_less(own, user.connection_limit));
}

std::optional<CancelKey> Sessions::enter(const sql::User& user, IdRange ids,
                                         std::optional<CancelKey> earlier) {
  const ChargedTo nobody(nullptr);  // The tables belong to all.
  const auto secret = static_cast<int32_t>(environment_.random());
  const std::scoped_lock lock(mutex_);
  if (earlier ? entries_.contains(earlier->backend_id) : !has_place_for(user)) return std::nullopt;
  if (!user.is_administrator()) ++places_of_users_[user.name];
  CancelKey key = earlier.value_or(CancelKey{.secret = secret});
  do {
    if (!earlier) key.backend_id = ids.first + static_cast<int32_t>(ids_given_++ % ids.size);
  } while ((ids.stops != nullptr && ids.stops->knows(key.backend_id)) ||
           !entries_.try_emplace(key.backend_id, Entry{.secret = key.secret}).second);
  return key;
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
