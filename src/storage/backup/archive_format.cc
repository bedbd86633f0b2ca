#include "storage/backup/archive_format.h"

#include <charconv>

#include "base/checksum.h"

namespace spillway::storage {
namespace {

constexpr size_t name_length = 16;

struct Stamp {
  ClusterId cluster;
  Lsn start;
  int64_t seen_at_ns;
};

}  // namespace

void ArchiveChunk::write(ClusterId cluster, std::string& out) const {
  const Stamp stamp{cluster, start, seen_at.time_since_epoch().count()};
  Encoder(out).put(crc32c(groups, crc32c(bytes_of(stamp)))).put(stamp).put_sized(groups);
}

std::optional<ArchiveChunk> ArchiveChunk::read(ClusterId cluster, Decoder& in) {
  const auto checksum = in.get<uint32_t>();
  const auto stamp = in.get<Stamp>();
  const Bytes groups = in.get_sized();
  if (!in.ok() || checksum != crc32c(groups, crc32c(bytes_of(stamp))) || stamp.cluster != cluster) {
    in.fail();
    return std::nullopt;
  }
  return ArchiveChunk{stamp.start, io::WallTime(io::Duration(stamp.seen_at_ns)), groups};
}

std::optional<ArchiveChunk> ArchiveChunk::find(ClusterId cluster, Bytes& unread) {
  // The sizes may be damaged too, so a chunk is known by the cluster's id, which follows its checksum.
  constexpr size_t id_offset = sizeof(uint32_t);
  for (size_t id = unread.find(bytes_of(cluster), id_offset); id != Bytes::npos;
       id = unread.find(bytes_of(cluster), id + 1)) {
    Decoder in(unread.substr(id - id_offset));
    if (const std::optional<ArchiveChunk> chunk = read(cluster, in)) {
      unread = Bytes(chunk->groups.end(), unread.end());
      return chunk;
    }
  }
  unread = {};
  return std::nullopt;
}

std::string archive_directory_of(const std::string& archive, ClusterId cluster) {
  return fmt::format("{}/{:016x}", archive, raw(cluster));
}

std::string archive_file_of(const std::string& node_directory, Lsn start) {
  return fmt::format("{}/{:016x}", node_directory, raw(start));
}

Result<std::vector<Lsn>> list_archive_files(io::Disk& disk, const std::string& node_directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list(node_directory));
  std::vector<Lsn> starts;
  for (const std::string& name : names) {
    uint64_t start = 0;
    const char* const end = std::from_chars(name.data(), name.data() + name.size(), start, 16).ptr;
    if (name.size() == name_length && end == name.data() + name.size()) starts.push_back(Lsn{start});
  }
  return starts;
}

}  // namespace spillway::storage
