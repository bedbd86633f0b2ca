// Prefetcher starts to fetch the leaves that will be wanted soon, so that their misses overlap. It
// finds them through their parents, and asks for as little of each as will do. Any task may call it.
//   H1. It never suspends. If an inner node on the way is not resident, it fetches that instead.
//   H2. It may be wrong about a leaf, since it holds no latch for long. That costs only time.
#pragma once

#include <span>
#include <string>

#include "btree/access/history.h"
#include "btree/access/mutation.h"
#include "pool/buffer_pool.h"

namespace spillway::btree {

// What it takes to apply mutations that all go to one leaf.
inline pool::Need need_of(std::span<const Mutation> run) {
  return pool::Need::from_to(run.front().key, run.back().key);
}

class Prefetcher {
 public:
  explicit Prefetcher(pool::BufferPool& pool);

  // How many leaves one task should ask for before it uses them.
  size_t window() const { return window_; }

  // These two return whether reading would have to wait.
  bool fetch_key(RootId root, Bytes key);
  bool fetch_start(RootId root, page::KeySpan keys, Order order);

  // A window of leaves at most. With `once` they come whole, as for a scan.
  void fetch_all(RootId root, page::KeySpan keys, bool once);
  // A window of the leaves of a batch. Returns how many of its mutations go to those.
  size_t fetch_batch(std::span<const Mutation> batch);

 private:
  struct Step {
    PageId page;
    bool is_leaf;  // Otherwise it is not resident, and may be an inner node.
  };

  // Sets `upper`, if there is one, to the upper fence of the page.
  Step last_step(RootId root, Bytes key, Order order, std::string* upper = nullptr);
  bool fetch(Step step, const pool::Need& need_of_leaf);

  pool::BufferPool& pool_;
  const size_t window_;
};

}  // namespace spillway::btree
