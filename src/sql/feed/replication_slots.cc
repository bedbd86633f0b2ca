#include "sql/feed/replication_slots.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"
#include "sql/types/interrupts.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

constexpr size_t max_replication_slots = 100;
constexpr FeedPosition start_of_feed{16 * MiB};  // Consumers take zero for no position.
// A segment ends when it has a fifth of all that is kept, so this many reach beyond any limit.
constexpr size_t feed_trees = 56;
constexpr uint64_t least_segment_bytes = 32 * MiB;
// More than any primary can have written since the record.
constexpr uint64_t gap_after_damage_bytes = uint64_t{1} << 48;

std::string key_of_slots() { return record_key(RecordKind::replication_slots, {}); }

FeedPosition last_end_in(TreeId segment, Transaction& transaction) {
  FeedPosition last{};
  for (uint8_t stripe = 0; stripe < feed_stripes; ++stripe) {
    const std::string begin = piece_key(stripe, {});
    const std::string end = piece_key(stripe, FeedPosition::endless);
    Cursor cursor = or_fail(transaction.scan(segment, {begin, end}, Direction::backward));
    if (or_fail(cursor.next())) last = std::max(last, end_of_piece(cursor.key()));
  }
  return last;
}

void check_slot_name(std::string_view name) {
  if (name.empty() || name.size() > max_name_bytes ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string_view::npos)
    fail(sqlstate::invalid_name,
         "the name of a replication slot has 1 to {} small letters, digits and underscores", max_name_bytes);
}

}  // namespace

void ReplicationSlots::open(Database& database) {
  database_ = &database;
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::snapshot, .read_only = true}));
  if (!or_fail(transaction.get(first_tree, key_of_slots(), recorded_))) {
    recorded_end_ = start_of_feed;
    return log_.resume(start_of_feed, start_of_feed, {}, /*is_wanted=*/false);
  }

  Decoder in(recorded_);
  auto first_kept = in.get<FeedPosition>();
  auto end = in.get<FeedPosition>();
  trees_ = in.get_vector<TreeId>();
  std::vector<FeedLog::Segment> segments = in.get_vector<FeedLog::Segment>();
  while (in.ok() && !in.at_end()) {
    const std::string name(in.get_sized());
    slots_[name] = {.name = name, .database = in.get<ObjectId>(), .confirmed = in.get<FeedPosition>()};
  }
  if (!in.ok() || trees_.size() != feed_trees) fail_damaged_feed();
  recorded_end_ = end;

  try {
    for (FeedLog::Segment& segment : segments) {
      if (segment.end == FeedPosition::endless)
        segment.end = std::max(end, last_end_in(segment.tree, transaction));
      end = std::max(end, segment.end);
    }
  } catch (const SqlError& error) {
    if (error.state != sqlstate::data_corrupted) throw;
    // The ledger must not stay closed for the sake of a copy.
    spdlog::error("all replication slots are lost, since the change feed is damaged: {}", error.message);
    first_kept = end = FeedPosition{raw(end) + gap_after_damage_bytes};
    for (FeedLog::Segment& segment : segments) segment.end = end;
  }
  if (!segments.empty()) segments.back().end = FeedPosition::endless;
  const auto is_alive = [&](const auto& entry) { return entry.second.confirmed >= first_kept; };
  log_.resume(first_kept, end, {segments.begin(), segments.end()},
              !segments.empty() && std::ranges::any_of(slots_, is_alive));
}

FeedPosition ReplicationSlots::create(ReplicationSlot slot, absl::FunctionRef<void()> at_start) {
  check_slot_name(slot.name);
  const std::lock_guard alone(changing_);
  remove_if([](const ReplicationSlot& other) { return other.is_temporary && other.claim.expired(); });
  const std::vector<ReplicationSlot> others = all();
  if (std::ranges::count(others, slot.name, &ReplicationSlot::name) > 0)
    fail(sqlstate::duplicate_object, R"(replication slot "{}" already exists)", slot.name);
  if (others.size() == max_replication_slots)
    fail(sqlstate::configuration_limit_exceeded, "all {} replication slots are in use",
         max_replication_slots);

  const auto refusal = MemoryRefusal::forbidden();
  if (log_.segments().empty()) begin_segment();
  absl::Cleanup undo = [&] {
    remove_if([&](const ReplicationSlot& other) { return other.name == slot.name; });
  };
  const auto start = [&](FeedPosition position) {
    at_start();
    slot.confirmed = position;
    const std::lock_guard held(mutex_);
    slots_[slot.name] = slot;
  };
  // It fails only while a large transaction commits.
  while (!log_.try_at_standstill(start)) {
    or_fail(io::sleep_for(std::chrono::milliseconds(200)));
    check_for_interrupts();
  }
  record();
  std::move(undo).Cancel();
  return slot.confirmed;
}

ReplicationSlot& ReplicationSlots::find_unclaimed(std::string_view name, int32_t backend_id) {
  const auto found = slots_.find(name);
  const ReplicationSlot::Claim claim = found == slots_.end() ? nullptr : found->second.claim.lock();
  if (found == slots_.end() || (found->second.is_temporary && !claim))
    fail(sqlstate::undefined_object, R"(replication slot "{}" does not exist)", name);
  if (claim && *claim != backend_id)
    fail(sqlstate::object_in_use, R"(replication slot "{}" is active for PID {})", name, *claim);
  return found->second;
}

