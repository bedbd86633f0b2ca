#include "btree/access/prefetcher.h"

#include <algorithm>
#include <vector>

#include "base/page_reads.h"
#include "pool/misses/uncached_rows.h"

namespace spillway::btree {

// Any more would push each other out of a small pool before they are used.
Prefetcher::Prefetcher(pool::BufferPool& pool, Navigator& navigator)
    : pool_(pool), navigator_(navigator), window_(std::clamp<size_t>(pool.reservable_frames() / 4, 1, 64)) {}

Prefetcher::Outcome Prefetcher::fetch(Glimpse found, const pool::Need& need_of_leaf) {
  if (!found.is_leaf) return {no_hint, pool_.prefetch(found.page, pool::Need::whole())};
  return {found.page, pool_.prefetch(found.page, need_of_leaf)};
}

Prefetcher::Outcome Prefetcher::fetch_key(RootId root, Bytes key) {
  KeyFetch wanted{root, key};
  Request request{.keys = {&wanted, 1}};
  serve(std::array{&request});
  PageReads::current().local_hits += request.inner_nodes_read;
  return {wanted.leaf, wanted.is_missing};
}

void Prefetcher::fetch_keys(std::span<KeyFetch> keys) { join_batch({.keys = keys}); }

void Prefetcher::await_keys(std::span<KeyFetch> keys, io::Deadline deadline, pool::UncachedRows* rows) {
  pool::Arrivals arrivals(rows);
  join_batch({.keys = keys, .arrivals = &arrivals});
  arrivals.wait(deadline).ignore();  // H2.
}

void Prefetcher::await_keys(std::span<KeyFetch> keys, io::Deadline deadline,
                            absl::FunctionRef<pool::UncachedRows&(size_t)> make_room) {
  const Lsn as_of = pool_.sighting_time();
  pool::Arrivals arrivals;
  join_batch({.keys = keys, .arrivals = &arrivals});
  absl::InlinedVector<pool::PageFetch, 4> contended;
  for (auto wanted = keys.begin(); wanted != keys.end(); ++wanted) {
    // Keys that share a leaf with an earlier one are often that very key, or many. await_rest() sees to them.
    if (!wanted->is_contended || wanted->leaf == no_hint ||
        std::ranges::find(keys.begin(), wanted, wanted->leaf, &KeyFetch::leaf) != wanted) {
      continue;
    }
    contended.push_back({.id = wanted->leaf,
                         .need = pool::Need::key(wanted->key),
                         .sighting = {wanted->root, as_of},
                         .is_contended = true});
  }
  pool::Arrivals past_cache(contended.empty() ? nullptr : &make_room(contended.size()));
  for (pool::PageFetch& fetch : contended) fetch.arrivals = &past_cache;
  pool_.prefetch({contended.data(), contended.size()});
  arrivals.wait(deadline).ignore();  // H2.
  past_cache.wait(deadline).ignore();
}

void Prefetcher::await_rest(std::span<const KeyFetch> keys, io::Deadline deadline, pool::UncachedRows* rows) {
  constexpr int most_rounds = 2;
  std::vector<pool::PageFetch> fetches;
  fetches.reserve(keys.size());
  for (const KeyFetch& wanted : keys) {
    if (!wanted.is_missing || wanted.leaf == no_hint) continue;
    const pool::UncachedRow* const row = rows != nullptr ? rows->find(wanted.leaf, wanted.key) : nullptr;
    if (row == nullptr || !row->has_come()) fetches.push_back({wanted.leaf, pool::Need::key(wanted.key)});
  }
  for (int round = 0; round < most_rounds && !fetches.empty(); ++round) {
    pool::Arrivals arrivals;
    for (pool::PageFetch& fetch : fetches) fetch.arrivals = &arrivals;
    pool_.prefetch(fetches);
    std::erase_if(fetches, [](const pool::PageFetch& fetch) { return !fetch.is_missing; });
    arrivals.wait(deadline).ignore();  // H2.
  }
}

void Prefetcher::join_batch(Request request) {
  if (request.keys.empty()) return;
  batch_.join(request, [this](std::span<Request* const> requests) { serve(requests); });
  PageReads::current().local_hits += request.inner_nodes_read;
}

void Prefetcher::serve(std::span<Request* const> requests) {
  Wishes wishes;
  for (Request* const request : requests) {
    std::span<KeyFetch> keys = request->keys;
    while (const size_t served = fetch_neighbours(keys, request->arrivals)) keys = keys.subspan(served);
    for (KeyFetch& wanted : keys) {
      if (wishes.size() == max_descents_in_step) fetch_in_step(wishes);
      wishes.push_back({&wanted, request});
    }
  }
  fetch_in_step(wishes);
}

// A load brings its keys in order, and one descent then does for all that share the first one's leaf. Returns
// how many those are, or zero if they are few.
size_t Prefetcher::fetch_neighbours(std::span<KeyFetch> keys, pool::Arrivals* arrivals) {
  constexpr size_t least_neighbours = 12;
  if (keys.size() < least_neighbours) [[likely]] {
    return 0;
  }
  const KeyFetch& first = keys.front();
  std::string upper;
  const Glimpse found = navigator_.peek(first.root, first.key, Order::ascending, &upper);
  const std::span neighbours(keys.begin(), std::ranges::find_if_not(keys, [&](const KeyFetch& wanted) {
                               return wanted.root == first.root &&
                                      page::KeySpan{first.key, upper}.contains(wanted.key);
                             }));
  if (!found.is_leaf || neighbours.size() < least_neighbours) return 0;
  pool::PageFetch fetch{found.page, pool::Need::whole(), {}, arrivals};
  pool_.prefetch({&fetch, 1});
  for (KeyFetch& wanted : neighbours) wanted = {wanted.root, wanted.key, found.page, fetch.is_missing};
  return neighbours.size();
}

void Prefetcher::fetch_in_step(Wishes& wishes) {
  absl::InlinedVector<Descent, max_descents_in_step> descents;
  for (const Wish& wish : wishes) descents.push_back({wish.wanted->root, wish.wanted->key});
  const Lsn as_of = pool_.sighting_time();
  descend_in_step(pool_, navigator_, descents);

  absl::InlinedVector<pool::PageFetch, max_descents_in_step> fetches;
  // Any more rows that came past the cache would cost more than their page.
  constexpr size_t most_slices_of_a_leaf = 5;
  PageId whole_leaf = no_hint;
  for (size_t i = 0; i < wishes.size(); ++i) {
    const auto& [root, key, found, inner_nodes_read] = descents[i];
    const Request* const request = wishes[i].request;
    if (const size_t further = i + most_slices_of_a_leaf;
        further < wishes.size() && wishes[further].request == request &&
        descents[further].found.page == found.page && request->arrivals != nullptr &&
        request->arrivals->uncached_rows() != nullptr) {
      whole_leaf = found.page;
    }
    fetches.push_back({found.page,
                       found.is_leaf && found.page != whole_leaf ? pool::Need::key(key) : pool::Need::whole(),
                       found.is_leaf ? pool::Sighting{root, as_of} : pool::Sighting{}, request->arrivals});
    wishes[i].wanted->leaf = found.is_leaf ? found.page : no_hint;
    wishes[i].request->inner_nodes_read += inner_nodes_read;
  }
  pool_.prefetch(fetches);
  for (size_t i = 0; i < wishes.size(); ++i) {
    wishes[i].wanted->is_missing = fetches[i].is_missing;
    wishes[i].wanted->is_contended = fetches[i].is_contended;
  }
  wishes.clear();
}

bool Prefetcher::glimpse_value(PageId leaf, Bytes key, std::string& value, io::Deadline deadline) {
  if (leaf == no_hint) return false;
  pool::Need need = pool::Need::key(key);
  need.once = true;  // This is no sign that it is hot.
  // await_keys() leaves out what comes from storage (AR1).
  const Result<pool::SharedPage> latched = navigator_.latch(leaf, need, deadline);
  if (!latched.ok()) return false;
  const pool::SharedPage& page = *latched;
  if (!page->is_leaf() || !page->fences().contains(key)) return false;
  const std::optional<Bytes> found = page->find(key);
  value = found.value_or("");
  return found.has_value();
}

void Prefetcher::glimpse_entries(RootId root, page::KeySpan keys, Order order, io::Deadline deadline,
                                 absl::FunctionRef<bool(Bytes key, Bytes value)> take) {
  constexpr int most_leaves = 2;
  const bool ascends = order == Order::ascending;
  std::string border;
  for (int leaves = 0; leaves < most_leaves && !keys.is_empty(); ++leaves) {
    pool::Need need = ascends ? pool::Need::span(keys) : pool::Need::span_from_end(keys);
    need.once = true;  // This is no sign that it is hot.
    const Result<pool::SharedPage> latched = navigator_.find(
        {.root = root, .key = ascends ? keys.lower : keys.upper, .just_before_key = !ascends, .need = need},
        deadline);
    if (!latched.ok()) return;
    const pool::SharedPage& leaf = *latched;
    const size_t first = leaf->search(keys.lower).index;
    const size_t end = keys.upper.empty() ? leaf->size() : leaf->search(keys.upper).index;
    for (size_t count = 0; first + count < end; ++count) {
      const size_t index = ascends ? first + count : end - 1 - count;
      if (!take(leaf->key(index), leaf->value(index))) return;
    }
    border = ascends ? leaf->fences().upper : leaf->fences().lower;
    if (border.empty()) return;
    (ascends ? keys.lower : keys.upper) = border;
  }
}

Prefetcher::Outcome Prefetcher::fetch_start(RootId root, page::KeySpan keys, Order order) {
  if (keys.is_empty()) return {};
  if (order == Order::descending)
    return fetch(navigator_.peek(root, keys.upper, order), pool::Need::span_from_end(keys));
  std::string border;
  const Glimpse first = navigator_.peek(root, keys.lower, order, &border);
  const Outcome outcome = fetch(first, pool::Need::span(keys));
  if (!outcome.is_missing || !first.is_leaf)
    return outcome;  // A warm range should not pay for another descent.
  if (border.empty() || keys.upper.empty() || !keys.is_below_upper(border)) return outcome;
  // A few rows that straddle two leaves would wait for one after the other.
  std::string next_border;
  const Glimpse second = navigator_.peek(root, border, order, &next_border);
  if (next_border.empty() || !keys.is_below_upper(next_border))
    fetch(second, pool::Need::span({border, keys.upper}));
  return outcome;
}

void Prefetcher::fetch_all(RootId root, page::KeySpan keys, bool once) {
  fetch_leaves(root, keys, once, window_);
}

void Prefetcher::fetch_leaves(RootId root, page::KeySpan keys, bool once, size_t most_leaves) {
  std::string lower(keys.lower);
  std::string upper;
  for (size_t leaves = 0; leaves < most_leaves && keys.is_below_upper(lower); ++leaves) {
    const Glimpse found = navigator_.peek(root, lower, Order::ascending, &upper);
    fetch(found, once ? pool::Need::scan() : pool::Need::span({lower, keys.upper}));
    if (upper.empty()) return;
    lower.swap(upper);
  }
}

void Prefetcher::fetch_batch(std::span<const Mutation> batch) {
  auto next = batch.begin();
  std::string upper;
  for (size_t leaves = 0; leaves < window_ && next != batch.end(); ++leaves) {
    const auto first = next;
    const Glimpse found = navigator_.peek(first->root, first->key, Order::ascending, &upper);
    next = std::partition_point(first + 1, batch.end(), [&](const Mutation& mutation) {
      return mutation.root == first->root && page::KeySpan{{}, upper}.is_below_upper(mutation.key);
    });
    if (!fetch(found, need_of({first, next})).is_missing && leaves == 0) return;
  }
}

void Prefetcher::fetch_ahead_of(std::span<const Mutation> next) {
  // The first leaf may have had most of its mutations already, so the second counts too.
  constexpr size_t mutations_in_two_leaves = 16;
  if (next.size() < mutations_in_two_leaves) return;
  const RootId root = next.front().root;
  std::string first_upper;
  std::string second_upper;
  navigator_.peek(root, next.front().key, Order::ascending, &first_upper);
  if (first_upper.empty()) return;
  navigator_.peek(root, first_upper, Order::ascending, &second_upper);
  if (page::KeySpan{{}, second_upper}.is_below_upper(next[mutations_in_two_leaves - 1].key)) {
    // A small pool must also hold what the writer's source reads ahead.
    fetch_leaves(root, {.lower = next.front().key}, /*once=*/true,
                 std::min(window_, pool_.reservable_frames() / 16));
  }
}

}  // namespace spillway::btree
