#include "txn/reads/past_rows.h"

#include <algorithm>

#include "base/codec.h"
#include "base/units.h"

namespace spillway::txn {
namespace {

// More than the clients that a short transaction has beside it, so that only long ones pay for learning.
constexpr size_t edits_worth_remembering = 256;
constexpr size_t block_bytes = 8 * KiB;
// The rest is for the blocks' bounds, which is enough for a file of half a gigabyte.
constexpr size_t max_bytes_with_rows = 8 * MiB;
constexpr size_t max_memory_bytes = 24 * MiB;
constexpr size_t bytes_around_a_block = 224;

}  // namespace

Result<btree::Lookup> PastRows::get(RootId root, Bytes key, Lsn position, std::string& value,
                                    io::Deadline deadline, PageId leaf_hint) {
  if (const Block* block = position == position_ ? find(root, key) : nullptr) {
    if (Result<btree::Lookup> lookup = look_up(*block, key, value); lookup.ok()) return lookup;
    clear();
  }
  ASSIGN_OR_RETURN(const btree::Lookup lookup,
                   forest_.get(root, key, position, value, deadline, leaf_hint, &gaps_));
  if (lookup.edits_passed < edits_worth_remembering) [[likely]] {
    return lookup;
  }
  // One dear lookup is no sign of a second.
  if (position != position_) {
    clear();
    position_ = position;
  } else if (has_room()) {
    RETURN_IF_ERROR(learn_leaf_of(root, key, deadline));
  }
  return lookup;
}

const PastRows::Block* PastRows::find(RootId root, Bytes key) const {
  auto found = blocks_.upper_bound({root, std::string(key)});
  if (found == blocks_.begin() || (--found)->first.first != root) return nullptr;
  return page::KeySpan{{}, found->second.upper}.is_below_upper(key) ? &found->second : nullptr;
}

Result<btree::Lookup> PastRows::look_up(const Block& block, Bytes key, std::string& value) {
  buffer_.resize(block.file_bytes);
  if (block.file_bytes > 0) RETURN_IF_ERROR(file_.read(block.file_offset, buffer_));
  btree::Lookup lookup = block.leaf;
  for (Decoder rows(block.file_bytes > 0 ? buffer_ : block.rows); !rows.at_end() && rows.ok();) {
    const Bytes row_key = rows.get_raw(rows.get<uint16_t>());
    const Bytes row_value = rows.get_raw(rows.get<uint16_t>());
    if (row_key < key) continue;
    lookup.found = row_key == key;
    if (lookup.found) value = row_value;
    break;
  }
  return lookup;
}

bool PastRows::has_room() const {
  return !is_file_full_ && memory_bytes_ < max_memory_bytes &&
         !share_.budget().is_exhausted(MemoryNeed::spillable);
}

// From the key in both directions, to the ends of its leaf or to the blocks that are known already.
Status PastRows::learn_leaf_of(RootId root, Bytes key, io::Deadline deadline) {
  const auto next = blocks_.upper_bound({root, std::string(key)});
  page::KeySpan unknown;
  if (next != blocks_.end() && next->first.first == root) unknown.upper = next->first.second;
  if (next != blocks_.begin() && std::prev(next)->first.first == root) {
    unknown.lower = std::prev(next)->second.upper;
  }
  RETURN_IF_ERROR(learn(root, {key, unknown.upper}, btree::Order::ascending, deadline));
  if (unknown.lower == key) return {};
  return learn(root, {unknown.lower, key}, btree::Order::descending, deadline);
}

// As much of the keys as one leaf has.
Status PastRows::learn(RootId root, page::KeySpan keys, btree::Order order, io::Deadline deadline) {
  btree::RangeReader& reader = reader_ ? *reader_ : reader_.emplace(forest_.range_reader());
  reader.start(root, keys, order, position_);
  ASSIGN_OR_RETURN(const std::span<const page::Entry> read, reader.next(SIZE_MAX, deadline));
  std::vector<page::Entry> entries(read.begin(), read.end());
  if (order == btree::Order::ascending) {
    keys.upper = reader.remaining().lower;
  } else {
    keys.lower = reader.remaining().upper;
    std::ranges::reverse(entries);
  }

  const btree::Lookup leaf{.leaf = reader.leaf(), .leaf_version = reader.leaf_version()};
  std::string rows;
  for (const auto& [key, value] : entries) {
    // After a mass erasure, one leaf stands for megabytes of rows.
    if (rows.size() >= block_bytes) {
      keep(root, std::exchange(keys.lower, key), {std::string(key), leaf, std::exchange(rows, {})});
    }
    Encoder(rows).put(static_cast<uint16_t>(key.size())).put_raw(key);
    Encoder(rows).put(static_cast<uint16_t>(value.size())).put_raw(value);
  }
  keep(root, keys.lower, {std::string(keys.upper), leaf, std::move(rows)});
  return {};
}

void PastRows::keep(RootId root, Bytes lower, Block block) {
  if (memory_bytes_ + block.rows.size() > max_bytes_with_rows && !block.rows.empty()) {
    const Result<uint64_t> offset = file_.append(block.rows);
    is_file_full_ = !offset.ok();
    if (is_file_full_) return;
    block.file_offset = *offset;
    block.file_bytes = std::exchange(block.rows, {}).size();
  }
  block.rows.shrink_to_fit();
  memory_bytes_ += bytes_around_a_block + lower.size() + block.upper.size() + block.rows.size();
  share_.resize(memory_bytes_);
  blocks_.emplace(std::pair(root, std::string(lower)), std::move(block));
}

void PastRows::clear() {
  gaps_.clear();
  if (position_ == no_lsn) [[likely]] {
    return;
  }
  position_ = no_lsn;
  reader_.reset();
  blocks_.clear();
  memory_bytes_ = 0;
  share_.resize(0);
  file_.clear();
  is_file_full_ = false;
  std::string().swap(buffer_);
}

}  // namespace spillway::txn
