#include "btree/structure/separator.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "btree/access/node.h"

namespace spillway::btree {
namespace {

using page::Page;

constexpr size_t capacity = Page::capacity_bytes;

size_t footprint(const Mutation& mutation) {
  return mutation.value ? Page::footprint(mutation.key.size(), mutation.value->size()) : 0;
}

size_t entry_bytes(const Page& node, size_t first, size_t end) {
  size_t bytes = 0;
  for (size_t i = first; i < end; ++i) bytes += Page::footprint(node.entry(i));
  return bytes;
}

// The shortest key that is greater than `left` and not greater than `right`.
Bytes shortest_between(Bytes left, Bytes right) {
  return right.substr(0, std::ranges::mismatch(left, right).in2 - right.begin() + 1);
}

// Entries are at most a quarter of a page, so this always satisfies S1 for a node that is nearly full.
size_t middle_index(const Page& node) {
  const size_t total = entry_bytes(node, 0, node.size());
  size_t index = 0;
  for (size_t left = 0; left < total / 2; ++index) left += Page::footprint(node.entry(index));
  CHECK(index > 0 && index < node.size());
  return index;
}

bool both_halves_fit(const Page& leaf, Bytes separator) {
  const size_t index = leaf.search(separator).index;
  return leaf.fences().lower.size() + separator.size() + entry_bytes(leaf, 0, index) <= capacity &&
         leaf.fences().upper.size() + separator.size() + entry_bytes(leaf, index, leaf.size()) <= capacity;
}

// A key that the leaf has or is about to get, and the most room that it takes.
struct Item {
  Bytes key;
  size_t bytes;
  bool is_pending;
};

// The first two pages' worth of what the leaf would hold.
std::vector<Item> merge_items(const Page& leaf, std::span<const Mutation> pending) {
  std::vector<Item> items;
  items.reserve(2 * leaf.size() + 2);
  size_t index = 0;
  for (size_t total = 0; total < 2 * capacity && (index < leaf.size() || !pending.empty());) {
    const bool takes_present =
        index < leaf.size() && (pending.empty() || leaf.key(index) <= pending.front().key);
    Item item{takes_present ? leaf.key(index) : pending.front().key, 0, false};
    if (takes_present) item.bytes = Page::footprint(leaf.entry(index++));
    if (!pending.empty() && pending.front().key == item.key) {
      item = {item.key, std::max(item.bytes, footprint(pending.front())), true};
      pending = pending.subspan(1);
    }
    if (item.bytes > 0) items.push_back(item);
    total += item.bytes;
  }
  return items;
}

// The separator that leaves as many of the items on the left as fit in `left_bytes`, and at least one.
Bytes separator_after(std::span<const Item> items, size_t left_bytes) {
  CHECK(items.size() >= 2);
  size_t count = 1;
  for (size_t bytes = items[0].bytes; count + 1 < items.size(); ++count) {
    bytes += items[count].bytes;
    if (bytes + items[count + 1].key.size() > left_bytes) break;
  }
  return shortest_between(items[count - 1].key, items[count].key);
}

// Whether later keys may land among these. Few can among consecutive numbers.
bool are_scattered(std::span<const Item> items) {
  constexpr size_t counting_bytes = 2;
  size_t leaps = 0;
  for (size_t i = 1; i < items.size(); ++i) {
    leaps += shortest_between(items[i - 1].key, items[i].key).size() + counting_bytes <= items[i].key.size();
  }
  return leaps > items.size() / 8;
}

// S4. Each leaf can grow by an arbitrary share of its content, from none to all of it. That is how
// full the leaves of a tree are that has long taken inserts at random.
size_t bytes_to_load(std::span<const Item> items, size_t room) {
  if (!are_scattered(items)) return room;
  const double growth = static_cast<double>(crc32c(items.front().key)) / UINT32_MAX;
  return static_cast<size_t>(static_cast<double>(room) / (1 + growth));
}

Bytes preferred_separator(const Page& leaf, std::span<const Mutation> pending) {
  std::vector<Item> items = merge_items(leaf, pending);
  size_t total_bytes = 0;
  for (const Item& item : items) total_bytes += item.bytes;

  const Page::Position gap = leaf.search(pending.front().key);
  const bool in_one_gap = gap.index == leaf.size() || pending.back().key < leaf.key(gap.index);
  const bool is_load = total_bytes > used_bytes(leaf) + capacity / 2;
  const bool is_stream = in_one_gap && (is_load || (gap.index > 0 && leaf.is_recent(gap.index - 1)));
  if (!is_stream) return separator_after(items, std::min(total_bytes / 2, capacity * 7 / 8));

  // What lies beyond the stream gets a leaf of its own, unless it is little enough to carry along.
  if (entry_bytes(leaf, gap.index, leaf.size()) > capacity / 16) return leaf.key(gap.index);
  while (items.size() > 2 && !items.back().is_pending) items.pop_back();
  const size_t room = capacity - leaf.fences().lower.size();
  return separator_after(items, is_load ? bytes_to_load(items, room) : room);
}

}  // namespace

bool has_room_for(const Page& leaf, std::span<const Mutation> pending, size_t spare_bytes) {
  // Edits apply one by one, so what one of them frees is not counted toward another.
  size_t growth = spare_bytes;
  for (const Mutation& mutation : pending) {
    if (!leaf.fences().is_below_upper(mutation.key)) break;
    const auto [index, found] = leaf.search(mutation.key);
    growth +=
        footprint(mutation) - std::min(footprint(mutation), found ? Page::footprint(leaf.entry(index)) : 0);
    if (growth > leaf.free_bytes()) return false;
  }
  return true;
}

std::optional<std::string> choose_leaf_separator(const Page& leaf, std::span<const Mutation> pending,
                                                 size_t spare_bytes) {
  if (has_room_for(leaf, pending, spare_bytes)) return std::nullopt;
  const auto is_inside = [&leaf](const Mutation& mutation) {
    return leaf.fences().is_below_upper(mutation.key);
  };
  const Bytes preferred =
      preferred_separator(leaf, {pending.begin(), std::ranges::partition_point(pending, is_inside)});
  return std::string(both_halves_fit(leaf, preferred) ? preferred : leaf.key(middle_index(leaf)));
}

bool has_room_for_child(const Page& inner, Bytes child_key) {
  return Page::footprint(child_key.size(), sizeof(PageId)) <= inner.free_bytes();
}

std::optional<std::string> choose_inner_separator(const Page& inner, Bytes child_key) {
  if (has_room_for_child(inner, child_key)) return std::nullopt;
  const size_t last = inner.size() - 1;
  return std::string(inner.key(child_index(inner, child_key) == last ? last : middle_index(inner)));
}

}  // namespace spillway::btree
