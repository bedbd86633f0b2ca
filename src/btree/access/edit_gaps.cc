#include "btree/access/edit_gaps.h"

#include <algorithm>

namespace spillway::btree {
namespace {

// A scan against the order of the inserts meets all the splits in its first walk. It keeps so many of them,
// evenly spaced, and fills in those between two when it gets there.
constexpr size_t max_chains_of_a_walk = 512;
constexpr size_t max_gaps = 4 * max_chains_of_a_walk;

}  // namespace

void EditGaps::Gap::narrow_to(page::KeySpan other) {
  if (other.lower > lower) lower = other.lower;
  if (!other.upper.empty() && keys().is_below_upper(other.upper)) upper = other.upper;
}

void EditGaps::begin_walk(Lsn position, Bytes pivot) {
  if (std::exchange(position_, position) != position) gaps_.clear();
  // An edit of the empty key must fall below the pivot, since an empty upper bound means none.
  pivot_ = pivot.empty() ? Bytes("\0", 1) : pivot;
  chains_.clear();
  longest_chain_ = 1;
}

bool EditGaps::covers(Lsn head, page::KeySpan keys) const {
  const std::optional<page::KeySpan> gap = gap_behind(head);
  return gap && gap->intersection(keys) == keys;
}

void EditGaps::begin_chain(Lsn head) {
  if (chains_.size() == max_chains_of_a_walk) join_pairs_of_chains();
  if (!chains_.empty() && chains_.back().length < longest_chain_ && chains_.back().leads_only_to(head)) {
    ++chains_.back().length;
  } else {
    chains_.push_back({head});
  }
}

void EditGaps::note_edit(Bytes key) {
  Gap& gap = chains_.back().gap;
  if (!gap.keys().contains(key)) return;
  if (key < pivot_) {
    gap.lower.assign(key).push_back('\0');
  } else {
    gap.upper = key;
  }
}

void EditGaps::end_chain(const page::Ancestry& children) {
  Chain& chain = chains_.back();
  chain.below = children.below;
  chain.above = children.above;
  chain.boundary = children.boundary;
}

void EditGaps::join_pairs_of_chains() {
  longest_chain_ *= 2;
  std::vector<Chain> joined;
  for (Chain& chain : chains_) {
    Chain* const parent = joined.empty() ? nullptr : &joined.back();
    if (parent != nullptr && parent->leads_only_to(chain.head) &&
        parent->length + chain.length <= longest_chain_) {
      chain.head = parent->head;
      chain.length += parent->length;
      chain.gap.narrow_to(parent->gap.keys());
      joined.pop_back();
    }
    joined.push_back(std::move(chain));
  }
  // Merges leave few chains that can be joined. No child needs its parent, so the first ones can go.
  if (joined.size() > max_chains_of_a_walk / 4 * 3) {
    joined.erase(joined.begin(), joined.begin() + max_chains_of_a_walk / 2);
  }
  chains_ = std::move(joined);
}

void EditGaps::end_walk() {
  if (chains_.empty()) return;
  std::ranges::sort(chains_, {}, &Chain::head);  // Children first.
  for (Chain& chain : chains_) remember(chain);
  // A scan that moves toward older splits is done with the newer ones, and any other with the oldest.
  const Lsn newest_met = chains_.back().head;
  while (gaps_.size() > max_gaps) {
    const auto newest = std::prev(gaps_.end());
    gaps_.erase(newest->first > newest_met ? newest : gaps_.begin());
  }
  chains_.clear();
}

std::optional<page::KeySpan> EditGaps::gap_behind(Lsn head) const {
  if (head <= position_) return page::KeySpan{};
  const auto found = gaps_.find(head);
  return found == gaps_.end() ? std::nullopt : std::optional(found->second.keys());
}

// The history of one half of a merged leaf is never followed for the keys of the other half.
page::KeySpan EditGaps::gap_of_half(Lsn head, page::KeySpan other_half) const {
  const std::optional<page::KeySpan> gap = gap_behind(head);
  if (!gap || gap->is_empty()) return other_half;
  const bool is_lower_half = other_half.upper.empty();
  if (is_lower_half && (gap->upper.empty() || gap->upper >= other_half.lower)) {
    return {.lower = std::min(gap->lower, other_half.lower)};
  }
  if (!is_lower_half && gap->lower <= other_half.upper) {
    return {.upper = gap->upper.empty() ? Bytes() : std::max(gap->upper, other_half.upper)};
  }
  return other_half.contains(pivot_) ? other_half : *gap;
}

void EditGaps::remember(Chain& chain) {
  if (chain.boundary.empty()) {
    const std::optional<page::KeySpan> behind = gap_behind(chain.above);
    if (!behind) return;
    chain.gap.narrow_to(*behind);
  } else {
    chain.gap.narrow_to(gap_of_half(chain.below, {.lower = chain.boundary}));
    chain.gap.narrow_to(gap_of_half(chain.above, {.upper = chain.boundary}));
  }
  gaps_.insert_or_assign(chain.head, std::move(chain.gap));
}

}  // namespace spillway::btree
