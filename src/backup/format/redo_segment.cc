// A segment is the backup's id (8), the start (8) and the end (8), a size (4) and a checksum (4) for each of
// the 256 shards, a checksum of all that (4), and then each shard's records, each after its LSN (8).
#include "backup/format/redo_segment.h"

#include <array>

#include "base/checksum.h"

namespace spillway::backup {
namespace {

// A recorder ends one at a fraction of this.
constexpr uint64_t max_segment_bytes = 256 * MiB;

struct SegmentIndex {
  struct Section {
    uint32_t size;
    uint32_t checksum;
  };

  BackupId backup;
  SegmentName name;
  std::array<Section, storage::shard_count> sections;
};

}  // namespace

Result<uint64_t> write_segment(io::Disk& disk, const std::string& directory, BackupId backup,
                               const SegmentName& name, const ExcerptsByShard& excerpts) {
  CHECK(excerpts.size() == storage::shard_count);
  SegmentIndex index{backup, name};
  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
    index.sections[shard] = {static_cast<uint32_t>(excerpts[shard].size()), crc32c(excerpts[shard])};
  }
  ASSIGN_OR_RETURN(BackupFileWriter file,
                   BackupFileWriter::create(disk, path_in(directory, name.to_string())));
  RETURN_IF_ERROR(file.append(bytes_of(index)));
  RETURN_IF_ERROR(file.append(bytes_of(crc32c(bytes_of(index)))));
  for (const std::string& excerpt : excerpts) RETURN_IF_ERROR(file.append(excerpt));
  return file.finish();
}

Result<ExcerptsByShard> read_segment(io::Disk& disk, const std::string& directory, BackupId backup,
                                     const SegmentName& name, const storage::ShardSet& wanted) {
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file,
                   disk.open(path_in(directory, name.to_string()), {.read_only = true}));
  std::string head(sizeof(SegmentIndex) + sizeof(uint32_t), '\0');
  RETURN_IF_ERROR(file->read(backup_file_header_bytes, head));
  const auto index = load<SegmentIndex>(head.data());
  if (!head.ends_with(bytes_of(crc32c(bytes_of(index))))) {
    return error(Code::corrupt, "it is damaged: its index fails its checksum");
  }
  if (index.backup != backup || index.name != name) {
    return error(Code::corrupt, "it belongs to another backup, or has been renamed");
  }

  ASSIGN_OR_RETURN(const uint64_t file_bytes, file->size());
  ExcerptsByShard excerpts(storage::shard_count);
  uint64_t wanted_bytes = 0;
  uint64_t offset = backup_file_header_bytes + head.size();
  for (storage::Shard shard = 0; shard < storage::shard_count; offset += index.sections[shard++].size) {
    const auto [size, checksum] = index.sections[shard];
    if (!wanted.contains(shard) || size == 0) continue;
    wanted_bytes += size;
    if (offset + size > file_bytes || wanted_bytes > max_segment_bytes)
      return error(Code::corrupt, "it is damaged: it is shorter than it says");
    excerpts[shard].resize(size);
    RETURN_IF_ERROR(file->read(offset, excerpts[shard]));
    if (crc32c(excerpts[shard]) != checksum) {
      return error(Code::corrupt, "it is damaged: the redo of shard {} fails its checksum", shard);
    }
  }
  return excerpts;
}

}  // namespace spillway::backup
