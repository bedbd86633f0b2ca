#include "io/one_time_flag.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/tasks/task.h"

namespace spillway::io {
namespace {

constexpr Duration confirmation_interval = std::chrono::milliseconds(100);

std::string question_of(std::string_view flag) { return fmt::format("remove-to-{}", flag); }
std::string mark_of(std::string_view flag) { return fmt::format("{}.used", flag); }

Result<bool> flag_is_unused(Disk& disk, const std::string& directory, std::string_view flag, bool is_given) {
  RETURN_IF_ERROR(disk.create_directories(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list(directory));
  if (std::ranges::count(names, mark_of(flag)) == 0) return is_given;
  if (is_given) {
    spdlog::warn(
        "--{} is ignored, since an earlier start has used it up. Take it out of this node's settings. It "
        "counts "
        "again after one start without it",
        flag);
    return false;
  }
  RETURN_IF_ERROR(disk.remove(directory + "/" + mark_of(flag)));
  RETURN_IF_ERROR(disk.sync_directory(directory));
  return false;
}

// The mark is an empty file, for which even a full disk has room.
Status use_up_flag(Disk& disk, const std::string& directory, std::string_view flag) {
  ASSIGN_OR_RETURN(const auto mark, disk.open(directory + "/" + mark_of(flag), {.create = true}));
  RETURN_IF_ERROR(mark->sync());
  return disk.sync_directory(directory);
}

}  // namespace

std::string confirmation_path(const std::string& directory, std::string_view flag) {
  return directory + "/" + question_of(flag);
}

Result<bool> ask_for_confirmation(Disk& disk, const std::string& directory, std::string_view flag,
                                  bool is_given) {
  const std::string path = confirmation_path(directory, flag);
  ASSIGN_OR_RETURN(const bool may_count, flag_is_unused(disk, directory, flag, is_given));
  if (may_count) {
    RETURN_IF_ERROR(use_up_flag(disk, directory, flag));
    RETURN_IF_ERROR(disk.open(path, {.create = true}).status());
    spdlog::warn(
        "--{} does not count yet. If you have given it for this very start, remove {} while this node runs",
        flag, path);
    return true;
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list(directory));
  if (std::ranges::count(names, question_of(flag)) > 0) RETURN_IF_ERROR(disk.remove(path));
  return false;
}

// If the mark has gone too, the directory was emptied or unmounted, and that is nobody's word.
Status wait_for_confirmation(Disk& disk, const std::string& directory, std::string_view flag) {
  while (true) {
    RETURN_IF_ERROR(sleep_for(confirmation_interval));
    const Result<std::vector<std::string>> names = disk.list(directory);
    if (names.ok() && std::ranges::count(*names, question_of(flag)) == 0 &&
        std::ranges::count(*names, mark_of(flag)) > 0)
      return {};
  }
}

}  // namespace spillway::io
