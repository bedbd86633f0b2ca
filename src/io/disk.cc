#include "io/disk.h"

#include <filesystem>

namespace spillway::io {

Result<std::string> Disk::read_file(const std::string& path) {
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open(path, {.read_only = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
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
