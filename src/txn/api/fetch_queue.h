// FetchQueue fetches the leaves of one worker's short transactions before those begin, in a transaction of its own.
// Whoever waits for them needs no deep stack meanwhile, and does not touch its own Transaction until the pages are
// there. With thousands of clients both would come from memory twice (journal/records.md).
//   FQ1. As Transaction::fetch(), it is only a hint. It locks nothing, and makes nobody depend on anything.
//   FQ2. It finds the keys of many requests in step, at the moments at which a TurnBatch runs. Each request then waits
//        only for its own pages.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>

#include "btree/access/prefetcher.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/wakeup.h"
#include "pool/misses/arrivals.h"
#include "spillway/transaction.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

class FetchQueue;

class FetchRequest : public io::ListLinks<FetchRequest> {
 public:
  explicit FetchRequest(FetchQueue& queue) : queue_(queue) {}
  FetchRequest(const FetchRequest&) = delete;
  FetchRequest& operator=(const FetchRequest&) = delete;
  ~FetchRequest() { withdraw(); }

  // Once, while the caller has no transaction open. It copies the keys. False if they are too many or too long, or
  // lead on to other keys.
  [[nodiscard]] bool submit(std::span<const TreeKey> keys);
  bool is_submitted() const { return !rows_.empty(); }
  // Until the pages have come or are late.
  void wait();
  // After the wait: whether many are queued for the lock on one of its rows.
  bool has_contended_row() const;
  // Tells the transaction where its rows are. If the way to one was not in the cache, it fetches that first.
  void pass_on_to(Transaction& transaction);

 private:
  friend class FetchQueue;

  static constexpr size_t max_keys = 8;

  struct Row {
    TreeId tree;
    RowName name{};
  };

  void withdraw();

  FetchQueue& queue_;
  bool is_queued_ = false;
  pool::Arrivals arrivals_;
  btree::Prefetcher::Request descents_;
  absl::InlinedVector<Row, 4> rows_;
  absl::InlinedVector<btree::KeyFetch, 4> fetches_;  // One for each row.
  std::array<char, 192> stored_keys_;
};

class alignas(cache_line_bytes) FetchQueue {
 public:
  // The queue's own task. It returns once that is cancelled. The queue takes requests only meanwhile.
  void run(Database& database);
  // For how many waiting requests the cache has room, over all workers. Most get only slices.
  static size_t room_in_cache_of(Database& database);

 private:
  friend class FetchRequest;

  void add(FetchRequest& request);
  void serve();

  Transaction* transaction_ = nullptr;
  io::IntrusiveList<FetchRequest> requests_;
  size_t count_ = 0;
  io::Wakeup has_requests_;
  io::TurnBatch<FetchQueue> turn_;
};

}  // namespace spillway::txn
