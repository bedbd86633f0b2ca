// The frame that every file of a backup has: a magic word and the format's version, the body,
// zeros up to a whole block, and then the body's size and a checksum of all the rest.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "backup/blobs/blob_store.h"

namespace spillway::backup {

inline constexpr size_t backup_file_header_bytes = 12;
inline constexpr uint32_t first_version_with_unfinished_mark = 4;
// The body of a piece or a segment begins with this, in the place of the backup's id, if it is encrypted.
inline constexpr Bytes encryption_mark = "SPILLGCM";

class BackupFileWriter {
 public:
  static Result<BackupFileWriter> create(BlobStore& blobs, const std::string& path, bool is_new = false);

  Status append(Bytes bytes);
  // Returns the size of the file.
  Result<uint64_t> finish();

 private:
  explicit BackupFileWriter(std::unique_ptr<BlobWriter> blob);
  Status write_buffer();

  std::unique_ptr<BlobWriter> blob_;
  io::AlignedBuffer buffer_;
  size_t buffered_ = 0;
  uint64_t written_ = 0;
  uint32_t checksum_ = 0;
};

// Writes a small file, and syncs its directory.
Status save_backup_file(BlobStore& blobs, const std::string& directory, std::string_view name, Bytes body);

// Fails as corrupt if the file is damaged, and as invalid_argument if it is of another format version.
Result<Bytes> body_of_backup_file(Bytes file);
uint32_t version_of_backup_file(Bytes file);

// Whether the file ends as its frame says, which takes one small read. Fails as corrupt if it does not.
Status check_end_of_backup_file(BlobReader& file);

// Pieces are named by a word and two numbers, as in pages-000000000000002a-00000000075bcd15.
std::string numbered_name(std::string_view word, uint64_t first, uint64_t second);
std::optional<std::pair<uint64_t, uint64_t>> numbers_in_name(std::string_view word, std::string_view name);

// Whether it stays within the directory to which it is added.
bool is_plain_name(std::string_view name);
std::string path_in(std::string_view directory, std::string_view name);

}  // namespace spillway::backup
