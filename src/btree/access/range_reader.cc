#include "btree/access/range_reader.h"

#include <algorithm>

#include "base/units.h"
#include "btree/access/navigator.h"
#include "btree/access/node.h"

namespace spillway::btree {
namespace {

// A range that ends within so many leaves is a lookup. A longer one is a scan, which reads ahead
// and does not displace hot pages.
constexpr size_t leaves_of_a_lookup = 2;
constexpr size_t max_leaves_ahead = 128;

// One copy of the page then costs less than one for each entry.
constexpr size_t entries_worth_a_whole_copy = 65;

// After a mass erasure one leaf stands for any number of old rows. They are rewound a part at a time.
constexpr size_t max_rewound_bytes = 4 * MiB;

size_t memory_bytes(const std::pair<const std::string, std::optional<std::string>>& row) {
  constexpr size_t map_node_bytes = 32;
  return map_node_bytes + sizeof row + row.first.size() + (row.second ? row.second->size() : 0);
}

}  // namespace

std::unique_ptr<page::Page> find_earlier_leaf(Navigator& navigator, History& history, const LeafQuery& query,
                                              io::Deadline deadline) {
  std::unique_ptr<page::Page> leaf = history.earlier_leaf(query);
  if (!leaf) return nullptr;
  const auto root = navigator.latch_if_written(page_of(query.root), pool::Need::whole(), deadline);
  return root.ok() && *root && (*root)->generation() == leaf->generation() ? std::move(leaf) : nullptr;
}

void RangeReader::start(RootId root, page::KeySpan keys, Order order, Lsn position) {
  root_ = root;
  order_ = order;
  if (std::exchange(position_, position) != position) gaps_.clear();
  lower_ = keys.lower;
  upper_ = keys.upper;
  finished_ = keys.is_empty();
  is_part_of_scan_ = false;
  leaf_ = no_hint;
  leaf_version_ = no_lsn;
  leaves_read_ = 0;
  leaves_ahead_ = 0;
  edits_passed_ = 0;
}

Result<std::span<const page::Entry>> RangeReader::next(size_t wanted, io::Deadline deadline) {
  entries_.clear();
  if (finished_) return std::span<const page::Entry>();
  wanted = std::max<size_t>(wanted, 1);
  RETURN_IF_ERROR(copy_next_leaf(wanted, deadline));

  const bool ascending = order_ == Order::ascending;
  if (leaf_version_ > position_) {
    const std::unique_ptr<page::Page> earlier = find_earlier_leaf(
        navigator_, history_, {root_, ascending ? lower_ : upper_, !ascending, position_, leaf_version_},
        deadline);
    if (earlier) copy_entries(*earlier, wanted);
    RETURN_IF_ERROR(rewind(ascending ? page::KeySpan{lower_, stop_key_} : page::KeySpan{stop_key_, upper_},
                           earlier ? earlier->lsn() : leaf_version_));
  }
  if (!ascending) std::ranges::reverse(entries_);
  finished_ = stop_key_ == (ascending ? upper_ : lower_);
  (ascending ? lower_ : upper_).swap(stop_key_);
  return std::span<const page::Entry>(entries_);
}

void RangeReader::skip_to(Bytes stop_key) {
  const bool ascending = order_ == Order::ascending;
  finished_ = stop_key == (ascending ? upper_ : lower_);
  (ascending ? lower_ : upper_) = stop_key;
  leaves_ahead_ = 0;
}

Status RangeReader::copy_next_leaf(size_t wanted, io::Deadline deadline) {
  const bool ascending = order_ == Order::ascending;
  Destination destination{.root = root_, .key = ascending ? lower_ : upper_, .just_before_key = !ascending};
  ReadAhead ahead{.keys = remaining(), .skipped = leaves_ahead_ - std::min<size_t>(leaves_ahead_, 1)};
  if (is_part_of_scan_) {
    destination.need = pool::Need::scan();
  } else if (leaves_read_ >= leaves_of_a_lookup) {
    destination.need = pool::Need::scan();
    // Topping up only when half is used keeps the fetches in batches.
    if (const size_t window = leaves_to_read_ahead(); ahead.skipped <= window / 2) {
      ahead.wanted = window - ahead.skipped;
      destination.read_ahead = &ahead;
    }
  } else {
    destination.need = ascending ? pool::Need::span(remaining()) : pool::Need::span_from_end(remaining());
  }

  ASSIGN_OR_RETURN(const pool::SharedPage leaf, navigator_.find(destination, deadline));
  if (leaf->id() != leaf_) {
    ++leaves_read_;
    leaves_ahead_ = ahead.skipped;
  }
  leaves_ahead_ += ahead.started;
  leaf_ = leaf->id();
  leaf_version_ = leaf->lsn();
  copy_entries(*leaf, wanted);
  return {};
}

size_t RangeReader::leaves_to_read_ahead() {
  const size_t wanted = std::min(2 * leaves_read_, max_leaves_ahead);
  if (wanted <= pool::ReadAheadBudget::least_pages) return wanted;
  return std::min(wanted, navigator_.read_ahead_budget().pages_for(read_ahead_ticket_));
}

void RangeReader::copy_entries(const page::Page& leaf, size_t wanted) {
  const page::KeySpan fences = leaf.fences();
  const page::KeySpan keys = fences.intersection(remaining());
  size_t first = keys.lower == fences.lower ? 0 : leaf.search(keys.lower).index;
  size_t end = keys.upper == fences.upper ? leaf.size() : leaf.search(keys.upper).index;
  const bool has_more = end - first > wanted;
  if (order_ == Order::ascending) {
    if (has_more) end = first + wanted;
    stop_key_ = has_more ? leaf.key(end) : keys.upper;
  } else {
    if (has_more) first = end - wanted;
    stop_key_ = has_more ? leaf.key(first) : keys.lower;
  }

  entries_.resize(end - first);
  if (end - first >= entries_worth_a_whole_copy) {
    if (copied_.size() < leaf.extent()) copied_.resize(leaf.extent());
    copy_bytes(copied_.data(), {leaf.data(), leaf.extent()});
    page::Entry* entry = entries_.data();
    const char* const copy = copied_.data();
    for (size_t i = first; i < end; ++i) {
      const auto [key, value] = leaf.entry(i);
      const char* const cell = copy + (key.data() - leaf.data());
      *entry++ = {{cell, key.size()}, {cell + key.size(), value.size()}};
    }
    return;
  }
  size_t total_bytes = 0;
  for (size_t i = first; i < end; ++i) total_bytes += page::Page::footprint(leaf.entry(i));
  if (copied_.size() < total_bytes) copied_.resize(total_bytes);
  char* cell = copied_.data();
  for (size_t i = first; i < end; ++i) {
    const auto [key, value] = leaf.entry(i);
    entries_[i - first] = {{cell, key.size()}, {cell + key.size(), value.size()}};
    cell = copy_bytes(cell, {key.data(), key.size() + value.size()});
  }
}

std::vector<page::Entry>::iterator RangeReader::place_of(Bytes key) {
  const auto is_less = [](Bytes left, Bytes right) { return page::compare_keys(left, right) < 0; };
  return std::ranges::lower_bound(entries_, key, is_less, &page::Entry::key);
}

// Takes the copied entries, which are still in ascending order, back to the reader's position.
Status RangeReader::rewind(page::KeySpan covered, Lsn version) {
  rewound_.clear();
  rewound_bytes_ = 0;
  std::optional<std::string> nearer_stop;
  bool is_undone = true;
  const auto undo_within_bound = [&](const page::Edit& edit) {
    if (covered.contains(edit.key)) is_undone &= undo_edit(edit);
    while (rewound_bytes_ > max_rewound_bytes) {
      (order_ == Order::ascending ? covered.upper : covered.lower) =
          nearer_stop.emplace(drop_farthest_rewound());
    }
  };
  ASSIGN_OR_RETURN(const size_t edits, for_each_edit_since(history_, position_, version, covered,
                                                           undo_within_bound, order_, &gaps_));
  if (!is_undone) return contradicts_log(root_);
  edits_passed_ += edits;
  if (nearer_stop) {
    std::erase_if(entries_, [&](const page::Entry& entry) { return !covered.contains(entry.key); });
    stop_key_ = *nearer_stop;
  }

  for (const auto& [key, value] : rewound_) {
    auto entry = place_of(key);
    if (entry != entries_.end() && entry->key == key) entry = entries_.erase(entry);
    if (value) entries_.insert(entry, {key, *value});
  }
  return {};
}

// Most edits are inserts, or patches that keep the size. Those need no memory.
bool RangeReader::try_to_undo_in_place(const page::Edit& edit, std::vector<page::Entry>::iterator entry) {
  const page::EditShape shape = page::shape_of(edit.kind);
  if (!shape.key_remains || edit.offset + edit.after.size() > entry->value.size()) return false;
  if (!shape.key_existed) {
    entries_.erase(entry);
    return true;
  }
  if (edit.before.size() != edit.after.size()) return false;
  copy_bytes(copied_.data() + (entry->value.data() - copied_.data()) + edit.offset, edit.before);
  return true;
}

bool RangeReader::undo_edit(const page::Edit& edit) {
  const auto entry = place_of(edit.key);
  const bool is_in_leaf = entry != entries_.end() && entry->key == edit.key;
  auto row = rewound_.find(edit.key);
  if (row != rewound_.end()) {
    rewound_bytes_ -= memory_bytes(*row);
  } else if (is_in_leaf && try_to_undo_in_place(edit, entry)) {
    return true;
  } else {
    row = rewound_.emplace(edit.key, std::nullopt).first;
    if (is_in_leaf) row->second = entry->value;
  }

  std::optional<std::string>& value = row->second;
  bool exists = value.has_value();
  const bool is_undone = undo(edit, exists, exists ? *value : value.emplace());
  if (!exists) value.reset();
  if (exists || is_in_leaf) {
    rewound_bytes_ += memory_bytes(*row);
  } else {
    rewound_.erase(row);  // It has come and gone since the position.
  }
  return is_undone;
}

// Returns a stop key that leaves the dropped row out, and all the others in.
std::string RangeReader::drop_farthest_rewound() {
  const bool ascending = order_ == Order::ascending;
  const auto farthest = ascending ? std::prev(rewound_.end()) : rewound_.begin();
  std::string stop_key = (ascending ? farthest : std::next(farthest))->first;
  rewound_bytes_ -= memory_bytes(*farthest);
  rewound_.erase(farthest);
  return stop_key;
}

}  // namespace spillway::btree
