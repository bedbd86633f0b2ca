// The files of a log archive: <archive>/<cluster>/<node>/<position of the first chunk>-<timeline>. Each
// is a series of chunks of one timeline, without gaps. archive_format.cc describes them.
#pragma once

#include <optional>
#include <string>

#include "backup/format/packed_log.h"
#include "backup/format/redo_segment.h"
#include "base/formats.h"
#include "io/tasks/clock.h"
#include "log/protocol/lineage.h"
#include "page/tick.h"
#include "storage/placement/shards.h"

namespace spillway::backup {

// A file ends with the chunk that crosses a multiple of this in the log, or of a fraction of a small log.
inline constexpr uint64_t archive_file_bytes = 64 * MiB;
// So no file reaches further than this beyond its start.
inline constexpr uint64_t archive_file_reach = archive_file_bytes + 2 * page::max_group_bytes;

// In a bucket, one keeper at a time adds to this directory, which stands in the place of a node's.
inline constexpr std::string_view shared_log_name = "log";

// One without log says that the node did not see the log from its position up to the next chunk.
struct ArchiveChunk {
  // The size of the whole chunk follows from its first `frame_bytes`.
  static constexpr size_t frame_bytes = 32;

  Lsn start{};
  io::WallTime stamp;  // When the node read it, by its own clock. It dates only log that has no ticks.
  Bytes groups;        // Only in files from before version 4. The others have `packed`.
  std::optional<PackedLog> packed;
  Bytes encoded;  // The whole chunk, if it has been read.

  Lsn end() const { return start + (packed ? packed->log_bytes : groups.size()); }
  bool has_log() const { return end() != start; }

  // It is added to a file once the node has a later one, so that the loss of that one shows.
  static ArchiveChunk trailer(io::WallTime now) { return {max_lsn, now}; }
  bool is_trailer() const { return start == max_lsn && !has_log(); }

  void write(ClusterId cluster, std::string& out) const;
  static Status write_packed(const LogPacker& log, ClusterId cluster, io::WallTime stamp,
                             const io::MasterKeys& keys, std::string& out, PackingWorkers helpers = {});
  // Nothing at the end of the file, or where it is torn or damaged. It looks at no other sections than those
  // of the `checked` shards.
  static std::optional<ArchiveChunk> read(ClusterId cluster, Decoder& in,
                                          const storage::ShardSet& checked = storage::ShardSet::all());
  // The next intact one, after any damage. It and all before it are removed from `unread`.
  static std::optional<ArchiveChunk> find(ClusterId cluster, Bytes& unread);
  // The same, but it gives up once it has checked `spare_bytes` in vain. A forged file may consist of nothing
  // but headers, each of which claims all the rest.
  static std::optional<ArchiveChunk> find(ClusterId cluster, Bytes& unread, uint64_t& spare_bytes,
                                          const storage::ShardSet& checked);
};

// What the name of a file says of its timeline. All is zero for log from before there were any.
struct ArchivedTimeline {
  log::TimelineId history{};
  log::TimelineId parent{};
  log::TimelineId id{};
  Lsn start{};

  // The one that has the byte at `position`.
  static ArchivedTimeline at(const log::Lineage& lineage, Lsn position);
  auto operator<=>(const ArchivedTimeline&) const = default;
};

struct ArchiveFileName {
  static constexpr uint32_t present_version = formats::archive.version;

  Lsn start{};
  uint32_t attempt = 0;  // No file is ever written again, so a second one with the same start is numbered.
  ArchivedTimeline timeline;
  uint32_t version = present_version;
  uint64_t log_bytes = 0;  // Only if it was written whole, as in a bucket.

  bool has_ticks() const { return version > 1; }
  bool is_packed() const { return version > 3; }
  // It ends before this position.
  Lsn reach() const { return start + (log_bytes == 0 ? archive_file_reach : log_bytes + 1); }
  std::string to_string() const;
  static std::optional<ArchiveFileName> parse(std::string_view name);
  // Of a file with log that a keeper held when it had no writer, beyond what it knew to be durable.
  std::string to_name_of_tail() const;
  static std::optional<ArchiveFileName> parse_name_of_tail(std::string_view name);
  // Of a file with the signed head that a keeper held when its log ended at `start`.
  std::string to_name_of_head() const { return to_string() + ".head"; }
  static std::optional<ArchiveFileName> parse_name_of_head(std::string_view name);
  auto operator<=>(const ArchiveFileName&) const = default;
};

std::string archive_directory_of(const std::string& archive, ClusterId cluster);

// What is wanted from one file.
struct ArchiveQuery {
  ClusterId cluster{};
  Lsn from{};
  io::WallTime until = io::WallTime::max();
  storage::Layout layout;
  storage::ShardSet wanted;
  Lsn before = no_lsn;  // If not zero, the file's timeline was left there, and what follows was abandoned.
  io::WallTime stamped_until = io::WallTime::max();
  bool needs_keys = false;  // It fails for want of a master key even if no shard is wanted.

  static auto fields(auto& q) {
    return std::tie(q.cluster, q.from, q.until, q.layout, q.wanted, q.before, q.stamped_until, q.needs_keys);
  }
};

// What the file has from that position on, as far as it goes without a gap.
struct ArchiveExcerpt {
  // A file has a `gap` if an intact chunk follows the damage, and a `damaged_end` if none does.
  enum class Stop : uint8_t { end_of_file, later_tick, later_stamp, gap, damaged_end, last = damaged_end };

  Lsn end{};
  Stop stop = Stop::end_of_file;
  ExcerptsByShard records;
  Lsn changed_until = no_lsn;  // The end of the last group that changes any page, if there is one.

  page::ClusterTime agreed_time;  // Of the last agreed tick, if there is one.
  io::WallTime latest_agreed_time;
  Lsn undated_from = no_lsn;  // The first tick after the last agreed one, if there is one.
  page::Tick next_tick;       // The one that is too late.

  io::WallTime stamp;       // Of the last chunk, if there was any.
  io::WallTime next_stamp;  // Of the chunk that is too late, or follows the gap, or of the trailer.
  bool may_next_stamp_be_late = false;
  uint64_t passed_over_bytes = 0;  // The node says that it never had so much of the log before the file.

  bool has_agreed_tick() const { return agreed_time != page::ClusterTime(); }
  bool has_trailer() const { return stop == Stop::end_of_file && next_stamp != io::WallTime(); }

  // It needs `keys` only for records.
  static Result<ArchiveExcerpt> of(Bytes file, const ArchiveQuery& query, const io::MasterKeys& keys = {},
                                   const storage::ShardSet& checked = storage::ShardSet::all());
  static auto fields(auto& e) {
    return std::tie(e.end, e.stop, e.records, e.changed_until, e.agreed_time, e.latest_agreed_time,
                    e.undated_from, e.next_tick, e.stamp, e.next_stamp, e.may_next_stamp_be_late,
                    e.passed_over_bytes);
  }
};

}  // namespace spillway::backup
