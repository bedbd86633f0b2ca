// MembershipRecord is a place outside the keepers, such as etcd, where a writer records who they are. It lets
// the log go on by itself when most keepers have restarted and one has lost its disk (RC1).
//   MR1. A writer records a joint membership before it sends it, and before it takes the step after it. So no
//        keeper has been replaced since the membership that is recorded, except as that one says.
//   MR2. Only a writer writes it, and only if it has held its lease since it read the record. Nobody puts it
//        back from memory, since what they remember may be old.
// Any task may call it.
#pragma once

#include "base/status.h"
#include "log/protocol/membership.h"

namespace spillway::log {

class MembershipRecord {
 public:
  struct Entry {
    Membership membership;  // It has no voters if nothing is recorded.
    int64_t revision = 0;
    bool needs_renewal = false;  // The writer should write it again, even if it is right.
  };

  virtual ~MembershipRecord() = default;

  virtual Result<Entry> read() = 0;
  // Fails as a conflict unless the record still has that revision.
  virtual Status write(const Entry& entry) = 0;
};

}  // namespace spillway::log
