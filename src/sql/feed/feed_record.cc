#include "sql/feed/feed_record.h"

#include <algorithm>

#include "base/codec.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"
#include "txn/history/snapshots.h"

namespace spillway::sql {
namespace {

// The record of 0.3.0 begins with `first_kept`, which is never one of these.
constexpr FeedPosition mark_of_second_format = FeedPosition::endless;
constexpr FeedPosition mark_of_third_format{UINT64_MAX - 1};

// 0.4.0 kept where the changes of 0.3.0 end, and the publications of that time.
void skip_old_backlog(Decoder& in) {
  in.get<FeedPosition>();
  for (auto count = in.get<uint32_t>(); count > 0 && in.ok(); --count) {
    in.get<ObjectId>();
    in.get_sized();
  }
}

FeedPosition last_end_in(TreeId segment, const View& view) {
  FeedPosition last{};
  for (uint8_t stripe = 0; stripe < feed_stripes; ++stripe) {
    const std::string begin = piece_key(stripe, start_of_feed);
    const std::string end = piece_key(stripe, FeedPosition::endless);
    Cursor cursor = or_fail(view.scan(segment, {begin, end}, Direction::backward));
    if (or_fail(cursor.next())) last = std::max(last, end_of_piece(cursor.key()));
  }
  return last;
}

}  // namespace

std::string FeedRecord::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.put(mark_of_third_format).put(history).put(timeline).put_sized(unproven_release).put(room_bytes);
  out.put(first_kept).put(end).put_vector(trees).put_vector(segments);
  out.put(static_cast<uint32_t>(unstored_before.size()));
  for (const auto& [publication, position] : unstored_before) out.put(publication).put(position);
  out.put(static_cast<uint32_t>(skipped_bytes.size()));
  for (const auto& [tree, skipped] : skipped_bytes) out.put(tree).put(skipped);
  for (const ReplicationSlot& slot : slots) {
    if (!slot.is_temporary)
      out.put_sized(slot.name)
          .put(slot.database)
          .put(slot.confirmed)
          .put(slot.start)
          .put(slot.furthest_sent)
          .put(slot.loss);
  }
  return bytes;
}

FeedRecord FeedRecord::decode(Bytes bytes) {
  FeedRecord record{.room_bytes = UINT64_MAX};
  Decoder in(bytes);
  const auto mark = in.get<FeedPosition>();
  const bool is_first_format = mark < mark_of_third_format;
  record.first_kept = mark;
  if (!is_first_format) {
    record.history = in.get<log::TimelineId>();
    record.timeline = in.get<log::TimelineId>();
    record.unproven_release = in.get_sized();
    record.room_bytes = in.get<uint64_t>();
    record.first_kept = in.get<FeedPosition>();
  }
  record.end = in.get<FeedPosition>();
  record.trees = in.get_vector<TreeId>();
  record.segments = in.get_vector<FeedLog::Segment>();
  if (mark == mark_of_second_format) skip_old_backlog(in);
  for (auto count = mark == mark_of_third_format ? in.get<uint32_t>() : 0; count > 0 && in.ok(); --count)
    record.unstored_before.insert({in.get<ObjectId>(), in.get<FeedPosition>()});
  for (auto count = mark == mark_of_third_format ? in.get<uint32_t>() : 0; count > 0 && in.ok(); --count)
    record.skipped_bytes.insert({in.get<TreeId>(), in.get<uint64_t>()});
  while (in.ok() && !in.at_end()) {
    ReplicationSlot slot{.name = std::string(in.get_sized()),
                         .database = in.get<ObjectId>(),
                         .confirmed = in.get<FeedPosition>()};
    if (!is_first_format) {
      slot.start = in.get<FeedPosition>();
      slot.furthest_sent = in.get<FeedPosition>();
      slot.loss = in.get<ReplicationSlot::Loss>();
    }
    if (slot.loss > ReplicationSlot::Loss::old_version) in.fail();
    // 0.3.0 left no trace of a write that no publication had, so nothing tells whether the slot lacks one.
    if (slot.start == FeedPosition{} && !slot.is_lost()) slot.loss = ReplicationSlot::Loss::old_version;
    record.slots.push_back(std::move(slot));
  }
  if (!in.ok()) fail_damaged_feed();
  record.drop_segments_until({}, ReplicationSlot::Loss::fell_behind);
  return record;
}

std::string FeedRecord::key() { return record_key(RecordKind::replication_slots, {}); }

void FeedRecord::find_end(const View& view) {
  for (FeedLog::Segment& segment : segments) {
    if (segment.end == FeedPosition::endless) segment.end = std::max(end, last_end_in(segment.tree, view));
    end = std::max(end, segment.end);
  }
}

void FeedRecord::lose_slots(ReplicationSlot::Loss why, std::optional<ObjectId> database) {
  for (ReplicationSlot& slot : slots) {
    if (!slot.is_lost() && slot.database == database.value_or(slot.database)) slot.loss = why;
  }
}

void FeedRecord::drop_segments_until(FeedPosition position, ReplicationSlot::Loss why) {
  for (; segments.size() > 1 && segments.front().end <= position; segments.erase(segments.begin()))
    first_kept = std::max(first_kept, segments.front().end);
  for (ReplicationSlot& slot : slots) {
    if (!slot.is_lost() && (slot.confirmed < first_kept || segments.empty())) slot.loss = why;
  }
}

// A commit stores its omissions last, so the first change tells.
bool has_only_omissions(const View& view, TreeId segment, FeedPosition end) {
  std::string piece;
  for (uint8_t stripe = 0; stripe < feed_stripes; ++stripe) {
    if (!or_fail(view.get(segment, piece_key(stripe, end), piece))) continue;
    if (Decoder pointer(piece); pointer.get<FeedPointer>().mark == FeedPointer().mark) {
      const std::string first = named_piece_key(pointer.rest(), 0);
      if (!or_fail(view.get(segment, first, piece))) fail_damaged_feed();
    }
    Decoder in(piece);
    in.get<uint32_t>();
    in.get<FeedHeader>();
    const bool is_one_letter = in.get<uint32_t>() == sizeof(DescriptionId) + 1;
    const auto id = in.get<DescriptionId>();
    return is_one_letter && id != DescriptionId::gap && id != DescriptionId::message;
  }
  return false;
}

// In a transaction of its own, since the locks of a long one would keep the feed's trees from being emptied.
FeedPosition feed_position_of(Database& database, std::optional<Snapshot> snapshot) {
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::snapshot, .read_only = true}));
  if (snapshot) or_fail(transaction.import_snapshot(std::move(*snapshot)));
  std::string bytes;
  const bool has_record = or_fail(transaction.get(first_tree, FeedRecord::key(), bytes));
  const View view = or_fail(transaction.view());
  if (!has_record) return FeedPosition{raw(start_of_feed) + raw(or_fail(view.export_snapshot())->position)};
  FeedRecord record = FeedRecord::decode(bytes);
  record.find_end(view);
  return record.end;
}

}  // namespace spillway::sql
