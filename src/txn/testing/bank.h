// Bank is a workload for many clients at once, whose books show any anomaly:
//   - money is conserved, in every snapshot;
//   - there are never more seats taken than exist, which only serializability ensures;
//   - every acknowledged transfer has its receipt, and no refused one has.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "io/random.h"
#include "spillway/database.h"

namespace spillway::txn {

class Bank {
 public:
  static constexpr uint64_t accounts = 2000;

  Status found(Database& database);

  // Runs one random transaction. Any error is returned, and what it means for the books is noted.
  Status serve(Transaction& client, io::Random& random);
  // Fails as corrupt if the books are wrong.
  Status audit(Transaction& client);

  uint64_t acknowledged() const { return acknowledged_; }

 private:
  Status transfer(Transaction& client, io::Random& random, uint64_t payees);
  Status add(Transaction& client, Isolation isolation, uint64_t account, int64_t amount);
  Status take_or_leave_seat(Transaction& client, io::Random& random);

  TreeId accounts_{};
  TreeId receipts_{};
  TreeId seats_{};
  std::atomic<uint64_t> next_receipt_ = 0;
  std::atomic<uint64_t> acknowledged_ = 0;
  std::mutex mutex_;
  std::map<std::string, bool> known_outcomes_;
};

}  // namespace spillway::txn
