// The one record, in the catalog's tree, from which a new primary learns the change feed's slots and
// segments.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/protocol/lineage.h"
#include "spillway/transaction.h"
#include "sql/feed/feed_log.h"
#include "sql/feed/stream_progress.h"

namespace spillway::sql {

inline constexpr FeedPosition start_of_feed{16 * MiB};  // Consumers take zero for no position.

struct ReplicationSlot {
  // The id of the session that uses the slot. Nobody else may, for as long as that keeps the pointer.
  using Claim = std::shared_ptr<const int32_t>;
  // The numbers are stored.
  enum class Loss : uint8_t {
    none,
    fell_behind,
    restore,
    repair,
    damage,
    old_copy,
    unproven_release,
    old_version
  };

  bool is_lost() const { return loss != Loss::none; }

  std::string name;
  ObjectId database{};
  bool is_temporary = false;  // It goes with its claim, and is not stored.
  FeedPosition start{};       // Where it was made. Zero if 0.3.0 made it.
  FeedPosition confirmed{};
  // RP7. No consumer of this log can have come further.
  FeedPosition furthest_sent = FeedPosition::endless;
  Loss loss = Loss::none;
  Claim::weak_type claim = {};
  std::optional<StreamProgress> stream = {};  // While the session with the claim streams. It is not stored.
};

struct FeedRecord {
  std::string encode() const;
  // It also reads the records of 0.3.0 and 0.4.0. Fails with XX001.
  static FeedRecord decode(Bytes bytes);
  static std::string key();

  // Moves `end`, and that of each open segment, to the last commit that the view shows.
  void find_end(const View& view);

  // Of one database, or of all.
  void lose_slots(ReplicationSlot::Loss why, std::optional<ObjectId> database = std::nullopt);
  // Drops the segments that end there or before, and loses the slots that need them.
  void drop_segments_until(FeedPosition position, ReplicationSlot::Loss why);

  log::TimelineId history{};  // Of the log that it was written to.
  log::TimelineId timeline{};
  std::string unproven_release;  // That note of the engine, at the time.
  uint64_t room_bytes = 0;       // See DiskRoom.
  FeedPosition first_kept{};
  FeedPosition end{};
  std::vector<TreeId> trees;
  std::vector<FeedLog::Segment> segments;
  // RP9. For each new publication, the last position at which a commit before it has stored nothing.
  std::map<ObjectId, FeedPosition> unstored_before;
  std::map<TreeId, uint64_t> skipped_bytes;  // RP10. In the range of each segment.
  std::vector<ReplicationSlot> slots;
};

// Whether that segment's tree has a transaction that ends there, and it has nothing but omissions.
bool has_only_omissions(const View& view, TreeId segment, FeedPosition end);

// The position of that snapshot or of a new one, on a primary or a standby. The snapshot shows every commit
// that ends there or before, and none that ends later. While there is no record, it is the snapshot's place in the
// write-ahead log, and the first record begins beyond that (RP10).
FeedPosition feed_position_of(Database& database, std::optional<Snapshot> snapshot = std::nullopt);

}  // namespace spillway::sql
