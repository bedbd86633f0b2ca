// An entry of the record has the key `zero (8), x, tree, page, version`, and the value `since, origin, sized
// lower bound, sized upper bound`.
#include "txn/trees/doubts.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <mutex>

#include "base/memory_account.h"
#include "btree/unproven_leaves.h"

namespace spillway::txn {
namespace {

static_assert(page::root_of_recorded_doubts == catalog_root);

constexpr size_t most_remembered = 8192;
// Beyond this many, a tree's new doubts widen one that it has.
constexpr size_t most_recorded_doubts = 4096;
constexpr size_t longest_recorded_bound = 1900;  // Two fences need not fit into one entry.

template <typename Item>
void remember(std::deque<Item>& latest_first, Item item) {
  const ChargedTo nobody(nullptr);  // It outlives the client.
  latest_first.push_front(std::move(item));
  if (latest_first.size() > most_remembered) latest_first.pop_back();
}

btree::KeyInterval with_short_bounds(btree::KeyInterval keys) {
  keys.lower.resize(std::min(keys.lower.size(), longest_recorded_bound));
  if (keys.upper.size() <= longest_recorded_bound) return keys;
  keys.upper.resize(longest_recorded_bound);
  while (keys.upper.ends_with('\xff')) keys.upper.pop_back();
  if (!keys.upper.empty()) keys.upper.back() = static_cast<char>(static_cast<uint8_t>(keys.upper.back()) + 1);
  return keys;
}

std::string key_of_doubt(const RecordedDoubt& doubt) {
  std::string key(page::prefix_of_recorded_doubts);
  Encoder(key).put(doubt.tree).put(doubt.page).put(doubt.version);
  return key;
}

Result<RecordedDoubt> decode_doubt(const page::Entry& entry) {
  Decoder key(entry.key.substr(page::prefix_of_recorded_doubts.size()));
  Decoder value(entry.value);
  RecordedDoubt doubt{key.get<TreeId>(), key.get<PageId>(), key.get<Lsn>()};
  doubt.since = value.get<Lsn>();
  doubt.origin = value.get<TreeId>();
  doubt.keys = {std::string(value.get_sized()), std::string(value.get_sized())};
  if (key.ok() && value.ok()) return doubt;
  return error(Code::corrupt, "bad catalog entry {}", to_hex(entry.key));
}

Result<std::vector<CatalogEntry>> parts_of(btree::Forest& forest, TreeId tree, io::Deadline deadline) {
  if (tree == list_of_trees) return std::vector<CatalogEntry>{{tree, catalog_root, false}};
  return read_entries(forest, {base_key(tree), end_of_entries(tree)}, max_lsn, deadline);
}

}  // namespace

Note note_that_settles(TreeId tree) {
  return tree == list_of_trees ? Note::list_settled : Note::first_tree_settled;
}

// The entries, for whoever holds `recording_`.
class Doubts::Record {
 public:
  static Result<Record> read(btree::Forest& forest, io::Deadline deadline) {
    Record record(forest, deadline);
    std::string end(page::prefix_of_recorded_doubts);
    ++end.back();
    btree::RangeReader reader = forest.range_reader();
    reader.start(catalog_root, {page::prefix_of_recorded_doubts, end}, btree::Order::ascending, max_lsn);
    while (!reader.is_finished()) {
      ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(SIZE_MAX, deadline));
      for (const page::Entry& entry : entries) {
        ASSIGN_OR_RETURN(record.doubts_.emplace_back(), decode_doubt(entry));
      }
    }
    return record;
  }

  const std::vector<RecordedDoubt>& doubts() const { return doubts_; }

  // Whether `tree` has the rows now.
  Result<bool> holds_for(TreeId tree, const RecordedDoubt& doubt) const {
    if (tree <= first_tree) {
      std::string note;
      RETURN_IF_ERROR(
          forest_.get(catalog_root, note_key(note_that_settles(tree)), max_lsn, note, deadline_).status());
      uint64_t settled = 0;
      return !absl::SimpleAtoi(note, &settled) || raw(doubt.version) > settled;
    }
    ASSIGN_OR_RETURN(const std::vector<CatalogEntry> parts, parts_of(forest_, tree, deadline_));
    return !parts.empty() &&
           (raw(parts.front().generation) & ~raw(page::Confidential::yes)) <= raw(doubt.since);
  }

