#include "txn/reads/past_rows.h"

#include <algorithm>

#include "base/codec.h"
#include "base/units.h"

namespace spillway::txn {
namespace {

// More than the clients that a short transaction has beside it, so that only long ones pay for learning.
constexpr size_t edits_worth_remembering = 256;
// An audit scans a table a few times, and seldom the same leaves. A join scans it for each of its rows.
constexpr size_t dear_scans_before_learning = 4;
constexpr size_t block_bytes = 8 * KiB;
// The rest is for the blocks' bounds, which is enough for a file of half a gigabyte.
constexpr size_t max_bytes_with_rows = 8 * MiB;
constexpr size_t max_memory_bytes = 24 * MiB;
constexpr size_t max_bytes_of_recent_leaves = 4 * MiB;
constexpr size_t bytes_around_a_block = 224;

page::Entry read_row(Decoder& rows) {
  const Bytes key = rows.get_raw(rows.get<uint16_t>());
  return {key, rows.get_raw(rows.get<uint16_t>())};
}

}  // namespace

Result<btree::Lookup> PastRows::get(RootId root, Bytes key, Lsn position, std::string& value,
                                    io::Deadline deadline, PageId leaf_hint) {
  for (PastRows* cache = this; cache != nullptr; cache = cache->recent_leaves_.get()) {
    if (position != cache->position_) continue;
    if (const std::optional<btree::Lookup> known = cache->recall_row(root, key, value)) return *known;
  }
  ASSIGN_OR_RETURN(const btree::Lookup lookup,
                   forest_.get(root, key, position, value, deadline, leaf_hint, &gaps_));
  if (lookups_ == Lookups::ascending && lookup.edits_passed > 0) {
    RETURN_IF_ERROR(note_ascending_lookup(root, key, position, lookup, deadline));
    return lookup;
  }
  if (lookup.edits_passed < edits_worth_remembering) [[likely]] {
    if (lookup.edits_passed > 0 && forest_.is_history_on_disk(position)) [[unlikely]] {
      RETURN_IF_ERROR(note_walk_on_disk(root, key, position, lookup.leaf, deadline));
    }
    return lookup;
  }
  // One dear lookup is no sign of a second.
  if (!move_to(position) && has_room()) RETURN_IF_ERROR(learn_around(root, key, deadline));
  return lookup;
}

std::optional<btree::Lookup> PastRows::recall_row(RootId root, Bytes key, std::string& value) {
  const auto block = find(root, key);
  if (block == blocks_.end()) return std::nullopt;
  if (const Result<btree::Lookup> lookup = look_up(block->second, key, value); lookup.ok()) return *lookup;
  clear();
  return std::nullopt;
}

// PR3.
Status PastRows::note_walk_on_disk(RootId root, Bytes key, Lsn position, PageId leaf, io::Deadline deadline) {
  if (!walks_on_disk_.note_walk(leaf)) return {};
  if (recent_leaves_ == nullptr || recent_leaves_->memory_bytes_ >= max_bytes_of_recent_leaves)
    recent_leaves_ = std::make_unique<PastRows>(forest_, budget_, space_);
  recent_leaves_->move_to(position);
  return recent_leaves_->has_room() ? recent_leaves_->learn_around(root, key, deadline) : Status();
}

Status PastRows::note_ascending_lookup(RootId root, Bytes key, Lsn position, const btree::Lookup& lookup,
                                       io::Deadline deadline) {
  move_to(position);
  const Blocks::key_type first(root, key.substr(0, 1));
  Visit& visit = visits_[first];
  const bool is_new_leaf = visit.leaf != lookup.leaf;
  if (is_new_leaf) visit = {lookup.leaf};
  visit.edits_passed += lookup.edits_passed;
  // One dear lookup is no sign of a second.
  if (is_new_leaf || visit.edits_passed < edits_worth_remembering) return {};

  // No block has the key, so those that begin before it have been passed.
  const auto next = blocks_.upper_bound({root, std::string(key)});
  for (auto passed = blocks_.lower_bound(first); passed != next; passed = blocks_.erase(passed)) {
    memory_bytes_ -= memory_bytes_of(passed->first.second, passed->second);
  }
  share_.resize(memory_bytes_);
  if (!has_room()) return {};
  Bytes upper = next != blocks_.end() && next->first.first == root ? next->first.second : Bytes();
  if (key < last_upper_ && page::KeySpan{key, upper}.is_below_upper(last_upper_)) upper = last_upper_;
  return learn(root, {key, upper}, btree::Order::ascending, deadline);
}

Result<PastRows::Batch> PastRows::next(btree::RangeReader& reader, size_t wanted, Copy& copy,
                                       io::Deadline deadline) {
  const RootId root = reader.root();
  const bool ascending = reader.order() == btree::Order::ascending;
  const auto near_edge = [&] { return ascending ? reader.remaining().lower : reader.remaining().upper; };
  const bool is_same_position = reader.position() == position_ && !reader.is_finished();
  if (is_same_position) [[unlikely]] {
    const auto block = ascending ? find(root, near_edge()) : find_just_before(root, near_edge());
    if (block != blocks_.end()) {
      if (Result<Batch> batch = recall(*block, reader, wanted, copy); batch.ok()) return batch;
      clear();
    }
  }

  const std::string start(is_same_position ? near_edge() : Bytes());
  const size_t edits_before = reader.edits_passed();
  ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(wanted, deadline));
  // The edits of all its leaves count together: max(id) passes every leaf that has been added since.
  if (reader.edits_passed() >= edits_worth_remembering && reader.edits_passed() > edits_before) [[unlikely]] {
    move_to(reader.position());
    size_t& dear_scans = dear_scans_[root];
    if (edits_before < edits_worth_remembering) ++dear_scans;
    if (dear_scans > dear_scans_before_learning && has_room())
      RETURN_IF_ERROR(learn_around(root, start, deadline));
  }
  return Batch{entries, reader.leaf_version()};
}

