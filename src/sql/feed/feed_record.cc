#include "sql/feed/feed_record.h"

#include <algorithm>

#include "base/codec.h"

namespace spillway::sql {
namespace {

// The record of 0.3.0 begins with `first_kept`, which is never this.
constexpr FeedPosition mark_of_second_format = FeedPosition::endless;

}  // namespace

std::string FeedRecord::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.put(mark_of_second_format)
      .put(history.value())
      .put(timeline)
      .put_sized(unproven_release)
      .put(room_bytes);
  out.put(first_kept).put(end).put_vector(trees).put_vector(segments);
  out.put(old_backlog.end).put(static_cast<uint32_t>(old_backlog.publications.size()));
  for (const auto& [database, name] : old_backlog.publications) out.put(database).put_sized(name);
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
  record.first_kept = in.get<FeedPosition>();
  const bool is_first_format = record.first_kept != mark_of_second_format;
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
  if (!is_first_format) {
    record.old_backlog.end = in.get<FeedPosition>();
    for (auto count = in.get<uint32_t>(); count > 0 && in.ok(); --count)
      record.old_backlog.publications.insert({in.get<ObjectId>(), std::string(in.get_sized())});
  }
  while (in.ok() && !in.at_end()) {
    ReplicationSlot slot{.name = std::string(in.get_sized()),
                         .database = in.get<ObjectId>(),
                         .confirmed = in.get<FeedPosition>()};
    if (!is_first_format) {
      slot.start = in.get<FeedPosition>();
      slot.furthest_sent = in.get<FeedPosition>();
      slot.loss = in.get<ReplicationSlot::Loss>();
    }
    if (slot.loss > ReplicationSlot::Loss::unproven_release) in.fail();
    record.slots.push_back(std::move(slot));
  }
  if (!in.ok()) fail_damaged_feed();
  record.drop_segments_until({}, ReplicationSlot::Loss::fell_behind);
  return record;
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

}  // namespace spillway::sql
