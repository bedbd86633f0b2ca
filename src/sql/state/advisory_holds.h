// The advisory locks of one session, and why it holds each: until it unlocks them, or until its transaction
// ends.
#pragma once

#include <map>
#include <vector>

#include "spillway/transaction.h"

namespace spillway::sql {

class AdvisoryHolds {
 public:
  enum class Scope : uint8_t { session, transaction };
  enum class Mark : size_t {};

  static constexpr size_t max_locks = 10'000;

  explicit AdvisoryHolds(Transaction& transaction) : transaction_(transaction) {}

  // False if it may not wait, and would have to.
  bool lock(const AdvisoryLock& lock, Scope scope, LockWait wait);
  // These two concern only the scope `session`. False if it does not hold the lock.
  bool unlock(const AdvisoryLock& lock);
  void unlock_all();
  // A client whose reply is refused never hears that it got a lock, and so must not keep it.
  void confirm() {
    if (!confirmed_.empty()) confirmed_.clear();
  }
  void release_unconfirmed();

  // These concern only the scope `transaction`.
  Mark mark() const { return Mark{of_transaction_.size()}; }
  void release_since(Mark mark) {
    while (of_transaction_.size() > static_cast<size_t>(mark)) release_latest();
  }

 private:
  struct Hold {
    uint64_t by_session = 0;  // Each call needs an unlock of its own.
    bool by_transaction = false;
  };
  using Holds = std::map<AdvisoryLock, Hold>;

  void set_count(Holds::iterator hold, uint64_t by_session);
  void release_latest();
  void release_if_unused(Holds::iterator hold);

  Transaction& transaction_;
  std::vector<Holds::iterator> of_transaction_;
  Holds holds_;
  std::map<AdvisoryLock, uint64_t> confirmed_;  // The counts that the client has heard of, where they differ.
};

}  // namespace spillway::sql
