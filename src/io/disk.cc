#include "io/disk.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/units.h"
#include "io/log_throttle.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

// The largest that we write are those of an archive. A longer one is damaged or forged, and may be all holes.
constexpr uint64_t max_whole_file_bytes = 384 * MiB;
constexpr Duration retry_interval = std::chrono::milliseconds(10);
constexpr Duration complaint_interval = std::chrono::seconds(10);

std::string directory_of(const std::string& path) {
  const std::string directory = std::filesystem::path(path).parent_path();
  return directory.empty() ? "." : directory;
}

}  // namespace

Result<std::unique_ptr<File>> Disk::open(const std::string& path, OpenOptions options) {
  if (options.read_only) return open_at_once(path, options);
  LogThrottle complaints(complaint_interval);
  while (true) {
    ASSIGN_OR_RETURN(std::unique_ptr<File> file, open_at_once(path, options));
    ASSIGN_OR_RETURN(const bool has_other_writer, file->has_other_writer());
    if (!has_other_writer) return file;
    file.reset();  // Or two that came at once would wait for each other.
    if (complaints.allows()) spdlog::warn("waiting until another process's writes to {} have ended", path);
    RETURN_IF_ERROR(sleep_for(retry_interval));
  }
}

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
  return sync_directory(directory_of(path));
}

Status Disk::append(const std::string& path, uint64_t offset, Bytes bytes) {
  if (offset == 0) RETURN_IF_ERROR(create_directories(directory_of(path)));
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open(path, {.create = offset == 0}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
  if (size != offset && offset != wherever_it_ends)
    return error(Code::already_exists, "{} has {} bytes, not {}", path, size, offset);
  if (offset == 0) RETURN_IF_ERROR(sync_directory(directory_of(path)));

  Status status = file->write(size, bytes);
  if (status.ok()) status = file->sync();
  // After a failed sync the bytes may read back and yet be lost, and a restarted node would trust them.
  if (!status.ok()) file->truncate(size).ignore();
  // A disk that is full is tried again every few seconds, each time under another name.
  if (!status.ok() && offset == 0) remove(path).ignore();
  return status;
}

}  // namespace spillway::io
