// Up to 0.3.0, pg_write_all_data also let its members create, truncate, alter and drop any table. RoleUpgrade
// gives those members ordinary rights in place of that (journal/privileges.md). Any thread may call it.
//   RU1. One commit does it all, and marks those roles as upgraded. So it is never done by half, or twice.
//   RU2. Only a role that could read everything comes to own tables, and it does so through a role that is no
//        superuser.
#pragma once

#include <atomic>

#include "base/status.h"
#include "io/tasks/interruptible.h"

namespace spillway::sql {

class Catalog;

class RoleUpgrade {
 public:
  // On the primary, before each session begins. If it fails, those roles lack the rights until a later call.
  void run_if_due(Catalog& catalog);

 private:
  io::AttemptQueue attempts_;
  std::atomic<bool> is_done_ = false;
};

}  // namespace spillway::sql
