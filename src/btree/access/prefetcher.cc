#include "btree/access/prefetcher.h"

#include <algorithm>

#include "btree/access/node.h"

namespace spillway::btree {

// Any more would push each other out of a small pool before they are used.
Prefetcher::Prefetcher(pool::BufferPool& pool)
    : pool_(pool), window_(std::clamp<size_t>(pool.reservable_frames() / 4, 1, 64)) {}

// In descending order it heads for the keys just before `key`.
Prefetcher::Step Prefetcher::last_step(RootId root, Bytes key, Order order, std::string* upper) {
  const bool ascending = order == Order::ascending;
  Step step{page_of(root), false};
  if (upper != nullptr) upper->clear();
  while (!step.is_leaf) {
    const pool::SharedPage node = pool_.try_shared(step.page);
    if (!node) break;
    const page::KeySpan fences = node->fences();
    const bool is_on_the_way = is_node(*node, root, node->level()) &&
                               (ascending ? fences.contains(key) : fences.contains_keys_before(key));
    if (!is_on_the_way || node->level() == 0 || node->size() == 0) break;
    const size_t index = ascending ? child_index(*node, key) : child_index_before(*node, key);
    if (upper != nullptr) *upper = index + 1 < node->size() ? node->key(index + 1) : fences.upper;
    step = {child_at(*node, index), node->level() == 1};
  }
  return step;
}

bool Prefetcher::fetch(Step step, const pool::Need& need_of_leaf) {
  return pool_.prefetch(step.page, step.is_leaf ? need_of_leaf : pool::Need::whole());
}

bool Prefetcher::fetch_key(RootId root, Bytes key) {
  return fetch(last_step(root, key, Order::ascending), pool::Need::key(key));
}

bool Prefetcher::fetch_start(RootId root, page::KeySpan keys, Order order) {
  if (keys.is_empty()) return false;
  if (order == Order::ascending) return fetch(last_step(root, keys.lower, order), pool::Need::span(keys));
  return fetch(last_step(root, keys.upper, order), pool::Need::span_from_end(keys));
}

void Prefetcher::fetch_all(RootId root, page::KeySpan keys, bool once) {
  std::string lower(keys.lower);
  std::string upper;
  for (size_t leaves = 0; leaves < window_ && keys.is_below_upper(lower); ++leaves) {
    const Step step = last_step(root, lower, Order::ascending, &upper);
    fetch(step, once ? pool::Need::scan() : pool::Need::span({lower, keys.upper}));
    if (upper.empty()) return;
    lower.swap(upper);
  }
}

size_t Prefetcher::fetch_batch(std::span<const Mutation> batch) {
  auto next = batch.begin();
  std::string upper;
  for (size_t leaves = 0; leaves < window_ && next != batch.end(); ++leaves) {
    const auto first = next;
    const Step step = last_step(first->root, first->key, Order::ascending, &upper);
    next = std::find_if(first + 1, batch.end(), [&](const Mutation& mutation) {
      return mutation.root != first->root || !page::KeySpan{{}, upper}.is_below_upper(mutation.key);
    });
    fetch(step, need_of({first, next}));
  }
  return next - batch.begin();
}

}  // namespace spillway::btree
