#include "cli/node/time_zones.h"

#include <cstdlib>
#include <filesystem>

#include "sql/types/zone_files.h"

namespace spillway::cli {

Status find_time_zones() {
  std::error_code absent;
  if (exists(sql::zone_directory() / "Etc/UTC", absent)) return {};
  const std::filesystem::path bundled =
      std::filesystem::read_symlink("/proc/self/exe", absent).parent_path() / "../share/spillway/zoneinfo";
  if (!exists(bundled, absent))
    return error(Code::invalid_argument, "{} has no time zones; install tzdata",
                 sql::zone_directory().string());
  setenv("TZDIR", bundled.c_str(), /*replace=*/1);
  return {};
}

}  // namespace spillway::cli
