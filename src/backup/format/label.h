// A backup has one part on each machine that holds it, and each part is a directory with some of the shards.
// Its plan is written first and its label last. docs/internals/backup-format.md describes the files.
//   BL1. A backup is complete when all its parts have labels, and those name the same position and time.
//        It stays so when a machine loses its part, and can be restored while each shard is in some other.
//   BL2. The redo of a part has no gap from the `as_of` of each of its pieces up to that position, and no
//        piece shows a change at or after that position.
//   BL3. A part is marked as unfinished before it gets its plan. The marks go once the backup is complete,
//        and before anybody is told so. A missing label proves nothing: it may have been lost since.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "io/network.h"
#include "io/tasks/clock.h"
#include "log/protocol/lineage.h"
#include "page/tick.h"
#include "storage/placement/shards.h"

namespace spillway::backup {

// Random. Every file of a backup bears it, so that none is taken for that of another.
enum class BackupId : uint64_t {};

inline constexpr std::string_view plan_file_name = "plan";
inline constexpr std::string_view label_file_name = "label";
// Says of which log the pieces and the redo were made so far (PV1).
inline constexpr std::string_view point_file_name = "history";
// An empty file, which says that nobody relies on the backup yet (BL3).
inline constexpr std::string_view unfinished_mark_name = "unfinished";
// Says that the backup is about to be removed. It is empty, or on a full disk the renamed point file.
inline constexpr std::string_view expiry_mark_name = "expired";

struct BackupPlan {
  BackupId id{};
  ClusterId cluster{};
  storage::Layout layout;
  uint32_t part = 0;
  uint16_t part_count = 1;
  uint16_t extra_copies = 0;  // Each shard is also in so many of the parts that follow its own.
  Lsn began_at{};
  // An incremental backup has only the pages that have changed since its base, which lies beside it. A part
  // whose machine has lost the base has none, and so has all its pages.
  BackupId base{};
  std::string base_name;

  bool is_valid() const;
  bool is_incremental() const { return base != BackupId{}; }
  // Zero for the part whose own shard it is, one for the part that follows that, and so on.
  size_t rank_for(storage::Shard shard) const {
    return (part + part_count - shard % part_count) % part_count;
  }
  storage::ShardSet shards() const;
  BackupPlan for_part(size_t index) const;
  BackupPlan without_base() const;

  static Result<BackupPlan> decode(Bytes file);
  static auto fields(auto& p) {
    return std::tie(p.id, p.cluster, p.layout, p.part, p.part_count, p.extra_copies, p.began_at, p.base,
                    p.base_name);
  }
  bool operator==(const BackupPlan&) const = default;
};

// The file with the pages of one extent. They have every change before `as_of`, and perhaps later ones.
struct PieceName {
  storage::ExtentId extent{};
  Lsn as_of{};

  std::string to_string() const;
  static std::optional<PieceName> parse(std::string_view name);
  bool operator==(const PieceName&) const = default;
};

// The file with the part's redo from one stretch of the log.
struct SegmentName {
  Lsn start{};
  Lsn end{};

  std::string to_string() const;
  static std::optional<SegmentName> parse(std::string_view name);
  bool operator==(const SegmentName&) const = default;
};

// An empty file, which says that expiry has removed another backup from beside this one.
struct Tombstone {
  Lsn began_at{};
  BackupId backup{};
  uint32_t directory = 0;  // A checksum of its path and birth. A copy elsewhere says nothing.

  std::string to_string() const;
  static std::optional<Tombstone> parse(std::string_view name);
  auto operator<=>(const Tombstone&) const = default;
};

// Whether a backup may have a file of that name, finished or not.
bool is_file_of_backup(std::string_view name);

Result<log::TimelinePoint> decode_point_file(Bytes file);

struct BackupLabel {
  BackupPlan plan;
  Lsn position{};
  io::WallTime taken_at;  // It has no later commit.
  uint64_t size_bytes = 0;
  std::vector<PieceName> pieces;  // In the order of their extents.
  std::vector<SegmentName> segments;
  log::Lineage lineage;
  // The rest is zero or empty in a label of format 2.
  page::ClusterTime cluster_time;  // Of the last tick before its end.
  // Who can confirm the end of the archive, and where their keys are if `spillway up` made the cluster.
  std::vector<io::Address> keepers;
  std::string cluster_directory;
  // The rest is empty or zero before format 5. The head of users and orders comes from the witnesses, so it
  // shows whether a store has forged those rows (docs/internals/signed-head.md). Only a primary reads it.
  std::string signed_head;
  uint32_t birth = 0;  // Of the part's directory. A copy of that has another (RC4).

  log::TimelinePoint point() const { return lineage.point_at(position); }
  // The time for people, in whole milliseconds. It has every commit that was acknowledged a millisecond
  // before.
  io::WallTime as_of() const;
  // Whether the storage nodes are known to have had machines of their own. Others could read the master secret,
  // or the cluster had none.
  bool is_of_separate_machines() const;
  const PieceName* find_piece(storage::ExtentId extent) const;

  static Result<BackupLabel> decode(Bytes file);
  static auto fields(auto& l) {
    return std::tie(l.plan, l.position, l.taken_at, l.size_bytes, l.pieces, l.segments, l.lineage,
                    l.cluster_time, l.keepers, l.cluster_directory, l.signed_head, l.birth);
  }
};

}  // namespace spillway::backup
