#include "io/disk.h"

#include <filesystem>

#include "base/units.h"

namespace spillway::io {
namespace {

// The largest that we write are those of an archive. A longer one is damaged or forged, and may be all holes.
constexpr uint64_t max_whole_file_bytes = 384 * MiB;

}  // namespace

Result<std::string> Disk::read_file(const std::string& path) {
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open(path, {.read_only = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
  if (size > max_whole_file_bytes) return error(Code::corrupt, "{} is damaged: it has {} bytes", path, size);
  std::string content(size, '\0');
  RETURN_IF_ERROR(file->read(0, content));
  return content;
}

Status Disk::replace_file(const std::string& path, Bytes content) {
  const std::string draft_path = path + ".new";
  ASSIGN_OR_RETURN(const std::unique_ptr<File> draft, open(draft_path, {.create = true}));
  RETURN_IF_ERROR(draft->truncate(0));
  RETURN_IF_ERROR(draft->write(0, content));
  RETURN_IF_ERROR(draft->sync());
  RETURN_IF_ERROR(rename(draft_path, path));
  const std::string directory = std::filesystem::path(path).parent_path();
  return sync_directory(directory.empty() ? "." : directory);
}

}  // namespace spillway::io
