// What the ActivityMonitor has found, as `status`, the status page and the metrics show it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace spillway::sql {

struct Blocker {
  int32_t pid = 0;  // Zero for work of the database's own.
  std::string application_name;
  std::string state;
  double state_s = 0;   // How long it has been in that state.
  double silent_s = 0;  // How long its client's machine has left probes unanswered, if it does.
  double blocking_s = 0;
  size_t waiters = 0;
  std::string lock;       // What the longest wait is for: `a row of "accounts"`.
  std::string lock_kind;  // The same without a name: `a row`.
};

// `Session 7 (psql), idle in transaction for 12 s, has blocked 40 sessions for 11 s, on a row of "accounts"`.
std::string describe(const Blocker& blocker);

struct LockFindings {
  std::vector<Blocker> blockers;  // The few that block the most.
  size_t waiters = 0;
  double longest_wait_s = 0;
  double oldest_transaction_s = 0;
};

// Leaves out the names of tables and applications, for a reader who has not said who it is.
void hide_names(LockFindings& findings);

}  // namespace spillway::sql
