#include "txn/reads/changed_keys.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace spillway::txn {
namespace {

// A payment may meet a hot leaf or two, and should not pay for learning.
constexpr size_t edits_of_a_dear_walk = 256;
constexpr size_t dear_walks_before_learning = 4;
// The leaf at the head of a queue stands for any number of keys that have come and gone.
constexpr size_t max_keys_of_a_span = 1024;
constexpr size_t max_bytes_of_spans = 16 * MiB;
constexpr size_t bytes_around_a_key = 56;

}  // namespace

Result<bool> ChangedKeys::contains(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline,
                                   PageId leaf_hint) {
  if (std::exchange(snapshot_, snapshot) != snapshot) clear();
  const auto span = find(root, key);
  if (span != spans_.end() && span->second.changed.contains(key)) return true;
  ASSIGN_OR_RETURN(const Lsn last, last_change(root, key, snapshot, deadline, leaf_hint));
  return last != no_lsn;
}

Result<Lsn> ChangedKeys::last_change(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline,
                                     PageId leaf_hint) {
  if (std::exchange(snapshot_, snapshot) != snapshot) clear();
  Lsn since = snapshot;
  Lsn known = no_lsn;
  if (const auto span = find(root, key); span != spans_.end()) {
    const auto& changed = span->second.changed;
    if (const auto found = changed.find(key); found != changed.end()) known = found->second;
    since = span->second.known_until;
  }
  btree::Lookup walk;
  ASSIGN_OR_RETURN(const Lsn later, forest_.last_change_since(root, key, since, deadline, leaf_hint, &walk,
                                                              changes_, gaps_since(since)));
  if (is_worth_learning(walk, since) && !share_.budget().is_exhausted(MemoryNeed::spillable)) [[unlikely]] {
    RETURN_IF_ERROR(learn_around(root, key, snapshot, deadline));
  }
  return std::max(known, later);
}

bool ChangedKeys::is_worth_learning(const btree::Lookup& walk, Lsn since) {
  if (walk.edits_passed >= edits_of_a_dear_walk) return ++dear_walks_ > dear_walks_before_learning;
  return walk.edits_passed > 0 && forest_.is_history_on_disk(since) && walks_on_disk_.note_walk(walk.leaf);
}

ChangedKeys::Spans::iterator ChangedKeys::find(RootId root, Bytes key) {
  if (spans_.empty()) return spans_.end();
  auto found = spans_.upper_bound({root, std::string(key)});
  if (found == spans_.begin() || (--found)->first.first != root) return spans_.end();
  return page::KeySpan{{}, found->second.upper}.is_below_upper(key) ? found : spans_.end();
}

// The one that has the key, or else a new one that fills the space between its neighbours.
ChangedKeys::Span ChangedKeys::take_span_around(RootId root, Bytes key, Lsn snapshot) {
  if (const auto known = find(root, key); known != spans_.end()) {
    memory_bytes_ -= known->second.memory_bytes();
    return std::move(spans_.extract(known).mapped());
  }
  Span span{.known_until = snapshot};
  const auto next = spans_.upper_bound({root, std::string(key)});
  if (next != spans_.end() && next->first.first == root) span.upper = next->second.lower;
  if (next != spans_.begin() && std::prev(next)->first.first == root)
    span.lower = std::prev(next)->second.upper;
  return span;
}

Status ChangedKeys::learn_around(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline) {
  Span span = take_span_around(root, key, snapshot);
  std::string lower = span.lower;
  std::string upper = span.upper;
  const auto note_edit = [&](const page::Edit& edit) {
    if (btree::is_among(edit, changes_)) span.note_edit(edit, key);
  };
  ASSIGN_OR_RETURN(span.known_until,
                   forest_.for_each_edit_near(root, key, lower, upper, span.known_until, note_edit, deadline,
                                              gaps_since(span.known_until)));
  const page::KeySpan known = page::KeySpan{span.lower, span.upper}.intersection({lower, upper});
  CHECK(known.contains(key));
  span.lower = known.lower;
  span.upper = known.upper;
  absl::erase_if(span.changed, [&](const auto& edited) {
    return !page::KeySpan{span.lower, span.upper}.contains(edited.first);
  });

  if (memory_bytes_ + span.memory_bytes() > max_bytes_of_spans) clear();
  memory_bytes_ += span.memory_bytes();
  share_.resize(memory_bytes_);
  std::pair place(root, span.lower);
  spans_.emplace(std::move(place), std::move(span));
  return {};
}

// When there are too many keys, the span gives up its end on the side that has more of them.
void ChangedKeys::Span::note_edit(const page::Edit& edit, Bytes centre) {
  if (!page::KeySpan{lower, upper}.contains(edit.key)) return;
  Lsn& last = changed[edit.key];
  last = std::max(last, edit.lsn);
  if (changed.size() <= max_keys_of_a_span) return;
  const bool has_more_below = std::next(changed.begin(), max_keys_of_a_span / 2)->first < centre;
  for (size_t dropped = 0; dropped < max_keys_of_a_span / 4; ++dropped) {
    const auto farthest = has_more_below ? changed.begin() : std::prev(changed.end());
    if (has_more_below) {
      lower = farthest->first + '\0';
    } else {
      upper = farthest->first;
    }
    changed.erase(farthest);
  }
}

size_t ChangedKeys::Span::memory_bytes() const {
  size_t bytes = sizeof(Spans::value_type) + 2 * lower.size() + upper.size();
  for (const auto& [key, last] : changed) bytes += bytes_around_a_key + key.size();
  return bytes;
}

void ChangedKeys::clear() {
  gaps_.clear();
  walks_on_disk_.clear();
  if (std::exchange(dear_walks_, 0) == 0 && spans_.empty()) [[likely]] {
    return;
  }
  spans_.clear();
  memory_bytes_ = 0;
  share_.resize(0);
}

}  // namespace spillway::txn
