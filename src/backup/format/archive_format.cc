// A file is `<cluster>/<node>/<its first position>-<history>-<parent>-<timeline>-<start of the
// timeline>.v4`, in hexadecimal. The suffix is the format's version. Log from before there were timelines
// has only the first number. It ends where the log crosses a multiple of 64 MiB, with its timeline, or where
// the node was interrupted. Files are only ever appended to, and a second one with the same first position
// has `.1` after that. A file is a series of chunks: checksum (4), cluster (8), position (8), the node's
// time (8), size (4), packed log (packed_log.cc). The checksum covers the three fields after it, and the index
// of the packed log. A chunk without log at the start of a file may bear an earlier
// position: the node has passed over the log from there, which had been freed. One whose position is all
// ones is a trailer. It is added to a file once the node has a later one, so that a check can tell that one
// is lost.
//
// A keeper without a primary may hold log beyond what it knows to be durable. It writes up to 16 MiB of that
// as one chunk to a file with such a name and `.tail` after it. A restore to the end of the archive takes
// the longest tail that begins just there.
//
// A file with `.head` after such a name holds a signed head of users and orders, as its witness does.
//
// In a bucket the node is `log`, and a file is one chunk. Its name goes on with `-<the size of its log>`, and
// the number after its first position is random, but for the keeper's rank in its lowest four bits.
//
// Files of versions 2 and 3, up to 0.4.0, have whole groups in the place of packed log, and the checksum covers
// those.
//
// Files of version 1, of 0.1.0 and 0.2.0, have no suffix and no ticks. A restore goes by their chunks'
// times, if two nodes agree to within 50 ms. It does not trust the time of a chunk that holds an epoch's
// marker, or follows an empty chunk with the same position. 0.2.0 kept tails among the chunks of its
// `.notes` files.
#include "backup/format/archive_format.h"

#include <charconv>
#include <utility>

#include "backup/format/data_key.h"
#include "backup/format/fields.h"
#include "base/checksum.h"
#include "io/tasks/preemption.h"
#include "log/groups.h"

