#include "txn/context/read_set.h"

#include <algorithm>
#include <tuple>

namespace spillway::txn {
namespace {

constexpr size_t max_memory_bytes = 1 * MiB;
constexpr size_t max_plain_ranges = 256;
constexpr size_t ranges_kept_allocated = 32;

}  // namespace

void ReadSet::add(RootId root, page::KeySpan keys) {
  if (!ranges_.empty()) {
    const Range& last = ranges_.back();
    if (last.root == root && last.lower == keys.lower && last.upper == keys.upper) return;
  }
  push({root, std::string(keys.lower), std::string(keys.upper)});
}

void ReadSet::add_key(RootId root, Bytes key) { push({root, std::string(key), std::string(key) + '\0'}); }

void ReadSet::add_all(const ReadSet& other) {
  for (const Range& range : other.ranges_) push(range);
}

void ReadSet::push(Range range) {
  memory_bytes_ += range.memory_bytes();
  ranges_.push_back(std::move(range));
  const bool is_short = !share_.is_free() && share_.budget().is_exhausted(MemoryNeed::spillable);
  const size_t limit_bytes = is_short ? MemoryShare::usual_step_bytes : max_memory_bytes;
  // Waiting for the count to grow by half keeps the sorting amortised when nothing can be merged.
  if (memory_bytes_ > limit_bytes && ranges_.size() > normal_count_ * 3 / 2) {
    normalise(false);
    if (memory_bytes_ > limit_bytes / 2) normalise(true);
  }
  share_.resize(memory_bytes_);
}

// Joins ranges that touch and, to coarsen, every second one to its neighbour.
void ReadSet::normalise(bool coarsen) {
  if (ranges_.empty()) return;
  std::ranges::sort(ranges_, {}, [](const Range& range) { return std::tie(range.root, range.lower); });
  size_t last = 0;
  for (size_t index = 1; index < ranges_.size(); ++index) {
    Range& range = ranges_[index];
    const bool joins = range.lower <= ranges_[last].upper || (coarsen && index % 2 == 1);
    if (range.root == ranges_[last].root && joins) {
      if (range.upper > ranges_[last].upper) ranges_[last].upper.swap(range.upper);
    } else if (++last != index) {
      ranges_[last] = std::move(range);
    }
  }
  ranges_.resize(last + 1);
  normal_count_ = ranges_.size();
  memory_bytes_ = 0;
  for (const Range& range : ranges_) memory_bytes_ += range.memory_bytes();
}

bool ReadSet::covers(RootId root, Bytes key) const {
  return std::ranges::any_of(ranges_, [&](const Range& range) {
    return range.root == root && range.lower <= key && key < range.upper;
  });
}

bool ReadSet::covers_when_prepared(RootId root, Bytes key) const {
  const auto after = std::ranges::upper_bound(ranges_, std::pair(root, key), {}, [](const Range& range) {
    return std::pair(range.root, Bytes(range.lower));
  });
  return after != ranges_.begin() && std::prev(after)->root == root && key < std::prev(after)->upper;
}

bool ReadSet::is_plainly_unchanged(btree::Forest& forest, Lsn position) const {
  return ranges_.size() <= max_plain_ranges && std::ranges::all_of(ranges_, [&](const Range& range) {
           return forest.is_plainly_unchanged(range.root, {range.lower, range.upper}, position);
         });
}

Status ReadSet::validate(btree::History& history, Lsn from, Lsn to,
                         std::optional<IsNoChange> is_no_change) const {
  return btree::for_each_changed_key(history, from, to, [&](RootId root, Bytes key) -> Status {
    if (!covers_when_prepared(root, key)) return {};
    ASSIGN_OR_RETURN(const bool is_excused, is_no_change ? (*is_no_change)(root, key) : Result<bool>(false));
    return is_excused ? Status()
                      : error(Code::conflict, "a concurrent transaction changed what this one has read");
  });
}

void ReadSet::clear() {
  ranges_.clear();
  if (ranges_.capacity() > ranges_kept_allocated) ranges_.shrink_to_fit();
  normal_count_ = 0;
  latest_position_ = no_lsn;
  has_read_past_snapshot_ = false;
  memory_bytes_ = 0;
  share_.resize(0);
}

}  // namespace spillway::txn
