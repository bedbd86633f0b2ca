// What a transaction holds and waits for, as others may see it (Transaction::locks()).
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "spillway/keys.h"

namespace spillway {

namespace txn {
class Session;
class TreeLock;
}  // namespace txn

// A lock on something that the application keeps outside the trees (Transaction::lock()). It behaves as a
// tree's, but outlasts rollback_to() in mode `shared`. Reports show it as a lock on the tree `TreeId{}`.
class ExternalLock {
 public:
  ExternalLock();

 private:
  friend class txn::Session;

  std::shared_ptr<txn::TreeLock> lock_;
};

// The application's number for a Transaction object, by which reports name it. Zero is none.
enum class TransactionTag : uint32_t {};

enum class LockKind : uint8_t {
  row,              // One key of the tree.
  tree_read,        // Keeps the tree from being dropped or truncated.
  tree_write,       // May lock rows.
  tree_alter,       // Keeps other changes of the tree as a whole out.
  tree_no_writers,  // Keeps writers out, and may have several holders.
  tree_all_rows,    // Keeps other writers out.
  tree_exclusive,   // Keeps everybody out.
  advisory,         // Only as what is awaited.
};

struct LockTarget {
  TreeId tree{};
  LockKind kind = LockKind::row;
};

// A lock on a number, which means whatever the application likes (Transaction::lock_advisory()).
struct AdvisoryLock {
  auto operator<=>(const AdvisoryLock&) const = default;

  uint64_t space = 0;  // Equal numbers in different spaces are different locks.
  uint64_t number = 0;
  bool is_shared = false;
};

struct LockReport {
  std::vector<LockTarget> held;  // Locks on trees. Those on rows may be millions, and are left out.
  // A wait shows once it has lasted a few milliseconds.
  std::optional<LockTarget> awaited;
  std::chrono::nanoseconds waited{0};
  std::vector<AdvisoryLock> advisory;
  AdvisoryLock awaited_advisory;  // If that is the kind of `awaited`.
};

// A wait that a timeout, a cancellation or no_wait has ended (Database::take_abandoned_waits()).
struct AbandonedWait {
  TransactionTag waiter{};
  LockTarget target;
  std::chrono::nanoseconds waited{0};
  std::vector<TransactionTag> blockers;
};

}  // namespace spillway
