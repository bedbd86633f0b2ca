// A segment is the backup's id (8), the start (8) and the end (8), a size (4) and a checksum (4) for each of
// the 256 shards, a checksum of all that (4), and then each shard's records, each after its LSN (8).
//
// An encrypted one begins with `SPILLGCM`, and the wrapped key after its size (4). The checksum of the index
// covers those too. Each shard's records are sealed, even if there are none, together with the first three fields.
#include "backup/format/redo_segment.h"

#include <array>

#include "backup/format/data_key.h"
#include "base/checksum.h"

namespace spillway::backup {
namespace {

// A recorder ends one at a fraction of this.
constexpr uint64_t max_segment_bytes = 256 * MiB;
// The index, and the key before it, are within so many bytes of the start.
constexpr uint64_t most_head_bytes = 4 * KiB;

struct SegmentIndex {
  struct Section {
    uint32_t size;
    uint32_t checksum;
  };

  BackupId backup;
  SegmentName name;
  std::array<Section, storage::shard_count> sections;
};

std::string label_of_sections(BackupId backup, const SegmentName& name) {
  return std::string(bytes_of(backup)).append(bytes_of(name));
}

}  // namespace

Result<uint64_t> write_segment(BlobStore& blobs, const std::string& directory, BackupId backup,
                               const SegmentName& name, const ExcerptsByShard& excerpts,
                               const io::MasterKeys& keys) {
  CHECK(excerpts.size() == storage::shard_count);
  std::string head;
  ExcerptsByShard sealed;
  if (std::optional<DataKey> key = DataKey::draw(keys)) {
    Encoder(head).put_raw(encryption_mark).put_sized(key->wrapped());
    for (storage::Shard shard = 0; shard < storage::shard_count; ++shard)
      sealed.push_back(key->seal(shard, label_of_sections(backup, name), excerpts[shard]));
  }
  const ExcerptsByShard& sections = sealed.empty() ? excerpts : sealed;
  SegmentIndex index{backup, name};
  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard)
    index.sections[shard] = {static_cast<uint32_t>(sections[shard].size()), crc32c(sections[shard])};
  head += bytes_of(index);
  Encoder(head).put(crc32c(head));
  CHECK(backup_file_header_bytes + head.size() <= most_head_bytes);

  ASSIGN_OR_RETURN(BackupFileWriter file,
                   BackupFileWriter::create(blobs, path_in(directory, name.to_string())));
  RETURN_IF_ERROR(file.append(head));
  for (const std::string& section : sections) RETURN_IF_ERROR(file.append(section));
  return file.finish();
}

Result<ExcerptsByShard> read_segment(BlobStore& blobs, const std::string& directory, BackupId backup,
                                     const SegmentName& name, const storage::ShardSet& wanted,
                                     const io::MasterKeys& keys) {
  ASSIGN_OR_RETURN(const std::unique_ptr<BlobReader> file, blobs.open(path_in(directory, name.to_string())));
  std::string head(std::min(file->size(), most_head_bytes), '\0');
  RETURN_IF_ERROR(file->read(0, head));
  Decoder in(head);
  in.get_raw(backup_file_header_bytes);
  const Bytes body = in.rest();
  const bool is_encrypted = body.starts_with(encryption_mark);
  in.get_raw(is_encrypted ? encryption_mark.size() : 0);
  const Bytes wrapped_key = is_encrypted ? in.get_sized() : Bytes();
  const auto index = in.get<SegmentIndex>();
  const uint32_t checksum_of_index = crc32c(body.substr(0, body.size() - in.rest().size()));
  if (in.get<uint32_t>() != checksum_of_index || !in.ok())
    return error(Code::corrupt, "it is damaged: its index fails its checksum");
  if (index.backup != backup || index.name != name)
    return error(Code::corrupt, "it belongs to another backup, or has been renamed");
  std::optional<DataKey> key;
  if (is_encrypted) {
    ASSIGN_OR_RETURN(key, DataKey::unwrap(keys, wrapped_key));
  }

  ExcerptsByShard excerpts(storage::shard_count);
  std::vector<io::ReadRequest> requests;
  uint64_t wanted_bytes = 0;
  uint64_t offset = head.size() - in.rest().size();
  for (storage::Shard shard = 0; shard < storage::shard_count; offset += index.sections[shard++].size) {
    const uint32_t size = index.sections[shard].size;
    if (!wanted.contains(shard) || size == 0) continue;
    wanted_bytes += size;
    if (offset + size > file->size() || wanted_bytes > max_segment_bytes)
      return error(Code::corrupt, "it is damaged: it is shorter than it says");
    excerpts[shard].resize(size);
    requests.push_back({offset, excerpts[shard]});
  }
  RETURN_IF_ERROR(file->read_many(requests));
  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
    if (!wanted.contains(shard)) continue;
    if (crc32c(excerpts[shard]) != index.sections[shard].checksum)
      return error(Code::corrupt, "it is damaged: the redo of shard {} fails its checksum", shard);
    if (!key) continue;
    const std::string sealed = std::exchange(excerpts[shard], {});
    RETURN_IF_ERROR(key->open(shard, label_of_sections(backup, name), sealed, excerpts[shard]));
  }
  return excerpts;
}

}  // namespace spillway::backup