ReplicationSlot ReplicationSlots::claim(std::string_view name, const ReplicationSlot::Claim& claim) {
  const std::lock_guard held(mutex_);
  ReplicationSlot& slot = find_unclaimed(name, *claim);
  if (!slot.is_temporary) slot.claim = claim;
  return slot;
}

// If the record cannot be written, the next primary may have the slot again. So changes are stored for it
// until a record without it is durable (RP1).
void ReplicationSlots::drop(std::string_view name, int32_t backend_id) {
  const std::lock_guard alone(changing_);
  {
    const std::lock_guard held(mutex_);
    slots_.erase(std::string(find_unclaimed(name, backend_id).name));
  }
  record();
}

void ReplicationSlots::confirm(std::string_view name, FeedPosition position) {
  const std::lock_guard held(mutex_);
  if (const auto found = slots_.find(name); found != slots_.end())
    found->second.confirmed = std::max(found->second.confirmed, position);
}

std::vector<ReplicationSlot> ReplicationSlots::all() const {
  const std::lock_guard held(mutex_);
  std::vector<ReplicationSlot> slots;
  for (const auto& [name, slot] : slots_) {
    if (!slot.is_temporary || !slot.claim.expired()) slots.push_back(slot);
  }
  return slots;
}

void ReplicationSlots::remove_if(absl::FunctionRef<bool(const ReplicationSlot&)> goes) {
  const std::lock_guard held(mutex_);
  std::erase_if(slots_, [&](const auto& entry) { return goes(entry.second); });
}

void ReplicationSlots::tidy(uint64_t limit_bytes, absl::FunctionRef<bool(ObjectId)> database_exists) {
  const std::lock_guard alone(changing_);
  const std::deque<FeedLog::Segment> segments = log_.segments();
  if (segments.empty()) return;
  limit_bytes_ = limit_bytes;
  remove_if([&](const ReplicationSlot& slot) { return !database_exists(slot.database); });

  const FeedPosition settled = log_.settled();
  FeedPosition needed = settled;
  for (const ReplicationSlot& slot : all()) {
    if (slot.confirmed >= log_.first_kept()) needed = std::min(needed, slot.confirmed);
  }
  needed = std::max(needed, FeedPosition{raw(settled) - std::min(raw(settled), limit_bytes)});  // RP4.
  record([&](Transaction& transaction) {
    for (auto segment = segments.begin(); segment->end <= needed; ++segment) {
      log_.drop_first_segment();
      or_fail(transaction.truncate_tree(segment->tree));
    }
  });

  const uint64_t kept_bytes = raw(settled) - raw(log_.first_kept());
  const FeedPosition last_begin = segments.size() > 1 ? segments[segments.size() - 2].end : log_.first_kept();
  const uint64_t full_bytes = std::max(kept_bytes / 5, std::min(least_segment_bytes, limit_bytes / 4));
  if (raw(settled) >= raw(last_begin) + full_bytes && segments.size() < feed_trees) begin_segment();
}

void ReplicationSlots::begin_segment() {
  if (trees_.empty()) {
    absl::Cleanup undo = [this] { trees_.clear(); };
    record([this](Transaction& transaction) {
      while (trees_.size() < feed_trees) trees_.push_back(or_fail(transaction.create_tree()));
    });
    std::move(undo).Cancel();
  }
  const std::deque<FeedLog::Segment> segments = log_.segments();
  const TreeId tree =
      segments.empty()
          ? trees_.front()
          : trees_[(std::ranges::find(trees_, segments.back().tree) - trees_.begin() + 1) % feed_trees];
  const auto make_empty = [&](Transaction& transaction) {
    // Emptying it may have failed when its last segment was dropped.
    const bool has_rows = or_fail(or_fail(transaction.scan(tree)).next());
    if (has_rows) or_fail(transaction.truncate_tree(tree));
  };
  record(make_empty, tree);  // RP2.
  log_.begin_segment(tree);
}

std::string ReplicationSlots::encode(TreeId next_segment, FeedPosition end) const {
  const std::deque<FeedLog::Segment> present = log_.segments();
  std::vector<FeedLog::Segment> segments(present.begin(), present.end());
  if (next_segment != TreeId{}) segments.push_back({next_segment});
  std::string bytes;
  Encoder out(bytes);
  out.put(log_.first_kept()).put(end).put_vector(trees_).put_vector(segments);
  for (const ReplicationSlot& slot : all()) {
    if (!slot.is_temporary) out.put_sized(slot.name).put(slot.database).put(slot.confirmed);
  }
  return bytes;
}

void ReplicationSlots::record(absl::FunctionRef<void(Transaction&)> work, TreeId next_segment) {
  const auto refusal = MemoryRefusal::forbidden();
  const ChargedTo nobody(nullptr);
  Transaction transaction(*database_);
  or_fail(transaction.begin({.isolation = Isolation::read_committed}));
  work(transaction);
  const FeedPosition end = log_.settled();
  std::string bytes = encode(next_segment, end);
  if (bytes != std::exchange(recorded_, {})) or_fail(transaction.put(first_tree, key_of_slots(), bytes));
  or_fail(as_side_commit(transaction.commit()));
  recorded_ = std::move(bytes);
  recorded_end_ = end;
  const auto is_alive = [this](const ReplicationSlot& slot) { return slot.confirmed >= log_.first_kept(); };
  if (std::ranges::none_of(all(), is_alive)) log_.stop_storing();
}

}  // namespace spillway::sql