// False if it is there already.
bool PastRows::move_to(Lsn position) {
  if (position == position_) return false;
  clear();
  position_ = position;
  return true;
}

PastRows::Blocks::const_iterator PastRows::find(RootId root, Bytes key) const {
  auto found = blocks_.upper_bound({root, std::string(key)});
  if (found == blocks_.begin() || (--found)->first.first != root) return blocks_.end();
  return page::KeySpan{{}, found->second.upper}.is_below_upper(key) ? found : blocks_.end();
}

PastRows::Blocks::const_iterator PastRows::find_just_before(RootId root, Bytes key) const {
  auto found = blocks_.lower_bound({root, std::string(key)});
  if (found == blocks_.begin() || (--found)->first.first != root) return blocks_.end();
  return found->second.upper.empty() || found->second.upper >= key ? found : blocks_.end();
}

Result<btree::Lookup> PastRows::look_up(const Block& block, Bytes key, std::string& value) {
  buffer_.resize(block.file_bytes);
  if (block.file_bytes > 0) RETURN_IF_ERROR(file_.read(block.file_offset, buffer_));
  btree::Lookup lookup{.leaf_version = block.leaf_version};
  for (Decoder rows(block.file_bytes > 0 ? buffer_ : block.rows); !rows.at_end() && rows.ok();) {
    const auto [row_key, row_value] = read_row(rows);
    if (row_key < key) continue;
    lookup.found = row_key == key;
    if (lookup.found) value = row_value;
    break;
  }
  return lookup;
}

Result<PastRows::Batch> PastRows::recall(Blocks::const_reference block, btree::RangeReader& reader,
                                         size_t wanted, Copy& copy) {
  const auto& [place, content] = block;
  copy.rows = content.rows;
  if (content.file_bytes > 0) {
    copy.rows.resize(content.file_bytes);
    RETURN_IF_ERROR(file_.read(content.file_offset, copy.rows));
  }
  const page::KeySpan keys = reader.remaining().intersection({place.second, content.upper});
  copy.entries.clear();
  for (Decoder rows(copy.rows); !rows.at_end() && rows.ok();) {
    const page::Entry row = read_row(rows);
    if (!keys.is_below_upper(row.key)) break;
    if (row.key >= keys.lower) copy.entries.push_back(row);
  }
  const bool ascending = reader.order() == btree::Order::ascending;
  if (!ascending) std::ranges::reverse(copy.entries);
  Bytes stop_key = ascending ? keys.upper : keys.lower;
  if (wanted = std::max<size_t>(wanted, 1); copy.entries.size() > wanted) {
    stop_key = copy.entries[ascending ? wanted : wanted - 1].key;
    copy.entries.resize(wanted);
  }
  reader.skip_to(stop_key);
  return Batch{copy.entries, content.leaf_version};
}