  // Or will have them once a rewrite commits. In the other order, that commit could come between the two.
  Result<bool> is_alive(const RecordedDoubt& doubt) const {
    ASSIGN_OR_RETURN(const bool holds_for_origin, holds_for(doubt.origin, doubt));
    return holds_for_origin ? true : holds_for(doubt.tree, doubt);
  }

  Status add(RecordedDoubt doubt) {
    doubt.keys = with_short_bounds(std::move(doubt.keys));
    const bool is_full = doubts_.size() >= most_recorded_doubts;
    for (RecordedDoubt& known : doubts_) {
      if (known.tree != doubt.tree || (known.page != doubt.page && !is_full)) continue;
      ASSIGN_OR_RETURN(const bool is_current, is_alive(known));
      if (!is_current) continue;
      if (known.keys.span().intersection(doubt.keys.span()) == doubt.keys.span()) return {};
      if (!is_full && known.version != doubt.version) continue;
      known.keys.widen_to(doubt.keys.span());
      return write(known);
    }
    return write(doubts_.emplace_back(std::move(doubt)));
  }

  Status erase(const RecordedDoubt& doubt) const {
    const std::string key = key_of_doubt(doubt);
    const btree::Mutation erasure{catalog_root, key};
    return forest_.apply({&erasure, 1}, deadline_).status();
  }

 private:
  Record(btree::Forest& forest, io::Deadline deadline) : forest_(forest), deadline_(deadline) {}

  Status write(const RecordedDoubt& doubt) const {
    std::string value;
    Encoder(value).put(doubt.since).put(doubt.origin).put_sized(doubt.keys.lower).put_sized(doubt.keys.upper);
    return write_entry_of_notes(forest_, key_of_doubt(doubt), value, deadline_);
  }

  btree::Forest& forest_;
  io::Deadline deadline_;
  std::vector<RecordedDoubt> doubts_;
};

Status Doubts::collect(page::StoreChoice stores, io::Deadline deadline) {
  return forest_.workshop().pool.storage().read_doubts(
      stores, [&](std::span<const page::Doubt> found) { return record(found, deadline); });
}

Result<Doubts::Survey> Doubts::survey(TreeId tree, io::Deadline deadline) {
  Survey survey{forest_.workshop().tail.end()};
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> parts, parts_of(forest_, tree, deadline));
  for (const CatalogEntry& part : parts) {
    ASSIGN_OR_RETURN(const std::vector<page::Doubt> found,
                     btree::find_unproven_leaves(forest_.workshop(), part.name(), deadline));
    if (!found.empty()) RETURN_IF_ERROR(record(found, deadline));
  }
  RETURN_IF_ERROR(collect(page::StoreChoice::all, deadline));
  ASSIGN_OR_RETURN(survey.doubts, list(deadline));
  std::erase_if(survey.doubts, [tree](const RecordedDoubt& doubt) { return doubt.tree != tree; });
  return survey;
}

Result<std::vector<RecordedDoubt>> Doubts::list(io::Deadline deadline) {
  RETURN_IF_ERROR(recording_.lock_until(deadline));
  const std::lock_guard guard(recording_, std::adopt_lock);
  std::vector<RecordedDoubt> current;
  if (is_known_to_be_empty_) return current;
  ASSIGN_OR_RETURN(const Record record, Record::read(forest_, deadline));
  is_known_to_be_empty_ = record.doubts().empty();
  for (const RecordedDoubt& doubt : record.doubts()) {
    ASSIGN_OR_RETURN(const bool is_alive, record.is_alive(doubt));
    ASSIGN_OR_RETURN(const bool holds, record.holds_for(doubt.tree, doubt));
    if (holds) current.push_back(doubt);
    if (!is_alive) RETURN_IF_ERROR(record.erase(doubt));
  }
  return current;
}

