// MembershipRecord is a place outside the keepers, such as etcd, where a writer records who they are. It
// keeps former keepers, and old copies of the present ones, from electing a writer (RL1).
//   MR1. A writer records a joint membership before it sends it, and before it takes the step after it. So no
//        keeper has been replaced since the membership that is recorded, except as that one says.
//   MR2. Only a writer writes it, and only if it has held its lease since it read the record. Nobody puts it
//        back from memory, since what they remember may be old.
//   MR3. It does so only once its marker is durable. So some voter of any proof has log of that epoch, or of
//        a later one.
//   MR4. A writer that the record shows to be on a fork stops, and leaves the record as it is (RL6).
//   MR5. So it alone can say that keepers which have all restarted are still the keepers (EL12). Silence cannot,
//        nor can an empty record, nor a node that may have missed a replacement.
// Any task may call it.
#pragma once

#include <vector>

#include "base/status.h"
#include "log/protocol/recollection.h"

namespace spillway::log {

class MembershipRecord {
 public:
  struct Entry {
    Membership membership;  // It has no voters if nothing is recorded.
    int64_t revision = 0;
    TimelinePoint durable;  // When it was written.
    std::vector<TimelineId> overrides;
    // What it names under a signature that cannot be checked, as after a change of the secret. That forbids
    // nothing. It does confirm, since whoever could forge it could also put back an old one.
    Membership unproven;

    Recollection recollection() const { return {membership, durable, /*has_committed=*/true, overrides}; }
  };

  virtual ~MembershipRecord() = default;

  virtual Result<Entry> read() = 0;
  // Fails as a conflict unless the record still has that revision.
  virtual Status write(const Entry& entry) = 0;
  // What the record and anybody else within reach remember. Whoever does not answer soon is left out.
  virtual std::vector<Recollection> recall() {
    const Result<Entry> entry = read();
    if (!entry.ok()) return {};
    return {entry->recollection()};
  }
};

}  // namespace spillway::log