bool PastRows::has_room() const {
  return !is_file_full_ && memory_bytes_ < max_memory_bytes &&
         !share_.budget().is_exhausted(MemoryNeed::spillable);
}

// From the key in both directions, to the ends of its leaf or to the blocks that are known already.
Status PastRows::learn_around(RootId root, Bytes key, io::Deadline deadline) {
  if (find(root, key) == blocks_.end()) {
    const auto next = blocks_.upper_bound({root, std::string(key)});
    const Bytes upper = next != blocks_.end() && next->first.first == root ? next->first.second : Bytes();
    RETURN_IF_ERROR(learn(root, {key, upper}, btree::Order::ascending, deadline));
  }
  if (key.empty() || find_just_before(root, key) != blocks_.end()) return {};
  auto before = blocks_.lower_bound({root, std::string(key)});
  const bool has_before = before != blocks_.begin() && (--before)->first.first == root;
  return learn(root, {has_before ? before->second.upper : Bytes(), key}, btree::Order::descending, deadline);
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

  const Lsn version = reader.leaf_version();
  std::string rows;
  for (const auto& [key, value] : entries) {
    // After a mass erasure, one leaf stands for megabytes of rows.
    if (rows.size() >= block_bytes) {
      keep(root, std::exchange(keys.lower, key), {std::string(key), version, std::exchange(rows, {})});
    }
    Encoder(rows).put(static_cast<uint16_t>(key.size())).put_raw(key);
    Encoder(rows).put(static_cast<uint16_t>(value.size())).put_raw(value);
  }
  keep(root, keys.lower, {std::string(keys.upper), version, std::move(rows)});
  return {};
}

size_t PastRows::memory_bytes_of(Bytes lower, const Block& block) {
  return bytes_around_a_block + lower.size() + block.upper.size() + block.rows.size();
}

void PastRows::keep(RootId root, Bytes lower, Block block) {
  if (block.rows.empty() && widen_a_neighbour(root, lower, block)) return;
  if (memory_bytes_ + block.rows.size() > max_bytes_with_rows && !block.rows.empty()) {
    const Result<uint64_t> offset = file_.append(block.rows);
    is_file_full_ = !offset.ok();
    if (is_file_full_) return;
    block.file_offset = *offset;
    block.file_bytes = std::exchange(block.rows, {}).size();
  }
  block.rows.shrink_to_fit();
  memory_bytes_ += memory_bytes_of(lower, block);
  share_.resize(memory_bytes_);
  blocks_.emplace(std::pair(root, std::string(lower)), std::move(block));
}

// Ascending ids add thousands of leaves that had no row at the snapshot. A scan passes them all in one step.
bool PastRows::widen_a_neighbour(RootId root, Bytes lower, const Block& empty) {
  auto neighbour = find_just_before(root, lower);
  const bool is_below = neighbour != blocks_.end();
  if (!is_below && !empty.upper.empty()) neighbour = blocks_.find({root, empty.upper});
  if (neighbour == blocks_.end()) return false;

  Blocks::node_type node = blocks_.extract(neighbour);
  std::string& bound = is_below ? node.mapped().upper : node.key().second;
  memory_bytes_ -= bound.size();
  bound = is_below ? Bytes(empty.upper) : lower;
  memory_bytes_ += bound.size();
  node.mapped().leaf_version = std::max(node.mapped().leaf_version, empty.leaf_version);
  blocks_.insert(std::move(node));
  share_.resize(memory_bytes_);
  return true;
}

void PastRows::clear() {
  gaps_.clear();
  walks_on_disk_.clear();
  recent_leaves_.reset();
  if (position_ == no_lsn) [[likely]] {
    return;
  }
  position_ = no_lsn;
  reader_.reset();
  dear_scans_.clear();
  visits_.clear();
  blocks_.clear();
  memory_bytes_ = 0;
  share_.resize(0);
  file_.clear();
  is_file_full_ = false;
  std::string().swap(buffer_);
}

}  // namespace spillway::txn
