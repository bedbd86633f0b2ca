#include "sql/feed/replication_slots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"
#include "sql/types/interrupts.h"
#include "sql/types/name.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

using SlotLoss = ReplicationSlot::Loss;

constexpr size_t max_replication_slots = 100;
// A segment ends when it has a fifth of all that is kept, so this many reach beyond any limit.
constexpr size_t feed_trees = 56;
constexpr uint64_t least_segment_bytes = 32 * MiB;
// More than any primary can have written since the record.
constexpr uint64_t least_gap_bytes = uint64_t{1} << 48;
// More than the log can grow while the first record is written, or lose in a failover.
constexpr uint64_t first_skip_bytes = 4 * GiB;
// Recording a skip writes log too, which must not lead to the next.
constexpr uint64_t least_skip_bytes = 64 * KiB;
// So that the record of an idle database does not change with every reading.
constexpr uint64_t unit_of_recorded_room_bytes = GiB;

void check_slot_name(std::string_view name) {
  if (name.empty() || name.size() > max_name_bytes ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string_view::npos)
    fail(sqlstate::invalid_name,
         "the name of a replication slot has 1 to {} small letters, digits and underscores", max_name_bytes);
}

// Consumers may know positions that are not here, so the feed goes on far beyond them. Two restores of one
// backup go on far from each other.
void abandon_feed(FeedRecord& record, SlotLoss why, log::TimelineId timeline) {
  record.lose_slots(why);
  for (FeedLog::Segment& segment : record.segments) segment.end = std::min(segment.end, record.end);
  record.end = FeedPosition{raw(record.end) + least_gap_bytes + raw(timeline) % least_gap_bytes};
}

// False if the feed is damaged.
bool find_end_of_feed(FeedRecord& record, Transaction& transaction) try {
  record.find_end(or_fail(transaction.view()));
  return true;
} catch (const SqlError& error) {
  if (error.state != sqlstate::data_corrupted) throw;
  // The ledger must not stay closed for the sake of a copy.
  spdlog::error("all replication slots are lost, since the change feed is damaged: {}", error.message);
  return false;
}

// The client's own transaction is not in doubt.
[[noreturn]] void fail_as_side_commit(const SqlError& error) {
  if (error.state != sqlstate::transaction_resolution_unknown) throw error;
  fail(as_side_commit({Code::outcome_unknown, error.message}));
}

std::string_view explain_loss(SlotLoss loss) {
  switch (loss) {
    case SlotLoss::fell_behind:
      return "it fell behind by more than max_slot_wal_keep_size";
    case SlotLoss::restore:
      return "the database was restored from a backup";
    case SlotLoss::repair:
      return "a repair gave up rows of a published table";
    case SlotLoss::damage:
      return "a page of the change feed was damaged";
    case SlotLoss::old_copy:
      return "the database has gone back to an old copy of its log";
    case SlotLoss::unproven_release:
      return "a page was released without proof";
    case SlotLoss::old_version:
      return "version 0.3.0 made it, and did not record every write";
    case SlotLoss::none:
      break;
  }
  UNREACHABLE();
}

}  // namespace

void ReplicationSlots::open(Database& database) {
  database_ = &database;
  const log::Lineage lineage = txn::DatabaseParts::lineage_of(database);
  history_ = lineage.history;
  timeline_ = lineage.current();
  unproven_release_ = or_fail(txn::DatabaseParts::engine_of(database).catalog().read_note(
      txn::Note::unproven_release, io::after(std::chrono::seconds(30))));
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::snapshot, .read_only = true}));
  if (!or_fail(transaction.get(first_tree, FeedRecord::key(), recorded_))) {
    recorded_end_ = start_of_feed;
    return log_.resume(start_of_feed, start_of_feed, {}, /*is_wanted=*/false);
  }

  FeedRecord found = FeedRecord::decode(recorded_);
  if (found.trees.size() != feed_trees) fail_damaged_feed();
  trees_ = found.trees;
  has_record_ = true;
  recorded_end_ = found.end;
  skipped_bytes_ = found.skipped_bytes;
  if (found.room_bytes > 0) disk_room_.note(found.room_bytes);

  SlotLoss loss = loss_since(found, lineage);
  if (!find_end_of_feed(found, transaction) && loss == SlotLoss::none) loss = SlotLoss::damage;
  transaction.rollback();
  unstored_before_ = found.unstored_before;
  const bool has_slots_of_other_timeline = found.timeline != timeline_ && !found.slots.empty();
  for (ReplicationSlot& slot : found.slots) {
    if (has_slots_of_other_timeline) slot.furthest_sent = std::min(slot.furthest_sent, found.end);
  }
  const bool is_abandoned = loss != SlotLoss::none;
  if (is_abandoned) abandon_feed(found, loss, timeline_);
  if (!found.segments.empty()) found.segments.back().end = FeedPosition::endless;
  adopt_slots(found.slots);
  log_.resume(found.first_kept, found.end, {found.segments.begin(), found.segments.end()},
              !std::ranges::all_of(found.slots, &ReplicationSlot::is_lost));
  lead_bytes_ = log_.end().last - end_of_write_ahead_log();
  if (!is_abandoned && !has_slots_of_other_timeline) return;
  has_unrecorded_verdict_ = true;
  try {
    record([](FeedRecord&) {});
  } catch (const SqlError& error) {
    spdlog::warn("cannot record for now what has become of the replication slots: {}", error.message);
  }
}

