#include "txn/reads/past_rows.h"

#include "base/units.h"

namespace spillway::txn {
namespace {

// More than the clients that a short transaction has beside it, so that only long ones pay for learning.
constexpr size_t records_worth_remembering = 256;
constexpr size_t max_remembered_bytes = 16 * MiB;
constexpr size_t bytes_around_a_row = 128;

}  // namespace

Result<btree::Lookup> PastRows::get(RootId root, Bytes key, Lsn position, std::string& value,
                                    io::Deadline deadline) {
  if (const Stretch* stretch = position == position_ ? find(root, key) : nullptr) {
    btree::Lookup lookup = stretch->leaf;
    const auto row = stretch->rows.find(key);
    lookup.found = row != stretch->rows.end();
    if (lookup.found) value = row->second;
    return lookup;
  }
  ASSIGN_OR_RETURN(const btree::Lookup lookup, forest_.get(root, key, position, value, deadline));
  if (lookup.records_undone < records_worth_remembering) [[likely]] {
    return lookup;
  }
  // One dear lookup is no sign of a second.
  if (position != position_) {
    clear();
    position_ = position;
  } else if (memory_bytes_ < max_remembered_bytes && !share_.budget().is_exhausted(MemoryNeed::spillable)) {
    RETURN_IF_ERROR(learn(root, key, deadline));
  }
  return lookup;
}

const PastRows::Stretch* PastRows::find(RootId root, Bytes key) const {
  auto found = stretches_.upper_bound({root, std::string(key)});
  if (found == stretches_.begin() || (--found)->first.first != root) return nullptr;
  return page::KeySpan{{}, found->second.upper}.is_below_upper(key) ? &found->second : nullptr;
}

// From the key to the end of its leaf, or to the next stretch.
Status PastRows::learn(RootId root, Bytes key, io::Deadline deadline) {
  const auto next = stretches_.upper_bound({root, std::string(key)});
  const bool has_next = next != stretches_.end() && next->first.first == root;
  btree::RangeReader reader = forest_.range_reader();
  reader.start(root, {key, has_next ? Bytes(next->first.second) : Bytes()}, btree::Order::ascending,
               position_);
  ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(SIZE_MAX, deadline));

  Stretch stretch{std::string(reader.remaining().lower),
                  {.leaf = reader.leaf(), .leaf_version = reader.leaf_version()}};
  memory_bytes_ += bytes_around_a_row + key.size() + stretch.upper.size();
  for (const page::Entry& entry : entries) {
    stretch.rows.emplace_hint(stretch.rows.end(), entry.key, entry.value);
    memory_bytes_ += bytes_around_a_row + entry.key.size() + entry.value.size();
  }
  stretches_.emplace(std::pair(root, std::string(key)), std::move(stretch));
  share_.resize(memory_bytes_);
  return {};
}

void PastRows::clear() {
  position_ = no_lsn;
  stretches_.clear();
  memory_bytes_ = 0;
  share_.resize(0);
}

}  // namespace spillway::txn
