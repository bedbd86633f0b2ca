// The one record, in the catalog's tree, from which a new primary learns the change feed's slots and
// segments.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "log/protocol/lineage.h"
#include "sql/feed/feed_log.h"

namespace spillway::sql {

inline constexpr FeedPosition start_of_feed{16 * MiB};  // Consumers take zero for no position.

struct ReplicationSlot {
  // The id of the session that uses the slot. Nobody else may, for as long as that keeps the pointer.
  using Claim = std::shared_ptr<const int32_t>;
  // The numbers are stored.
  enum class Loss : uint8_t { none, fell_behind, restore, repair, damage, old_copy, unproven_release };

  bool is_lost() const { return loss != Loss::none; }

  std::string name;
  ObjectId database{};
  bool is_temporary = false;  // It goes with its claim, and is not stored.
  FeedPosition start{};       // Where it was made. Zero if that was before 0.4.0.
  FeedPosition confirmed{};
  // RP7. No consumer of this log can have come further.
  FeedPosition furthest_sent = FeedPosition::endless;
  Loss loss = Loss::none;
  Claim::weak_type claim = {};
};

// The part of the feed that 0.3.0 wrote, which has no trace of the changes that no publication had.
struct OldBacklog {
  FeedPosition end{};
  std::set<std::pair<ObjectId, std::string>> publications;  // All that there were then, with their databases.
};

struct FeedRecord {
  std::string encode() const;
  // It also reads the record of 0.3.0. Fails with XX001.
  static FeedRecord decode(Bytes bytes);

  // Of one database, or of all.
  void lose_slots(ReplicationSlot::Loss why, std::optional<ObjectId> database = std::nullopt);
  // Drops the segments that end there or before, and loses the slots that need them.
  void drop_segments_until(FeedPosition position, ReplicationSlot::Loss why);

  std::optional<log::TimelineId> history;  // Of the log that it was written to. 0.3.0 did not record that.
  log::TimelineId timeline{};
  std::string unproven_release;  // That note of the engine, at the time.
  uint64_t room_bytes = 0;       // See DiskRoom.
  FeedPosition first_kept{};
  FeedPosition end{};
  std::vector<TreeId> trees;
  std::vector<FeedLog::Segment> segments;
  OldBacklog old_backlog;
  std::vector<ReplicationSlot> slots;
};

}  // namespace spillway::sql
