// Navigator finds the node in charge of a key. It holds one latch at a time, and begins again at
// the root when a split or a merge has got in between (N2). Any task may call it.
#pragma once

#include <string>

#include "base/metrics.h"
#include "btree/access/history.h"
#include "btree/access/mutation.h"
#include "pool/buffer_pool.h"

namespace spillway::btree {

// The leaves that a scan will want after the one that it is looking for.
struct ReadAhead {
  page::KeySpan keys;
  size_t skipped = 0;  // So many were asked for earlier.
  size_t wanted = 0;
  size_t started = 0;  // Set by find(). Fewer than wanted at the edge of a parent.
};

struct Destination {
  RootId root{};
  Bytes key;
  bool just_before_key = false;
  uint8_t level = 0;
  pool::Need need = pool::Need::whole();
  PageId hint = no_hint;
  ReadAhead* read_ahead = nullptr;
};

// How far the way to a key can be seen without waiting.
struct Glimpse {
  PageId page;
  bool is_leaf;  // Otherwise it is most likely not resident, and may be an inner node.
  PageId parent = no_hint;
};

class Navigator {
 public:
  explicit Navigator(pool::BufferPool& pool) : pool_(pool) {}

  pool::ReadAheadBudget& read_ahead_budget() { return pool_.read_ahead_budget(); }

  // Fails as not_found if the tree is not that tall, and as corrupt if a page does not fit its parent.
  Result<pool::SharedPage> find(const Destination& destination, io::Deadline deadline);
  Result<PageId> find_id(const Destination& destination, io::Deadline deadline);
  // Empty unless the hint is right, and its page resident.
  pool::SharedPage follow_hint(const Destination& destination);

  // Never suspends, and stops at the leaf's parent. In descending order it heads for the keys just before
  // `key`. It sets `upper`, if there is one, to the upper fence of the page.
  Glimpse peek(RootId root, Bytes key, Order order, std::string* upper = nullptr);

  Result<pool::SharedPage> latch(PageId id, const pool::Need& need, io::Deadline deadline);
  // For a pointer that may be stale. Empty if the page is not_found, as a free one may be on a standby.
  Result<pool::SharedPage> latch_if_written(PageId id, const pool::Need& need, io::Deadline deadline);

  // How often find() has failed because a page does not fit its parent.
  uint64_t misfits() const { return misfits_.value(); }

 private:
  // A pointer to a child that was not in charge of the key, and the versions in which both pages were seen.
  struct WrongTurn {
    PageId parent{};
    Lsn parent_version{};
    PageId child{};
    Lsn child_version{};

    bool operator==(const WrongTurn&) const = default;
  };

  Result<pool::SharedPage> descend(const Destination& destination, WrongTurn& wrong_turn,
                                   io::Deadline deadline);
  PageId leave_for_child(pool::SharedPage inner, const Destination& destination);

  pool::BufferPool& pool_;
  Counter misfits_;
};

// What a loop does when it has lost a race: lets the winner go on, and minds the deadline.
Status before_retry(io::Deadline deadline);

}  // namespace spillway::btree
