// AbsentSessions lists the sessions whose gateway has lost its link to this primary. They hold nothing, but they
// may come back and run their requests, so an operator must be able to find and stop them (stops.h).
// Any thread may call it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/latch.h"
#include "sql/activity/activity.h"
#include "txn/outcomes/outcomes.h"

namespace spillway::sql {

class AbsentSessions {
 public:
  static constexpr size_t max_sessions = 16'384;

  struct Session {
    ActivityReport report;
    std::optional<uint64_t> request;  // As Peer::request_under_way() when it left.
    txn::TrunkName trunk;
    io::Instant listed_until;
  };

  // Before it leaves the ActivityRegistry. It does nothing if the list is full.
  void add(const Activity& activity, txn::TrunkName trunk, io::Instant listed_until);
  void remove(int32_t backend_id);
  void list_until(txn::TrunkName trunk, io::Instant end);
  // It is enough to call it now and then.
  void expire();

  std::optional<Session> find(int32_t backend_id) const;
  std::vector<int32_t> ids() const;

 private:
  mutable Latch latch_;
  std::map<int32_t, Session> sessions_;
};

}  // namespace spillway::sql
