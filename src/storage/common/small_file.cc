#include "storage/common/small_file.h"

#include <spdlog/spdlog.h>

namespace spillway::storage {

Status check_and_repair_file(io::Disk& disk, const std::string& path, Bytes content) {
  const Result<std::string> found = disk.read_file(path);
  if (found.status().is(Code::overloaded) || (found.ok() && *found == content)) return found.status();
  spdlog::error("{} is damaged or missing, and will be written again; check this disk", path);
  RETURN_IF_ERROR(disk.replace_file(path, content));
  return error(Code::corrupt, "{} was damaged or missing, and has been written again", path);
}

}  // namespace spillway::storage
