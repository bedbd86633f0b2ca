#include "backup/format/archive_sections.h"

#include <algorithm>

namespace spillway::backup {
namespace {

// One read of so much finds the index of nearly any chunk, and the whole of a quiet cluster's.
constexpr uint64_t first_read_bytes = 32 * KiB;
// Packed log is never much larger than the log.
constexpr uint64_t largest_archive_file_bytes = 2 * archive_file_reach;

// The file's image, of which only the bytes that have been fetched may be looked at. The memory of the others
// is never touched, and so costs nothing.
class SparseFile {
 public:
  explicit SparseFile(BlobReader& blob)
      : blob_(blob), image_(std::make_unique_for_overwrite<char[]>(blob.size())) {}

  Bytes bytes() const { return {image_.get(), blob_.size()}; }

  // False if it is not a series of intact chunks, as far as those shards are concerned.
  Result<bool> fetch(ClusterId cluster, const storage::ShardSet& wanted, bool may_grow) {
    for (uint64_t offset = 0; offset < bytes().size();) {
      ASSIGN_OR_RETURN(const uint64_t size, fetch_index(offset));
      if (size == 0) return false;
      const bool is_last = offset + size == bytes().size();
      const storage::ShardSet shards = is_last && may_grow ? storage::ShardSet::all() : wanted;  // AS2.
      Decoder index(bytes().substr(offset, size));
      const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster, index, {});
      if (!chunk) return false;
      if (chunk->packed) {
        RETURN_IF_ERROR(fetch_sections(*chunk->packed, shards));
        if (!chunk->packed->is_intact(shards)) return false;
      }
      offset += size;
    }
    return true;
  }

 private:
  Status fetch_up_to(uint64_t from, uint64_t end) {
    from = std::max(from, fetched_until_);
    end = std::min<uint64_t>(end, bytes().size());
    if (from >= end) return {};
    fetched_until_ = end;
    return blob_.read(from, {image_.get() + from, end - from});
  }

  // Returns the size of the chunk, or zero if the file ends within it.
  Result<uint64_t> fetch_index(uint64_t offset) {
    RETURN_IF_ERROR(fetch_up_to(offset, offset + first_read_bytes));
    Decoder in(bytes().substr(offset));
    in.get_raw(ArchiveChunk::frame_bytes - sizeof(uint32_t));
    const Bytes body = in.get_sized();
    if (!in.ok()) return uint64_t{0};
    const size_t index_bytes = std::min(PackedLog::size_of_index(body).value_or(body.size()), body.size());
    RETURN_IF_ERROR(fetch_up_to(offset, offset + ArchiveChunk::frame_bytes + index_bytes));
    return ArchiveChunk::frame_bytes + body.size();
  }

  Status fetch_sections(const PackedLog& log, const storage::ShardSet& shards) {
    std::vector<io::ReadRequest> requests;
    for (const PackedLog::Section& section : log.sections) {
      if (section.stored.empty() || !section.has_any_of(shards)) continue;
      const uint64_t end = section.stored.end() - bytes().begin();
      const uint64_t from = std::max(end - section.stored.size(), fetched_until_);
      if (from >= end) continue;
      if (requests.empty() || requests.back().offset + requests.back().buffer.size() != from)
        requests.push_back({from});
      requests.back().buffer = {image_.get() + requests.back().offset, end - requests.back().offset};
    }
    return blob_.read_many(requests);
  }

  BlobReader& blob_;
  const std::unique_ptr<char[]> image_;
  uint64_t fetched_until_ = 0;  // Without a gap from the start of the present chunk.
};

}  // namespace

Result<ArchiveExcerpt> read_archive_file(BlobStore& blobs, const std::string& path,
                                         const ArchiveFileName& name, const ArchiveQuery& query,
                                         const io::MasterKeys& keys) {
  if (name.is_packed()) {
    ASSIGN_OR_RETURN(const std::unique_ptr<BlobReader> blob, blobs.open(path));
    // Whoever wants no records is checking the file.
    const storage::ShardSet checked = query.wanted.empty() ? storage::ShardSet::all() : query.wanted;
    if (blob->size() <= largest_archive_file_bytes) {
      SparseFile file(*blob);
      ASSIGN_OR_RETURN(const bool is_intact, file.fetch(query.cluster, checked, name.log_bytes == 0));
      if (is_intact) return ArchiveExcerpt::of(file.bytes(), query, keys, checked);
    }
  }
  ASSIGN_OR_RETURN(const std::string file, blobs.read(path));  // AS1.
  return ArchiveExcerpt::of(file, query, keys);
}

}  // namespace spillway::backup