// RP8.
void ReplicationSlots::record_verdict() try {
  const std::unique_lock alone = take_turn();
  if (has_unrecorded_verdict_) record([](FeedRecord&) {});
} catch (const SqlError& error) {
  fail_as_side_commit(error);
}

SlotLoss ReplicationSlots::loss_since(const FeedRecord& record, const log::Lineage& lineage) const {
  if (record.history != history_) return SlotLoss::restore;
  if (lineage.has_gone_back_since(record.timeline)) return SlotLoss::old_copy;
  return record.unproven_release == unproven_release_ ? SlotLoss::none : SlotLoss::unproven_release;
}

// In an outage each holder waits seconds for its refusal, and clients must not queue up for that.
std::unique_lock<io::Mutex> ReplicationSlots::take_turn() {
  while (true) {
    const Status locked = changing_.lock_until(io::after(std::chrono::milliseconds(500)));
    if (locked.ok()) return {changing_, std::adopt_lock};
    if (!locked.is(Code::timed_out)) fail(locked);
    check_for_interrupts();
    require_reachable_log();
  }
}

void ReplicationSlots::require_reachable_log() const {
  if (txn::DatabaseParts::engine_of(*database_).tail().is_cut_off())
    fail(Status(Code::unavailable, "replication slots cannot be changed while the log's keepers are away"));
}

void ReplicationSlots::prepare_start() try {
  log_.leave_gap();
  if (has_record_ && log_.settled() == recorded_end_) return;
  require_reachable_log();
  const std::unique_lock alone = take_turn();
  record([](FeedRecord&) {});
} catch (const SqlError& error) {
  // A consumer must be able to read its backlog while nothing can be written.
  if (!error.state.code.starts_with("53")) throw;
}

// It ends, since no more begin while changes are stored and the guard lasts.
void ReplicationSlots::await_unstored_commits(const FeedLog::StrictOmissions&) const {
  while (log_.is_storing() && log_.has_unstored_commit()) {
    or_fail(io::sleep_for(std::chrono::milliseconds(1)));
    check_for_interrupts();
  }
}

FeedPosition ReplicationSlots::create(ReplicationSlot slot, absl::FunctionRef<void()> at_start) {
  check_slot_name(slot.name);
  const std::unique_lock alone = take_turn();
  const std::vector<ReplicationSlot> others = all();
  if (std::ranges::count(others, slot.name, &ReplicationSlot::name) > 0)
    fail(sqlstate::duplicate_object, R"(replication slot "{}" already exists)", slot.name);
  if (others.size() == max_replication_slots)
    fail(sqlstate::configuration_limit_exceeded, "all {} replication slots are in use",
         max_replication_slots);

  const auto refusal = MemoryRefusal::forbidden();
  begin_segment_if_due();
  // RP9. The gap is recorded first, so that the slot's own snapshot shows its start.
  const FeedLog::StrictOmissions guard(log_);
  log_.start_storing();
  await_unstored_commits(guard);
  log_.leave_gap();
  write_record([](FeedRecord&) {});
  const auto start = [&](FeedPosition position) {
    at_start();
    slot.start = slot.confirmed = position;
  };
  // It fails only while a large transaction commits.
  while (!log_.try_at_standstill(start)) {
    or_fail(io::sleep_for(std::chrono::milliseconds(200)));
    check_for_interrupts();
  }
  {
    const std::lock_guard held(mutex_);
    slots_.erase(slot.name);  // A temporary one whose session has ended.
  }
  record([&](FeedRecord& next) { next.slots.push_back(slot); });
  return slot.start;
}

