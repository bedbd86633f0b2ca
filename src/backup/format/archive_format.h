// The files of a log archive: <archive>/<cluster>/<node>/<position of the first chunk>-<timeline>. Each
// is a series of chunks of one timeline, without gaps. archive_format.cc describes them.
#pragma once

#include <optional>
#include <string>

#include "backup/format/redo_segment.h"
#include "io/tasks/clock.h"
#include "log/protocol/lineage.h"
#include "page/tick.h"
#include "storage/placement/shards.h"

namespace spillway::backup {

// A file ends with the chunk that crosses a multiple of this in the log, or of a fraction of a small log.
inline constexpr uint64_t archive_file_bytes = 64 * MiB;
// So no file reaches further than this beyond its start.
inline constexpr uint64_t archive_file_reach = archive_file_bytes + 2 * page::max_group_bytes;

// One without groups says that the node did not see the log from its position up to the next chunk.
struct ArchiveChunk {
  Lsn start{};
  io::WallTime stamp;  // When the node read it, by its own clock. It dates only log that has no ticks.
  Bytes groups;

  Lsn end() const { return start + groups.size(); }

  // It is added to a file once the node has a later one, so that the loss of that one shows.
  static ArchiveChunk trailer(io::WallTime now) { return {max_lsn, now}; }
  bool is_trailer() const { return start == max_lsn && groups.empty(); }

  void write(ClusterId cluster, std::string& out) const;
  // Nothing at the end of the file, or where it is torn or damaged.
  static std::optional<ArchiveChunk> read(ClusterId cluster, Decoder& in);
  // The next intact one, after any damage. It and all before it are removed from `unread`.
  static std::optional<ArchiveChunk> find(ClusterId cluster, Bytes& unread);
  // The same, but it gives up once it has checked `spare_bytes` in vain. A forged file may consist of nothing
  // but headers, each of which claims all the rest.
  static std::optional<ArchiveChunk> find(ClusterId cluster, Bytes& unread, uint64_t& spare_bytes);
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
  static constexpr uint32_t present_version = 3;

  Lsn start{};
  uint32_t attempt = 0;  // No file is ever written again, so a second one with the same start is numbered.
  ArchivedTimeline timeline;
  uint32_t version = present_version;

  bool has_ticks() const { return version > 1; }
  std::string to_string() const;
  static std::optional<ArchiveFileName> parse(std::string_view name);
  // Of a file with log that a keeper held when it had no writer, beyond what it knew to be durable.
  std::string to_name_of_tail() const;
  static std::optional<ArchiveFileName> parse_name_of_tail(std::string_view name);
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

  static auto fields(auto& q) {
    return std::tie(q.cluster, q.from, q.until, q.layout, q.wanted, q.before, q.stamped_until);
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

  static Result<ArchiveExcerpt> of(Bytes file, const ArchiveQuery& query);
  static auto fields(auto& e) {
    return std::tie(e.end, e.stop, e.records, e.changed_until, e.agreed_time, e.latest_agreed_time,
                    e.undated_from, e.next_tick, e.stamp, e.next_stamp, e.may_next_stamp_be_late,
                    e.passed_over_bytes);
  }
};

}  // namespace spillway::backup
