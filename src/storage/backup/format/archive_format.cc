#include "storage/backup/format/archive_format.h"

#include <charconv>
#include <utility>

#include "base/checksum.h"
#include "io/tasks/preemption.h"
#include "storage/backup/format/fields.h"

namespace spillway::storage {
namespace {

struct Stamp {
  ClusterId cluster;
  Lsn start;
  int64_t seen_at_ns;
};

constexpr size_t chunk_header_bytes = sizeof(Stamp) + 2 * sizeof(uint32_t);

// Whether the bytes are the beginning of a chunk, as at the end of a file that is being appended to.
bool is_cut_short(ClusterId cluster, Bytes bytes) {
  Decoder in(bytes);
  in.get<uint32_t>();
  const auto stamp = in.get<Stamp>();
  const auto size = in.get<uint32_t>();
  return !in.ok() || (stamp.cluster == cluster && size > bytes.size() - chunk_header_bytes);
}

// Of the chunk that may begin there.
uint64_t checked_bytes_of(Bytes bytes) {
  Decoder in(bytes);
  in.get_raw(chunk_header_bytes - sizeof(uint32_t));
  return in.get_sized().size();
}

io::WallTime time_of_notice(io::WallTime seen_at, Punctuality punctuality) {
  if (punctuality == Punctuality::held) return seen_at - std::chrono::nanoseconds(1);
  return punctuality == Punctuality::caught_up ? seen_at : io::WallTime();
}

// `notice` is the last chunk without groups before it.
Punctuality punctuality_of(const ArchiveChunk& chunk, const ArchiveChunk& notice) {
  if (notice.start != chunk.start) return Punctuality::on_time;
  for (const Punctuality punctuality : {Punctuality::caught_up, Punctuality::held}) {
    if (notice.seen_at == time_of_notice(chunk.seen_at, punctuality)) return punctuality;
  }
  return Punctuality::doubtful;
}

// Of the chunks at the beginning of `rest`, which go on from `end`.
Lsn end_of_unpunctual(ClusterId cluster, Bytes rest, Lsn end) {
  for (Decoder in(rest);;) {
    const std::optional<ArchiveChunk> notice = ArchiveChunk::read(cluster, in);
    if (!notice || !notice->groups.empty()) return end;
    const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster, in);
    if (!chunk || chunk->start != end) return end;
    end = chunk->end();
  }
}

}  // namespace

void ArchiveChunk::write(ClusterId cluster, std::string& out) const {
  const Stamp stamp{cluster, start, seen_at.time_since_epoch().count()};
  Encoder(out).put(crc32c(groups, crc32c(bytes_of(stamp)))).put(stamp).put_sized(groups);
}

void ArchiveChunk::write(ClusterId cluster, Punctuality punctuality, std::string& out) const {
  if (punctuality != Punctuality::on_time)
    ArchiveChunk{start, time_of_notice(seen_at, punctuality)}.write(cluster, out);
  write(cluster, out);
}

std::optional<ArchiveChunk> ArchiveChunk::read(ClusterId cluster, Decoder& in) {
  const auto checksum = in.get<uint32_t>();
  const auto stamp = in.get<Stamp>();
  const Bytes groups = in.get_sized();
  if (!in.ok() || checksum != crc32c(groups, crc32c(bytes_of(stamp))) || stamp.cluster != cluster) {
    in.fail();
    return std::nullopt;
  }
  return ArchiveChunk{stamp.start, within_reason(io::WallTime(io::Duration(stamp.seen_at_ns))), groups};
}

std::optional<ArchiveChunk> ArchiveChunk::find(ClusterId cluster, Bytes& unread) {
  uint64_t spare_bytes = UINT64_MAX;
  return find(cluster, unread, spare_bytes);
}

std::optional<ArchiveChunk> ArchiveChunk::find(ClusterId cluster, Bytes& unread, uint64_t& spare_bytes) {
  // The sizes may be damaged too, so a chunk is known by the cluster's id, which follows its checksum.
  constexpr size_t id_offset = sizeof(uint32_t);
  for (size_t id = unread.find(bytes_of(cluster), id_offset); id != Bytes::npos && spare_bytes > 0;
       id = unread.find(bytes_of(cluster), id + 1)) {
    Decoder in(unread.substr(id - id_offset));
    if (const std::optional<ArchiveChunk> chunk = read(cluster, in)) {
      unread = Bytes(chunk->groups.end(), unread.end());
      return chunk;
    }
    spare_bytes -= std::min(spare_bytes, checked_bytes_of(unread.substr(id - id_offset)));
  }
  unread = {};
  return std::nullopt;
}

