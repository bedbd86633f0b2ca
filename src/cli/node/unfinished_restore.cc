#include "cli/node/unfinished_restore.h"

namespace spillway::cli {
namespace {

std::string mark_in(const std::string& directory) {
  return fmt::format("{}/{}", directory, unfinished_restore_mark);
}

}  // namespace

Status mark_unfinished_restore(io::Disk& disk, const std::string& directory) {
  RETURN_IF_ERROR(disk.open(mark_in(directory), {.create = true}).status());
  return disk.sync_directory(directory);
}

Status unmark_unfinished_restore(io::Disk& disk, const std::string& directory) {
  RETURN_IF_ERROR(disk.remove(mark_in(directory)));
  return disk.sync_directory(directory);
}

Status check_no_unfinished_restore(io::Disk& disk, const std::string& directory) {
  const Status found = disk.read_file(mark_in(directory)).status();
  if (!found.ok()) return found.is(Code::not_found) ? Status() : found;
  return error(Code::already_exists,
               "a restore into {} has not finished; if it was killed, empty the directory and run it again",
               directory);
}

}  // namespace spillway::cli
