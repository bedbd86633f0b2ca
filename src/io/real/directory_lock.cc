#include "io/real/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>

#include "io/tasks/task.h"

namespace spillway::io {

Result<DirectoryLock> DirectoryLock::take(const std::string& directory, Deadline deadline) {
  Descriptor opened(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened.is_valid()) {
    return error(Code::not_found, "cannot open {}: {}", directory, std::strerror(errno));
  }
  while (flock(opened.number(), LOCK_EX | LOCK_NB) != 0) {
    if (now() > deadline) return error(Code::unavailable, "another process is using {}", directory);
    RETURN_IF_ERROR(sleep_for(std::chrono::milliseconds(10)));
  }
  return DirectoryLock(std::move(opened));
}

std::optional<DirectoryLock> DirectoryLock::inherit(Descriptor locked, const std::string& directory) {
  struct stat held{};
  struct stat named{};
  if (fstat(locked.number(), &held) != 0 || stat(directory.c_str(), &named) != 0 ||
      held.st_dev != named.st_dev || held.st_ino != named.st_ino)
    return std::nullopt;
  return DirectoryLock(std::move(locked));
}

}  // namespace spillway::io