Status Doubts::record(std::span<const page::Doubt> found, io::Deadline deadline) {
  RETURN_IF_ERROR(recording_.lock_until(deadline));
  std::unique_lock guard(recording_, std::adopt_lock);
  is_known_to_be_empty_ = false;
  log::Tail& tail = forest_.workshop().tail;
  const Lsn listed_at = tail.end();
  ASSIGN_OR_RETURN(std::vector<CatalogEntry> parts, read_entries(forest_, {}, max_lsn, deadline));
  parts.push_back({list_of_trees, catalog_root, false});
  ASSIGN_OR_RETURN(Record record, Record::read(forest_, deadline));
  for (const page::Doubt& leaf : found) {
    const btree::TreeName name{leaf.root, leaf.generation};
    const auto listed = std::ranges::find(parts, name, &CatalogEntry::name);
    const std::optional<FormerPart> part =
        listed == parts.end() ? find_former_part(name) : FormerPart{name, listed->tree, tail.end()};
    if (!part || leaf.version > listed_at) continue;  // No honest store is ahead of the log.
    std::optional<RecordedDoubt> doubt =
        RecordedDoubt{part->tree, leaf.page, leaf.version, {leaf.lower, leaf.upper}, part->since, part->tree};
    for (; doubt; doubt = as_inherited(*doubt)) {
      ASSIGN_OR_RETURN(const bool holds, record.holds_for(doubt->tree, *doubt));
      if (holds) doubt->origin = doubt->tree;
      ASSIGN_OR_RETURN(const bool is_alive, record.is_alive(*doubt));
      if (is_alive) RETURN_IF_ERROR(record.add(*doubt));
    }
  }
  guard.unlock();
  return tail.wait_durable(tail.end(), deadline);  // DB4.
}

Status Doubts::note_rewrite(TreeId old, TreeId heir, RewriteKind kind, io::Deadline deadline) {
  RETURN_IF_ERROR(recording_.lock_until(deadline));
  const std::lock_guard guard(recording_, std::adopt_lock);
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> parts, parts_of(forest_, old, deadline));
  ASSIGN_OR_RETURN(Record record, Record::read(forest_, deadline));
  {
    const Lsn end = forest_.workshop().tail.end();
    const std::lock_guard memory(latch_);
    for (const CatalogEntry& part : parts) remember(former_parts_, {part.name(), old, end});
    remember(rewrites_, {old, heir, end, kind});
  }
  for (RecordedDoubt doubt : std::vector(record.doubts())) {
    if (doubt.tree != old) continue;
    ASSIGN_OR_RETURN(const bool is_alive, record.is_alive(doubt));
    if (!parts.empty()) doubt.origin = old;
    if (const std::optional<RecordedDoubt> inherited = as_inherited(doubt); inherited && is_alive)
      RETURN_IF_ERROR(record.add(*inherited));
  }
  return {};
}

void Doubts::note_repair(TreeId tree, const Survey& shown) {
  Repair repair{tree, shown.position};
  for (const RecordedDoubt& doubt : shown.doubts) repair.pages.insert(doubt.page);
  const std::lock_guard guard(latch_);
  remember(repairs_, std::move(repair));
}

void Doubts::note_overlay(RootId overlay, TreeId tree) {
  const FormerPart part{{overlay, forest_.generation_of(overlay)}, tree, forest_.workshop().tail.end()};
  const std::lock_guard guard(latch_);
  remember(former_parts_, part);
}

std::optional<Doubts::FormerPart> Doubts::find_former_part(btree::TreeName name) const {
  const std::lock_guard guard(latch_);
  const auto found = std::ranges::find(former_parts_, name, &FormerPart::name);
  return found == former_parts_.end() ? std::nullopt : std::optional(*found);
}

std::optional<RecordedDoubt> Doubts::as_inherited(RecordedDoubt doubt) const {
  const std::lock_guard guard(latch_);
  const auto rewrite = std::ranges::find(rewrites_, doubt.tree, &Rewrite::old);
  if (rewrite == rewrites_.end()) return std::nullopt;
  if (const auto repair = std::ranges::find(repairs_, doubt.tree, &Repair::tree);
      rewrite->kind == RewriteKind::repair && repair != repairs_.end() &&
      (doubt.version <= repair->position || repair->pages.contains(doubt.page)))
    return std::nullopt;
  doubt.tree = rewrite->heir;
  doubt.since = rewrite->since;
  if (rewrite->kind == RewriteKind::other_keys) doubt.keys = {};
  return doubt;
}

}  // namespace spillway::txn