ReplicationSlot ReplicationSlots::claim(std::string_view name, const ReplicationSlot::Claim& claim) {
  const std::lock_guard held(mutex_);
  const auto found = slots_.find(name);
  const ReplicationSlot::Claim other = found == slots_.end() ? nullptr : found->second.claim.lock();
  if (found == slots_.end() || (found->second.is_temporary && !other))
    fail(sqlstate::undefined_object, R"(replication slot "{}" does not exist)", name);
  if (other && *other != *claim)
    fail(sqlstate::object_in_use, R"(replication slot "{}" is active for PID {})", name, *other);
  if (!other) found->second.claim = claim;
  return found->second;
}

void ReplicationSlots::drop(std::string_view name, int32_t backend_id) {
  const std::unique_lock alone = take_turn();
  const auto own = std::make_shared<const int32_t>(backend_id);
  claim(name, own);
  record([name](FeedRecord& next) {
    std::erase_if(next.slots, [name](const ReplicationSlot& slot) { return slot.name == name; });
  });
}

void ReplicationSlots::require_changes_after(std::string_view name, FeedPosition position) const {
  const std::lock_guard held(mutex_);
  const auto found = slots_.find(name);
  if (found == slots_.end())
    fail(sqlstate::undefined_object, R"(replication slot "{}" has gone with its database)", name);
  const ReplicationSlot& slot = found->second;
  if (slot.is_lost()) {
    SqlError error(
        sqlstate::object_not_in_prerequisite_state,
        fmt::format(R"(replication slot "{}" has lost changes, since {})", name, explain_loss(slot.loss)));
    error.hint = "Drop it, and copy the tables anew.";
    throw error;
  }
  // As when a lost slot is made anew under its name, and its consumer goes on as if nothing had happened.
  if (position >= start_of_feed && position < slot.start) {
    SqlError error(
        sqlstate::object_not_in_prerequisite_state,
        fmt::format(R"(requested starting point {} is before {}, where replication slot "{}" was made)",
                    to_string(position), to_string(slot.start), name));
    error.hint = "Copy the tables anew, or start at 0/0 to do without the changes in between.";
    throw error;
  }
}

// RP9.
void ReplicationSlots::require_complete_from(FeedPosition position, const Publication& publication) const {
  const std::lock_guard held(mutex_);
  const auto unstored = unstored_before_.find(publication.id);
  if (unstored == unstored_before_.end() || position > unstored->second) return;
  SqlError error(sqlstate::object_not_in_prerequisite_state,
                 fmt::format(R"(publication "{}" may lack changes, since it did not exist at {})",
                             publication.name, to_string(position)));
  error.hint = fmt::format("Copy the tables anew, or start at {} to do without those changes.",
                           to_string(FeedPosition{raw(unstored->second) + 1}));
  throw error;
}