ArchivedTimeline ArchivedTimeline::at(const log::Lineage& lineage, Lsn position) {
  const size_t index = lineage.index_at(position);
  const auto& [id, start] = lineage.timelines[index];
  if (id == log::TimelineId{}) return {};
  return {lineage.history, index == 0 ? log::TimelineId{} : lineage.timelines[index - 1].id, id, start};
}

std::string ArchiveFileName::to_string() const {
  std::string name = fmt::format("{:016x}", raw(start));
  if (attempt != 0) name += fmt::format(".{}", attempt);
  if (timeline == ArchivedTimeline()) return name;
  return fmt::format("{}-{:016x}-{:016x}-{:016x}-{:x}", name, raw(timeline.history), raw(timeline.parent),
                     raw(timeline.id), raw(timeline.start));
}

std::optional<ArchiveFileName> ArchiveFileName::parse(std::string_view name) {
  const char* const end = name.data() + name.size();
  uint64_t start = 0;
  uint32_t attempt = 0;
  const char* rest = std::from_chars(name.data(), end, start, 16).ptr;
  if (rest != end && *rest == '.') rest = std::from_chars(rest + 1, end, attempt).ptr;
  const auto next_number = [&] {
    uint64_t number = 0;
    if (rest != end) rest = std::from_chars(rest + 1, end, number, 16).ptr;
    return number;
  };
  const ArchiveFileName parsed{Lsn{start},
                               attempt,
                               {log::TimelineId{next_number()}, log::TimelineId{next_number()},
                                log::TimelineId{next_number()}, Lsn{next_number()}}};
  return parsed.to_string() == name ? std::optional(parsed) : std::nullopt;
}

std::string archive_directory_of(const std::string& archive, ClusterId cluster) {
  return path_in(archive, fmt::format("{:016x}", raw(cluster)));
}

Result<ArchiveExcerpt> ArchiveExcerpt::of(Bytes file, const ArchiveQuery& query) {
  if (query.layout.extent_pages == 0) return error(Code::invalid_argument, "an extent cannot be empty");
  ArchiveExcerpt excerpt{.end = query.from, .records = ExcerptsByShard(shard_count)};
  const Lsn before = query.before == no_lsn ? max_lsn : query.before;
  Lsn first_start = max_lsn;
  ArchiveChunk notice{max_lsn};
  bool has_read_groups = false;
  uint64_t spare_bytes = 16 * file.size();
  while (excerpt.end < before) {
    const Bytes rest = file;
    std::optional<ArchiveChunk> chunk = ArchiveChunk::find(query.cluster, file, spare_bytes);
    if (!chunk) {
      if (!is_cut_short(query.cluster, rest)) excerpt.stop = Stop::damaged_end;
      break;
    }
    if (chunk->is_trailer()) {
      const Bytes skipped = rest.substr(0, rest.size() - file.size() - chunk_header_bytes);
      if (is_cut_short(query.cluster, skipped)) {
        excerpt.next_seen_at = chunk->seen_at;
      } else {
        excerpt.stop = Stop::damaged_end;
      }
      break;
    }
    if (chunk->groups.empty()) {
      if (first_start == max_lsn) first_start = chunk->start;
      notice = *chunk;
      continue;
    }
    if (!std::exchange(has_read_groups, true) && first_start < chunk->start)
      excerpt.passed_over_bytes = chunk->start - first_start;
    if (chunk->end() <= excerpt.end) continue;
    if (chunk->start > excerpt.end || chunk->seen_at > query.until) {
      excerpt.stop = chunk->start > excerpt.end ? Stop::gap : Stop::too_late;
      excerpt.next_seen_at = chunk->seen_at;
      excerpt.next_punctuality = punctuality_of(*chunk, notice);
      if (excerpt.next_punctuality != Punctuality::on_time)
        excerpt.unpunctual_until = std::min(before, end_of_unpunctual(query.cluster, file, chunk->end()));
      break;
    }
    chunk->groups = chunk->groups.substr(0, before - chunk->start);
    if (!query.wanted.empty()) {
      page::RecordReader records(chunk->groups.substr(excerpt.end - chunk->start), excerpt.end);
      while (const std::optional<page::Record> record = records.next()) {
        RETURN_IF_ERROR(io::preemption_point());
        const Shard shard = shard_of(query.layout.extent_of(record->page));
        if (query.wanted.contains(shard)) add_to_excerpt(*record, excerpt.records[shard]);
      }
      RETURN_IF_ERROR(records.status());
    }
    excerpt.end = chunk->end();
    excerpt.seen_at = chunk->seen_at;
  }
  return excerpt;
}

}  // namespace spillway::storage
