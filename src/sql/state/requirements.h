// The privileges that a plan needs. Users share plans, so each run is checked (session_rights.h).
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "sql/catalog/acl.h"

namespace spillway::sql {

enum class AuthorityId : uint64_t;

struct Requirement {
  // What will do in place of the privilege on the whole object.
  enum class Columns : uint8_t {
    none,
    listed,         // So it needs nothing if none is listed.
    listed_or_any,  // As for count(*).
  };

  const Object* object;
  Privileges privilege;
  const Object* view = nullptr;  // If it is set, then its owner needs the privilege, and the user does not.
  Columns by = Columns::none;
  std::vector<int16_t> columns = {};  // Their numbers, ascending.
};

// The last few authorities that have met all requirements of a plan. Any thread may call it.
class Approvals {
 public:
  bool has(AuthorityId id) const {
    return std::ranges::any_of(
        ids_, [&](const auto& known) { return known.load(std::memory_order_relaxed) == id; });
  }
  // The newest goes first, where has() finds it soonest. A race only loses or repeats an entry.
  void add(AuthorityId id) {
    for (std::atomic<AuthorityId>& known : ids_) id = known.exchange(id, std::memory_order_relaxed);
  }

 private:
  std::array<std::atomic<AuthorityId>, 16> ids_{};
};

}  // namespace spillway::sql
