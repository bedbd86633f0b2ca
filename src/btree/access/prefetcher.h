// Prefetcher starts to fetch the leaves that will be wanted soon, so that their misses overlap. It
// finds them through their parents, and asks for as little of each as will do. Any task may call it.
//   H1. Only fetch_keys(), await_keys(), await_rest() and the glimpses suspend. If an inner node on the
//       way is not resident, it fetches that instead.
//   H2. It may be wrong about a leaf, since it holds no latch for long. That costs only time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>

#include "btree/access/descents.h"
#include "btree/access/navigator.h"
#include "io/tasks/turn_batch.h"

namespace spillway::btree {

// What it takes to apply mutations that all go to one leaf, in which their keys were read before.
inline pool::Need need_of(std::span<const Mutation> run) {
  return pool::Need::from_to(run.front().key, run.back().key).again();
}

struct KeyFetch {
  RootId root{};
  Bytes key;
  PageId leaf = no_hint;      // Set if the way to it could be seen.
  bool is_missing = false;    // Set if reading would have to wait.
  bool is_contended = false;  // See pool::PageFetch.
};

class Prefetcher {
 public:
  Prefetcher(pool::BufferPool& pool, Navigator& navigator);

  // How many leaves one task should ask for before it uses them.
  size_t window() const { return window_; }

  struct Outcome {
    PageId leaf = no_hint;    // If the way to it could be seen.
    bool is_missing = false;  // Reading would have to wait.
  };
  Outcome fetch_key(RootId root, Bytes key);
  // The same for many keys, together with those of the worker's other tasks (io/tasks/turn_batch.h).
  void fetch_keys(std::span<KeyFetch> keys);
  // The same, and then it sleeps once, until their pages have come or are late. With `rows`, keys may come
  // past the cache.
  void await_keys(std::span<KeyFetch> keys, io::Deadline deadline, pool::UncachedRows* rows = nullptr);
  // The same without `rows`, but a key whose leaf somebody else is fetching comes past the cache. That other slice
  // would lack it, so it would take a second round trip. The function is called only then, with a number of rows.
  void await_keys(std::span<KeyFetch> keys, io::Deadline deadline,
                  absl::FunctionRef<pool::UncachedRows&(size_t)> make_room);
  // A slice brings only the first key that anybody wanted of its leaf. After await_keys(), this asks for the
  // others together. Each would otherwise wait alone.
  void await_rest(std::span<const KeyFetch> keys, io::Deadline deadline, pool::UncachedRows* rows);
  // The latest value of the key, if that leaf comes in time and has it.
  bool glimpse_value(PageId leaf, Bytes key, std::string& value, io::Deadline deadline);
  // The latest entries of the first two leaves of a range, until `take` returns false. That must not suspend.
  void glimpse_entries(RootId root, page::KeySpan keys, Order order, io::Deadline deadline,
                       absl::FunctionRef<bool(Bytes key, Bytes value)> take);
  // The first leaf of a scan, and the second too if the first is missing and the scan ascends and ends there.
  Outcome fetch_start(RootId root, page::KeySpan keys, Order order);

  // A window of leaves at most. With `once` they come whole, as for a scan.
  void fetch_all(RootId root, page::KeySpan keys, bool once);
  // A window of the leaves of a batch, unless the first is there.
  void fetch_batch(std::span<const Mutation> batch);
  // For a writer that goes through one tree in ascending order, a group at a time. If its next mutations lie
  // close together, this fetches a window of whole leaves from the first on, also beyond the last.
  void fetch_ahead_of(std::span<const Mutation> next);

  struct Request {
    std::span<KeyFetch> keys;
    pool::Arrivals* arrivals = nullptr;
    uint64_t inner_nodes_read = 0;
  };
  // As fetch_keys(), for a caller that has gathered the requests itself.
  void serve(std::span<Request* const> requests);

 private:
  struct Wish {
    KeyFetch* wanted;
    Request* request;
  };
  using Wishes = absl::InlinedVector<Wish, max_descents_in_step>;

  void join_batch(Request request);
  size_t fetch_neighbours(std::span<KeyFetch> keys, pool::Arrivals* arrivals);
  void fetch_in_step(Wishes& wishes);
  void fetch_leaves(RootId root, page::KeySpan keys, bool once, size_t most_leaves);
  Outcome fetch(Glimpse found, const pool::Need& need_of_leaf);

  pool::BufferPool& pool_;
  Navigator& navigator_;
  const size_t window_;
  io::TurnBatch<Request> batch_;
};

}  // namespace spillway::btree
