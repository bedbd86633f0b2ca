// Sessions counts the clients that have logged in, and finds them for cancel requests. Any thread
// may call it.
#pragma once

#include <mutex>
#include <optional>

#include "io/environment.h"
#include "pgwire/queries/connection.h"
#include "sql/activity/stops.h"
#include "sql/types/hash_table.h"

namespace spillway::pgwire {

class Sessions {
 public:
  Sessions(io::Environment& environment, size_t limit) : environment_(environment), limit_(limit) {}

  // Takes a place, if one is free, until leave(). The last few are the administrator's, who must be
  // able to get in and drop whoever has taken the others. A read-only user may have half of the places that
  // other users leave, so that no report can keep the ledger out.
  std::optional<CancelKey> enter(const sql::User& user) { return enter(user, direct_ids, std::nullopt); }
  // For a client of a gateway. It keeps its id under later primaries, so that must be one which they do not give
  // out, and has a part of the epoch.
  std::optional<CancelKey> enter_through_gateway(const sql::User& user, const sql::Engine& engine);
  // Under the key that it has had. It keeps its place even if newcomers have filled a limit meanwhile, and others
  // are then refused until enough have left. It fails if the id is taken, which needs 128 epochs in between.
  std::optional<CancelKey> enter_again(const sql::User& user, CancelKey key) { return enter(user, {}, key); }
  void leave(CancelKey key, const sql::User& user);
  void route_cancels(CancelKey key, Connection& connection);

  // Does nothing unless the key is right.
  void cancel(CancelKey key);

  size_t size() const;

 private:
  struct Entry {
    int32_t secret = 0;
    Connection* connection = nullptr;
  };

  struct IdRange {
    int32_t first;
    int32_t size;
    const sql::Stops* stops;  // Its ids are left out (SO3).
  };
  static constexpr IdRange direct_ids{1, sql::first_gateway_backend_id - 1, nullptr};

  bool has_place_for(const sql::User& user) const;
  std::optional<CancelKey> enter(const sql::User& user, IdRange ids, std::optional<CancelKey> earlier);

  io::Environment& environment_;
  const size_t limit_;
  mutable std::mutex mutex_;
  sql::HashMap<int32_t, Entry> entries_;
  sql::HashMap<std::string, size_t> places_of_users_;
  uint64_t ids_given_ = 0;
};

}  // namespace spillway::pgwire
