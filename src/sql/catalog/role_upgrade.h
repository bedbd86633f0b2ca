// In 0.3.0, a superuser ran the functions of a member of pg_write_all_data with that member's rights.
// RoleUpgrade marks the members of that time, for whom this holds for good (journal/privileges.md). Any
// thread may call it.
//   RU1. One commit marks them all. So it is never done by half, or twice.
//   RU2. It grants nothing, and changes no owner. So a REVOKE takes all that the membership gave.
#pragma once

#include <atomic>

#include "base/status.h"
#include "io/tasks/interruptible.h"

namespace spillway::sql {

class Catalog;

class RoleUpgrade {
 public:
  // On the primary, before each session begins. If it fails, indirect members wait for a later call.
  void run_if_due(Catalog& catalog);

 private:
  io::AttemptQueue attempts_;
  std::atomic<bool> is_done_ = false;
};

}  // namespace spillway::sql
