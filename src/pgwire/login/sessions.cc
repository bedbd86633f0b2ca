#include "pgwire/login/sessions.h"

#include <algorithm>
#include <utility>

#include "spillway/database.h"
#include "sql/users/password.h"

namespace spillway::pgwire {

constexpr size_t reserved_places = 3;

std::optional<CancelKey> Sessions::enter_through_gateway(const sql::User& user, const sql::Engine& engine) {
  constexpr int32_t ids_of_an_epoch = 1 << 23;
  const auto first = sql::first_gateway_backend_id +
                     static_cast<int32_t>(raw(engine.database().epoch()) % 128) * ids_of_an_epoch;
  return enter(user, {first, ids_of_an_epoch, &engine.stops()}, std::nullopt);
}

std::optional<CancelKey> Sessions::enter(const sql::User& user, IdRange ids,
                                         std::optional<CancelKey> earlier) {
  const ChargedTo nobody(nullptr);  // The tables belong to all.
  const size_t reserved =
      user.access == sql::Access::administrator ? 0 : std::min(reserved_places, limit_ / 2);
  const auto secret = static_cast<int32_t>(environment_.random());
  const std::scoped_lock lock(mutex_);
  const bool is_direct = ids.first == direct_ids.first;
  const size_t free = std::min(limit_ - entries_.size(), is_direct ? direct_limit_ - direct_count_ : limit_);
  if (free <= reserved) return std::nullopt;
  if (earlier && entries_.contains(earlier->backend_id)) return std::nullopt;
  if (!user.is_administrator()) {
    size_t& own = places_of_users_[user.name];
    if (user.access == sql::Access::read_only && own >= free - reserved) return std::nullopt;
    if (user.connection_limit >= 0 && std::cmp_greater_equal(own, user.connection_limit)) return std::nullopt;
    ++own;
  }
  CancelKey key = earlier.value_or(CancelKey{.secret = secret});
  do {
    if (!earlier) key.backend_id = ids.first + static_cast<int32_t>(ids_given_++ % ids.size);
  } while ((ids.stops != nullptr && ids.stops->knows(key.backend_id)) ||  // SO3.
           !entries_.try_emplace(key.backend_id, Entry{.secret = key.secret}).second);
  direct_count_ += is_direct ? 1 : 0;
  return key;
}

void Sessions::leave(CancelKey key, const sql::User& user) {
  const std::scoped_lock lock(mutex_);
  if (!user.is_administrator() && --places_of_users_[user.name] == 0) places_of_users_.erase(user.name);
  entries_.erase(key.backend_id);
  direct_count_ -= key.backend_id < sql::first_gateway_backend_id ? 1 : 0;
}

void Sessions::route_cancels(CancelKey key, Connection& connection) {
  const std::scoped_lock lock(mutex_);
  entries_.at(key.backend_id) = {.secret = key.secret, .connection = &connection};
}

void Sessions::route_cancels(CancelKey key, sql::DormantActivity& dormant) {
  const std::scoped_lock lock(mutex_);
  entries_.at(key.backend_id) = {.secret = key.secret, .dormant = &dormant};
}

void Sessions::cancel(CancelKey key) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key.backend_id);
  if (found == entries_.end() || found->second.secret != key.secret) return;
  if (found->second.connection != nullptr) found->second.connection->session().cancel();
  if (found->second.dormant != nullptr) found->second.dormant->cancel();
}

size_t Sessions::size() const {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

}  // namespace spillway::pgwire