bool ReplicationSlots::may_follow_omissions(FeedPosition position) const {
  Transaction transaction(*database_);
  or_fail(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  const std::deque<FeedLog::Segment> segments = log_.segments();
  for (const FeedLog::Segment& segment : segments)
    or_fail(transaction.lock_tree(segment.tree, LockMode::shared));
  if (position <= log_.first_kept()) return true;
  const View view = or_fail(transaction.view());
  const auto first = std::ranges::lower_bound(segments, position, {}, &FeedLog::Segment::end);
  return std::any_of(first, std::ranges::next(first, 2, segments.end()),
                     [&](const FeedLog::Segment& segment) {  // FL3.
                       return has_only_omissions(view, segment.tree, position);
                     });
}

void ReplicationSlots::admit_consumer(const ReplicationSlot& slot, FeedPosition position,
                                      std::span<const Publication* const> publications) {
  require_changes_after(slot.name, position);
  // A large commit holds settled() back, while the positions of snapshots pass it.
  if (raw(position) > log_.end().last)
    fail(sqlstate::object_not_in_prerequisite_state, "requested starting point {} is ahead of this server",
         to_string(position));
  // A few bytes more hold no commit. They are the gaps of RP9.
  if (position > slot.furthest_sent && raw(position) - raw(slot.furthest_sent) > sizeof(FeedHeader)) {
    SqlError error(
        sqlstate::object_not_in_prerequisite_state,
        fmt::format(
            R"(requested starting point {} is beyond {}, the most that replication slot "{}" has sent)",
            to_string(position), to_string(slot.furthest_sent), slot.name));
    error.hint =
        "If a copy of the storage nodes' directories was put back, drop the slot and copy the tables anew.";
    throw error;
  }
  // A consumer may have confirmed a snapshot's position, which can lie between the two writes of FL5.
  if (position > slot.confirmed ||
      (position == slot.confirmed && position > slot.start && may_follow_omissions(position))) {
    for (const Publication* publication : publications) require_complete_from(position, *publication);
  }
  if (slot.furthest_sent == FeedPosition::endless) return;
  const std::unique_lock alone = take_turn();
  record([&](FeedRecord& next) {
    for (ReplicationSlot& each : next.slots) {
      if (each.name == slot.name) each.furthest_sent = FeedPosition::endless;
    }
  });
}

void ReplicationSlots::note_new(const Publication& publication, const FeedLog::StrictOmissions& guard) try {
  if (!log_.is_storing()) return;  // Any slot will start later.
  await_unstored_commits(guard);
  const std::unique_lock alone = take_turn();
  const FeedPosition unstored = log_.leave_gap();
  record([&](FeedRecord& next) { next.unstored_before[publication.id] = unstored; });
} catch (const SqlError& error) {
  fail_as_side_commit(error);
}

void ReplicationSlots::note_dropped(const Publication& publication) {
  const auto refusal = MemoryRefusal::forbidden();
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(mutex_);
  Publication& all = dropped_[publication.parent];
  all.has_all_tables |= publication.has_all_tables;
  std::set tables(all.tables.begin(), all.tables.end());
  tables.insert(publication.tables.begin(), publication.tables.end());
  all.tables.assign(tables.begin(), tables.end());
}

Publication ReplicationSlots::dropped_publications(ObjectId database) const {
  const std::lock_guard held(mutex_);
  const auto found = dropped_.find(database);
  Publication all = found == dropped_.end() ? Publication() : found->second;
  all.parent = database;
  return all;
}

void ReplicationSlots::confirm(std::string_view name, FeedPosition position) {
  const std::lock_guard held(mutex_);
  if (const auto found = slots_.find(name); found != slots_.end() && !found->second.is_lost())
    found->second.confirmed = std::max(found->second.confirmed, position);
}

void ReplicationSlots::show_stream(std::string_view name, const std::optional<StreamProgress>& progress) {
  const std::lock_guard held(mutex_);
  if (const auto found = slots_.find(name); found != slots_.end()) found->second.stream = progress;
}

std::vector<ReplicationSlot> ReplicationSlots::all() const {
  const std::lock_guard held(mutex_);
  std::vector<ReplicationSlot> slots;
  for (const auto& [name, slot] : slots_) {
    if (!slot.is_temporary || !slot.claim.expired()) slots.push_back(slot);
  }
  return slots;
}

void ReplicationSlots::lose_by_repair(ObjectId database, absl::FunctionRef<void()> commit) {
  const std::lock_guard alone(changing_);
  if (!trees_.empty()) record([database](FeedRecord& next) { next.lose_slots(SlotLoss::repair, database); });
  commit();
}

bool ReplicationSlots::give_up_tree(TreeId tree) {
  const std::lock_guard alone(changing_);
  if (std::ranges::count(trees_, tree) == 0) return false;
  const auto await_commits = [this](FeedPosition until) {
    while (!log_.try_to_end_former_segment() || log_.settled() < until)
      or_fail(io::sleep_for(std::chrono::milliseconds(10)));
  };
  const auto drop_until = [&](FeedPosition end) {
    await_commits(end);
    record([end](FeedRecord& next) { next.drop_segments_until(end, SlotLoss::damage); });
  };
  await_commits({});
  if (!log_.segments().empty() && log_.segments().back().tree == tree) {
    if (log_.segments().size() == feed_trees) drop_until(log_.segments().front().end);
    begin_segment();
    await_commits({});
  }
  for (const FeedLog::Segment& segment : log_.segments()) {
    if (segment.tree == tree) drop_until(segment.end);
  }
  empty_trees_.erase(tree);
  make_empty(tree);
  return true;
}

void ReplicationSlots::tidy(uint64_t limit_bytes, absl::FunctionRef<bool(ObjectId)> database_exists) {
  const std::lock_guard alone(changing_);
  if (!has_record_) return;
  limit_bytes_ = limit_bytes;
  measure_rate();
  if (log_.try_to_end_former_segment()) keep_pace();
  if (log_.is_storing()) log_.leave_gap();  // RP9: a stream that has caught up is then beyond such commits.
  measured_.until = log_.settled();         // Beyond what was skipped.
  record([&](FeedRecord& next) {
    std::erase_if(next.slots, [&](const ReplicationSlot& slot) { return !database_exists(slot.database); });
    FeedPosition needed = next.end;
    for (const ReplicationSlot& slot : next.slots) {
      if (!slot.is_lost()) needed = std::min(needed, slot.confirmed);
    }
    std::erase_if(next.unstored_before, [needed](const auto& entry) { return entry.second < needed; });
    for (const FeedLog::Segment& segment : next.segments) {  // RP4.
      if (segment.end <= next.end && stored_bytes_after(segment.end) >= limit_bytes)
        needed = std::max(needed, segment.end);
    }
    next.drop_segments_until(needed, SlotLoss::fell_behind);
  });
  const std::deque<FeedLog::Segment> segments = log_.segments();
  for (const TreeId tree : trees_) {
    if (std::ranges::count(segments, tree, &FeedLog::Segment::tree) == 0) make_empty(tree);
  }
  begin_segment_if_due();
}

void ReplicationSlots::measure_rate() {
  constexpr double memory_s = 60;
  const io::Instant now = io::now();
  const double seconds = io::to_seconds(now - std::exchange(measured_.at, now));
  if (measured_.until == FeedPosition::endless || seconds <= 0) return;
  const double fading = std::exp(-seconds / memory_s);
  measured_.bytes = measured_.bytes * fading + static_cast<double>(stored_bytes_after(measured_.until));
  measured_.seconds = measured_.seconds * fading + seconds;
  stored_bytes_a_second_ = measured_.bytes / measured_.seconds;
}

std::optional<uint64_t> ReplicationSlots::seconds_left(const ReplicationSlot& slot) const {
  const double rate = stored_bytes_a_second_;
  if (slot.is_lost() || rate < 1) return std::nullopt;
  const uint64_t limit = limit_bytes_;
  return static_cast<uint64_t>(
      static_cast<double>(limit - std::min(limit, stored_bytes_after(slot.confirmed))) / rate);
}

uint64_t ReplicationSlots::end_of_write_ahead_log() const {
  return raw(txn::DatabaseParts::engine_of(*database_).tail().durable());
}

// RP10. All segments but the last have ended, so the skip lies in that one.
void ReplicationSlots::keep_pace() {
  const auto behind_bytes = static_cast<int64_t>(end_of_write_ahead_log() + lead_bytes_ - log_.end().last);
  if (behind_bytes < static_cast<int64_t>(least_skip_bytes)) return;
  const std::deque<FeedLog::Segment> segments = log_.segments();
  if (!segments.empty()) {
    const std::lock_guard held(mutex_);
    skipped_bytes_[segments.back().tree] += behind_bytes;
  }
  log_.skip(behind_bytes);
}

uint64_t ReplicationSlots::stored_bytes_after(FeedPosition position) const {
  const FeedPosition settled = log_.settled();
  const std::deque<FeedLog::Segment> segments = log_.segments();
  FeedPosition begin = log_.first_kept();
  uint64_t bytes = 0;
  const std::lock_guard held(mutex_);
  for (const FeedLog::Segment& segment : segments) {
    const FeedPosition end = std::max(begin, std::min(segment.end, settled));
    const uint64_t whole = raw(end) - raw(begin);
    const auto skipped = skipped_bytes_.find(segment.tree);
    const uint64_t stored = whole - (skipped == skipped_bytes_.end() ? 0 : std::min(whole, skipped->second));
    if (end > position) bytes += std::min(stored, raw(end) - raw(position));
    begin = end;
  }
  return bytes;
}

// The gap of an abandoned feed counts too, so no new slot goes on in a damaged tree.
void ReplicationSlots::begin_segment_if_due() {
  if (!log_.try_to_end_former_segment()) return;
  const std::deque<FeedLog::Segment> segments = log_.segments();
  const uint64_t kept_bytes = stored_bytes_after({});
  const FeedPosition last_begin = segments.size() > 1 ? segments[segments.size() - 2].end : log_.first_kept();
  const uint64_t full_bytes = std::max(kept_bytes / 5, std::min(least_segment_bytes, limit_bytes_ / 4));
  if (segments.empty() || (stored_bytes_after(last_begin) > full_bytes && segments.size() < feed_trees))
    begin_segment();
}

void ReplicationSlots::begin_segment() {
  TreeId tree{};
  record([&](FeedRecord& next) {  // RP2.
    const size_t index = next.segments.empty() ? 0
                                               : std::ranges::find(next.trees, next.segments.back().tree) -
                                                     next.trees.begin() + 1;
    tree = next.trees[index % feed_trees];
    if (!trees_.empty()) make_empty(tree);
    // The range of the first segment takes in all that was skipped before it.
    next.skipped_bytes[tree] = next.segments.empty() ? raw(next.end) - raw(next.first_kept) : 0;
    next.segments.push_back({tree});
  });
  empty_trees_.erase(tree);
  log_.begin_segment(tree);
  log_.try_to_end_former_segment();
}

void ReplicationSlots::make_empty(TreeId tree) {
  if (empty_trees_.contains(tree)) return;
  const ChargedTo nobody(nullptr);
  Transaction transaction(*database_);
  or_fail(transaction.begin({.isolation = Isolation::read_committed}));
  const Result<bool> has_rows = [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(tree));
    return cursor.next();
  }();
  if (!has_rows.status().is(Code::corrupt)) or_fail(has_rows.status());
  if (!has_rows.ok() || *has_rows) or_fail(transaction.truncate_tree(tree));
  or_fail(as_side_commit(transaction.commit()));
  empty_trees_.insert(tree);
}

