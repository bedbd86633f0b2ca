#include "txn/reads/changed_keys.h"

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
constexpr size_t bytes_around_a_key = 48;

}  // namespace

Result<bool> ChangedKeys::contains(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline,
                                   PageId leaf_hint) {
  if (std::exchange(snapshot_, snapshot) != snapshot) clear();
  Lsn since = snapshot;
  if (const auto span = spans_.empty() ? spans_.end() : find(root, key); span != spans_.end()) {
    if (span->second.changed.contains(key)) return true;
    since = span->second.known_until;
  }
  size_t edits = 0;
  ASSIGN_OR_RETURN(const bool has_changed,
                   forest_.has_changed_since(root, key, since, deadline, leaf_hint, &edits, changes_));
  if (edits >= edits_of_a_dear_walk && ++dear_walks_ > dear_walks_before_learning &&
      !share_.budget().is_exhausted(MemoryNeed::spillable)) [[unlikely]] {
    RETURN_IF_ERROR(learn_around(root, key, snapshot, deadline));
  }
  return has_changed;
}

ChangedKeys::Spans::iterator ChangedKeys::find(RootId root, Bytes key) {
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
    if (btree::is_among(edit, changes_)) span.note_edit(edit.key, key);
  };
  btree::EditGaps* const gaps = span.known_until == snapshot ? &gaps_ : nullptr;
  ASSIGN_OR_RETURN(span.known_until, forest_.for_each_edit_near(root, key, lower, upper, span.known_until,
                                                                note_edit, deadline, gaps));
  const page::KeySpan known = page::KeySpan{span.lower, span.upper}.intersection({lower, upper});
  CHECK(known.contains(key));
  span.lower = known.lower;
  span.upper = known.upper;
  absl::erase_if(span.changed, [&](const std::string& edited) {
    return !page::KeySpan{span.lower, span.upper}.contains(edited);
  });

  if (memory_bytes_ + span.memory_bytes() > max_bytes_of_spans) clear();
  memory_bytes_ += span.memory_bytes();
  share_.resize(memory_bytes_);
  std::pair place(root, span.lower);
  spans_.emplace(std::move(place), std::move(span));
  return {};
}

// When there are too many keys, the span gives up its end on the side that has more of them.
void ChangedKeys::Span::note_edit(Bytes edited, Bytes centre) {
  if (!page::KeySpan{lower, upper}.contains(edited) || changed.contains(edited)) return;
  changed.emplace(edited);
  if (changed.size() <= max_keys_of_a_span) return;
  const bool has_more_below = *std::next(changed.begin(), max_keys_of_a_span / 2) < centre;
  for (size_t dropped = 0; dropped < max_keys_of_a_span / 4; ++dropped) {
    const auto farthest = has_more_below ? changed.begin() : std::prev(changed.end());
    if (has_more_below) {
      lower = *farthest + '\0';
    } else {
      upper = *farthest;
    }
    changed.erase(farthest);
  }
}

size_t ChangedKeys::Span::memory_bytes() const {
  size_t bytes = sizeof(Spans::value_type) + 2 * lower.size() + upper.size();
  for (const std::string& key : changed) bytes += bytes_around_a_key + key.size();
  return bytes;
}

void ChangedKeys::clear() {
  if (std::exchange(dear_walks_, 0) == 0 && spans_.empty()) [[likely]] {
    return;
  }
  gaps_.clear();
  spans_.clear();
  memory_bytes_ = 0;
  share_.resize(0);
}

}  // namespace spillway::txn