namespace spillway::backup {
namespace {

struct ChunkHeader {
  ClusterId cluster;
  Lsn start;
  int64_t stamp_ns;
};

constexpr size_t chunk_header_bytes = sizeof(ChunkHeader) + 2 * sizeof(uint32_t);
static_assert(chunk_header_bytes == ArchiveChunk::frame_bytes);

uint32_t checksum_of_chunk(const ChunkHeader& header, Bytes body) {
  return crc32c(body.substr(0, PackedLog::size_of_index(body).value_or(body.size())),
                crc32c(bytes_of(header)));
}

// Whether the bytes are the beginning of a chunk, as at the end of a file that is being appended to.
bool is_cut_short(ClusterId cluster, Bytes bytes) {
  Decoder in(bytes);
  in.get<uint32_t>();
  const auto header = in.get<ChunkHeader>();
  const auto size = in.get<uint32_t>();
  return !in.ok() || (header.cluster == cluster && size > bytes.size() - chunk_header_bytes);
}

// Of the chunk that may begin there.
uint64_t checked_bytes_of(Bytes bytes) {
  Decoder in(bytes);
  in.get_raw(chunk_header_bytes - sizeof(uint32_t));
  return in.get_sized().size();
}

// Log that an epoch inherits is seen to be durable only with its marker, however long ago it was
// acknowledged.
bool has_marker(Bytes groups) {
  for (size_t size = 0; (size = log::first_group_size(groups)) > 0 && size <= groups.size();
       groups.remove_prefix(size)) {
    if (size == log::marker_bytes) return true;
  }
  return false;
}

void add_tick(const page::Tick& tick, ArchiveExcerpt& excerpt) {
  if (tick.is_agreed) {
    excerpt.agreed_time = tick.time;
    excerpt.latest_agreed_time = std::max(excerpt.latest_agreed_time, tick.time.wall());
    excerpt.undated_from = no_lsn;
  } else if (excerpt.undated_from == no_lsn) {
    excerpt.undated_from = excerpt.end;
  }
}

// Unless it may date a later commit than is wanted (TK2).
bool take_tick(const page::Tick& tick, const ArchiveQuery& query, ArchiveExcerpt& excerpt) {
  if (tick.time.wall() + page::tick_resolution <= query.until) {
    add_tick(tick, excerpt);
    return true;
  }
  excerpt.stop = ArchiveExcerpt::Stop::later_tick;
  excerpt.next_tick = tick;
  return false;
}

Status add_records(Bytes group, Lsn start, const ArchiveQuery& query, ArchiveExcerpt& excerpt) {
  page::RecordReader records(group, start);
  while (const std::optional<page::Record> record = records.next()) {
    excerpt.changed_until = start + group.size();
    if (query.wanted.empty()) return {};
    const storage::Shard shard = storage::shard_of(query.layout.extent_of(record->page));
    if (query.wanted.contains(shard)) add_to_excerpt(*record, excerpt.records[shard]);
  }
  return records.status();
}

// Adds the groups that the excerpt does not have yet, up to the first tick that is too late.
Status add_groups(const ArchiveChunk& chunk, const ArchiveQuery& query, ArchiveExcerpt& excerpt) {
  for (Lsn end = chunk.start; end < chunk.end();) {
    RETURN_IF_ERROR(io::preemption_point());
    const Lsn start = end;
    const Bytes rest = chunk.groups.substr(start - chunk.start);
    const size_t size = log::first_group_size(rest);
    if (size == 0 || size > rest.size())
      return error(Code::corrupt, "no group begins at position {} of the archive", start);
    end += size;
    if (end <= excerpt.end) continue;
    const std::optional<page::Tick> tick = page::Tick::from_group(rest.substr(0, size));
    if (tick && !take_tick(*tick, query, excerpt)) break;
    RETURN_IF_ERROR(add_records(rest.substr(0, size), start, query, excerpt));
    excerpt.end = end;
    excerpt.stamp = chunk.stamp;
  }
  return {};
}

// The same for packed log, but nothing from `before` on.
Status add_packed(const ArchiveChunk& chunk, const PackedLog& log, Lsn before, const ArchiveQuery& query,
                  const io::MasterKeys& keys, ArchiveExcerpt& excerpt) {
  const Lsn from = excerpt.end;
  const auto take_changes_until = [&](Lsn end) {
    if (std::min(end, before) > excerpt.end) excerpt.changed_until = excerpt.end = std::min(end, before);
  };
  ASSIGN_OR_RETURN(const std::vector<PackedLog::Landmark> landmarks, log.landmarks());
  for (const auto& [offset, size, tick] : landmarks) {
    const Lsn start = chunk.start + offset;
    if (start < from && start + size <= from) continue;
    take_changes_until(start);
    if (start >= before || (tick && !take_tick(*tick, query, excerpt))) break;
    excerpt.end = std::max(excerpt.end, start + size);
  }
  if (excerpt.stop != ArchiveExcerpt::Stop::later_tick) take_changes_until(chunk.end());
  if (excerpt.end == from) return {};
  excerpt.stamp = chunk.stamp;
  if (query.needs_keys && !log.wrapped_key.empty())
    RETURN_IF_ERROR(DataKey::unwrap(keys, log.wrapped_key).status());
  return log.for_each_record(query.cluster, chunk.start, query.wanted, keys,
                             [&](storage::Shard shard, const page::Record& record) {
                               if (record.lsn >= from && record.lsn < excerpt.end)
                                 add_to_excerpt(record, excerpt.records[shard]);
                             });
}

}  // namespace

void ArchiveChunk::write(ClusterId cluster, std::string& out) const {
  const ChunkHeader header{cluster, start, stamp.time_since_epoch().count()};
  if (packed) {
    out += encoded;
  } else {
    Encoder(out).put(checksum_of_chunk(header, groups)).put(header).put_sized(groups);
  }
}

Status ArchiveChunk::write_packed(const LogPacker& log, ClusterId cluster, io::WallTime stamp,
                                  const io::MasterKeys& keys, std::string& out, PackingWorkers helpers) {
  const size_t offset = out.size();
  out.append(chunk_header_bytes, '\0');
  RETURN_IF_ERROR(log.pack(keys, out, helpers));
  const Bytes body = Bytes(out).substr(offset + chunk_header_bytes);
  const ChunkHeader header{cluster, log.start(), stamp.time_since_epoch().count()};
  std::string frame;
  Encoder(frame).put(checksum_of_chunk(header, body)).put(header).put(static_cast<uint32_t>(body.size()));
  copy_bytes(out.data() + offset, frame);
  return {};
}

std::optional<ArchiveChunk> ArchiveChunk::read(ClusterId cluster, Decoder& in,
                                               const storage::ShardSet& checked) {
  const Bytes rest = in.rest();
  const auto checksum = in.get<uint32_t>();
  const auto header = in.get<ChunkHeader>();
  const Bytes body = in.get_sized();
  if (in.ok() && header.cluster == cluster && checksum == checksum_of_chunk(header, body)) {
    ArchiveChunk chunk{.start = header.start,
                       .stamp = within_reason(io::WallTime(io::Duration(header.stamp_ns))),
                       .encoded = rest.substr(0, chunk_header_bytes + body.size())};
    if (!PackedLog::size_of_index(body)) {
      chunk.groups = body;
      return chunk;
    }
    chunk.packed = PackedLog::parse(body);
    if (chunk.packed && chunk.packed->is_intact(checked)) return chunk;
  }
  in.fail();
  return std::nullopt;
}

std::optional<ArchiveChunk> ArchiveChunk::find(ClusterId cluster, Bytes& unread) {
  uint64_t spare_bytes = UINT64_MAX;
  return find(cluster, unread, spare_bytes, storage::ShardSet::all());
}

std::optional<ArchiveChunk> ArchiveChunk::find(ClusterId cluster, Bytes& unread, uint64_t& spare_bytes,
                                               const storage::ShardSet& checked) {
  // The sizes may be damaged too, so a chunk is known by the cluster's id, which follows its checksum.
  constexpr size_t id_offset = sizeof(uint32_t);
  for (size_t id = unread.find(bytes_of(cluster), id_offset); id != Bytes::npos && spare_bytes > 0;
       id = unread.find(bytes_of(cluster), id + 1)) {
    Decoder in(unread.substr(id - id_offset));
    if (std::optional<ArchiveChunk> chunk = read(cluster, in, checked)) {
      unread = in.rest();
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
  if (timeline != ArchivedTimeline()) {
    name += fmt::format("-{:016x}-{:016x}-{:016x}-{:x}", raw(timeline.history), raw(timeline.parent),
                        raw(timeline.id), raw(timeline.start));
  }
  if (version != 1) name += fmt::format(".v{}", version);
  return log_bytes == 0 ? name : fmt::format("{}-{:x}", name, log_bytes);
}

// 0.2.0 kept such log among other notes.
std::string ArchiveFileName::to_name_of_tail() const {
  return to_string() + (version == 1 ? ".notes" : ".tail");
}

std::optional<ArchiveFileName> ArchiveFileName::parse_name_of_tail(std::string_view name) {
  const std::optional<ArchiveFileName> parsed = parse(name.substr(0, name.rfind('.')));
  return parsed && parsed->to_name_of_tail() == name ? parsed : std::nullopt;
}

std::optional<ArchiveFileName> ArchiveFileName::parse_name_of_head(std::string_view name) {
  const std::optional<ArchiveFileName> parsed = parse(name.substr(0, name.rfind('.')));
  return parsed && parsed->to_name_of_head() == name ? parsed : std::nullopt;
}

std::optional<ArchiveFileName> ArchiveFileName::parse(std::string_view name) {
  const size_t suffix = std::min(name.rfind(".v"), name.size());
  const char* const end = name.data() + suffix;
  uint32_t version = 1;
  uint64_t log_bytes = 0;
  if (const char* const last = name.data() + name.size(); suffix < name.size()) {
    const char* const after_version = std::from_chars(end + 2, last, version).ptr;
    if (after_version != last) std::from_chars(after_version + 1, last, log_bytes, 16);
  }
  if (log_bytes >= archive_file_reach) return std::nullopt;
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
                                log::TimelineId{next_number()}, Lsn{next_number()}},
                               version,
                               log_bytes};
  return parsed.to_string() == name ? std::optional(parsed) : std::nullopt;
}

std::string archive_directory_of(const std::string& archive, ClusterId cluster) {
  return path_in(archive, fmt::format("{:016x}", raw(cluster)));
}

Result<ArchiveExcerpt> ArchiveExcerpt::of(Bytes file, const ArchiveQuery& query, const io::MasterKeys& keys,
                                          const storage::ShardSet& checked) {
  if (query.layout.extent_pages == 0) return error(Code::invalid_argument, "an extent cannot be empty");
  ArchiveExcerpt excerpt{.end = query.from, .records = ExcerptsByShard(storage::shard_count)};
  const Lsn before = query.before == no_lsn ? max_lsn : query.before;
  Lsn first_start = max_lsn;
  Lsn empty_chunk_at = max_lsn;
  bool has_read_groups = false;
  uint64_t spare_bytes = 16 * file.size();
  while (excerpt.end < before && excerpt.stop != Stop::later_tick) {
    const Bytes rest = file;
    std::optional<ArchiveChunk> chunk = ArchiveChunk::find(query.cluster, file, spare_bytes, checked);
    if (!chunk) {
      if (!is_cut_short(query.cluster, rest)) excerpt.stop = Stop::damaged_end;
      break;
    }
    if (chunk->is_trailer()) {
      const Bytes skipped = rest.substr(0, rest.size() - file.size() - chunk_header_bytes);
      if (is_cut_short(query.cluster, skipped)) {
        excerpt.next_stamp = chunk->stamp;
      } else {
        excerpt.stop = Stop::damaged_end;
      }
      break;
    }
    if (!chunk->has_log()) {
      if (first_start == max_lsn) first_start = chunk->start;
      empty_chunk_at = chunk->start;
      continue;
    }
    if (!std::exchange(has_read_groups, true) && first_start < chunk->start)
      excerpt.passed_over_bytes = chunk->start - first_start;
    if (chunk->end() <= excerpt.end) continue;
    if (chunk->start > excerpt.end || chunk->stamp > query.stamped_until) {
      excerpt.stop = chunk->start > excerpt.end ? Stop::gap : Stop::later_stamp;
      excerpt.next_stamp = chunk->stamp;
      // 0.2.0 put an empty chunk before each one that its node may have seen late.
      excerpt.may_next_stamp_be_late = empty_chunk_at == chunk->start || has_marker(chunk->groups);
      break;
    }
    chunk->groups = chunk->groups.substr(0, before - chunk->start);
    RETURN_IF_ERROR(chunk->packed ? add_packed(*chunk, *chunk->packed, before, query, keys, excerpt)
                                  : add_groups(*chunk, query, excerpt));
  }
  return excerpt;
}

}  // namespace spillway::backup