void ReplicationSlots::record(absl::FunctionRef<void(FeedRecord&)> change) {
  const auto refusal = MemoryRefusal::forbidden();
  write_record(change);
  if (std::ranges::all_of(all(), &ReplicationSlot::is_lost)) log_.stop_storing();
}

// If the commit fails, the next primary may still find this record. So nothing is given up that either needs.
void ReplicationSlots::write_record(absl::FunctionRef<void(FeedRecord&)> change) {
  const auto refusal = MemoryRefusal::forbidden();
  const ChargedTo nobody(nullptr);
  Transaction transaction(*database_);
  or_fail(transaction.begin({.isolation = Isolation::read_committed}));
  const std::deque<FeedLog::Segment> segments = log_.segments();
  const uint64_t room_bytes = disk_room_.bytes();
  FeedPosition end = std::max(log_.settled(), recorded_end_.load());
  if (!has_record_) {  // RP10. No commit stores anything yet, so none need be settled.
    lead_bytes_ = raw(start_of_feed) + first_skip_bytes;
    keep_pace();
    end = FeedPosition{log_.end().last.load()};
  }
  FeedRecord next{.history = history_,
                  .timeline = timeline_,
                  .unproven_release = unproven_release_,
                  .room_bytes = room_bytes == 0 ? 0 : room_bytes | (unit_of_recorded_room_bytes - 1),
                  .first_kept = log_.first_kept(),
                  .end = end,
                  .trees = trees_,
                  .segments = {segments.begin(), segments.end()},
                  .unstored_before = unstored_before_,
                  .skipped_bytes = skipped_bytes_,
                  .slots = all()};
  while (next.trees.size() < feed_trees) next.trees.push_back(or_fail(transaction.create_tree()));
  change(next);
  std::string bytes = next.encode();
  if (bytes != std::exchange(recorded_, {})) or_fail(transaction.put(first_tree, FeedRecord::key(), bytes));
  or_fail(transaction.commit());

  recorded_ = std::move(bytes);
  has_unrecorded_verdict_ = false;
  has_record_ = true;
  recorded_end_ = next.end;
  trees_ = next.trees;
  {
    const std::lock_guard held(mutex_);
    unstored_before_ = next.unstored_before;
    skipped_bytes_ = next.skipped_bytes;
  }
  adopt_slots(next.slots);  // First, since a reader that misses a segment must find its slot lost.
  for (const FeedLog::Segment& segment : segments) {
    if (segment.tree == next.segments.front().tree) break;
    log_.drop_first_segment();
  }
  for (const ReplicationSlot& slot : next.slots)
    CHECK(slot.is_lost() || (slot.confirmed >= log_.first_kept() && log_.is_storing()));  // RP1 and RP5.
}

// Claims and confirmations may have come since the record was made.
void ReplicationSlots::adopt_slots(const std::vector<ReplicationSlot>& recorded) {
  const std::lock_guard held(mutex_);
  std::erase_if(slots_, [&](const auto& entry) {
    return std::ranges::count(recorded, entry.first, &ReplicationSlot::name) == 0;
  });
  for (const ReplicationSlot& slot : recorded) {
    ReplicationSlot& own = slots_.try_emplace(slot.name, slot).first->second;
    if (slot.is_lost()) own.loss = slot.loss;
    own.furthest_sent = slot.furthest_sent;
  }
}

}  // namespace spillway::sql
