// Convoy keeps the long scans of one tree together, so that a leaf which one has fetched is still in the
// cache when the others come. PostgreSQL's synchronized scans have the same aim. Any task may call it.
//   CV1. A scan waits only for one that is moving, and that will read the leaves which it would fetch next.
//   CV2. It waits at most twice as long as it has run, and a moment more. So a slow reader costs it little.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/latch.h"
#include "io/tasks/clock.h"

namespace spillway::txn {

class Convoy {
 public:
  // One ascending scan, of the keys below `upper`.
  class Member {
   public:
    Member(Convoy& convoy, std::string upper);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // It may be `lead` such steps ahead of the others.
    void advance(Bytes key, size_t lead);
    // If so, the time since its last step counts as waited.
    bool should_wait();

   private:
    bool is_waited_for_by(const Member& leader, io::Instant now) const;

    Convoy& convoy_;
    const std::string upper_;
    const io::Instant joined_at_ = io::now();
    io::Instant advanced_at_ = joined_at_;
    io::Instant counted_until_ = joined_at_;
    io::Duration waited_{};
    std::deque<std::string> trail_;  // Its last keys.
    bool has_full_trail_ = false;
  };

 private:
  Latch latch_;  // It guards the members' state too.
  std::vector<const Member*> members_;
};

}  // namespace spillway::txn
