// The advisory locks of one session, and why it holds each: until it unlocks them, or until its transaction
// ends. The former are counted in the session's profile.
#pragma once

#include <map>
#include <vector>

#include "spillway/transaction.h"
#include "sql/state/session_profile.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

class AdvisoryHolds {
 public:
  enum class Scope : uint8_t { session, transaction };
  enum class Mark : size_t {};

  static constexpr size_t max_locks = 10'000;

  AdvisoryHolds(Transaction& transaction, ProfileHistory& profiles)
      : transaction_(transaction), profiles_(profiles) {}

  // False if it may not wait, and would have to.
  bool lock(const AdvisoryLock& lock, Scope scope, LockWait wait);
  // These two concern only the scope `session`. False if it does not hold the lock.
  bool unlock(const AdvisoryLock& lock);
  void unlock_all() { release_beyond({}); }
  // It lowers each count to that in `limits`. What has been released is not taken again.
  void release_beyond(const SessionProfile::LockCounts& limits);

  // These concern only the scope `transaction`.
  Mark mark() const { return Mark{of_transaction_.size()}; }
  void roll_back_to(Mark mark) {
    while (of_transaction_.size() > static_cast<size_t>(mark)) release_latest();
  }
  void end(TransactionEnd /*how*/) { roll_back_to({}); }

 private:
  using Holds = std::map<AdvisoryLock, bool>;  // With whether the transaction holds it.

  // Each call in the scope `session` needs an unlock of its own.
  uint64_t count_of(const AdvisoryLock& lock) const;
  void set_count(Holds::iterator hold, uint64_t by_session);
  void release_latest();
  void release_if_unused(Holds::iterator hold);

  Transaction& transaction_;
  ProfileHistory& profiles_;
  std::vector<Holds::iterator> of_transaction_;
  Holds holds_;
};

}  // namespace spillway::sql
