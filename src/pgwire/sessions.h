// Sessions counts the clients that have logged in, and finds them for cancel requests. Any thread
// may call it.
#pragma once

#include <mutex>
#include <optional>

#include "pgwire/queries/connection.h"
#include "sql/types/hash_table.h"

namespace spillway::pgwire {

class Sessions {
 public:
  explicit Sessions(size_t limit) : limit_(limit) {}

  // Takes a place, if one is free, until leave(). The last few are the administrator's, who must be
  // able to get in and drop whoever has taken the others. A read-only user may have half of the places that
  // other users leave, so that no report can keep the ledger out.
  std::optional<CancelKey> enter(const sql::User& user);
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

  const size_t limit_;
  mutable std::mutex mutex_;
  sql::HashMap<int32_t, Entry> entries_;
  sql::HashMap<std::string, size_t> places_of_users_;
  int32_t last_id_ = 0;
};

}  // namespace spillway::pgwire
