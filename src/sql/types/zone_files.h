#pragma once

#include <cstdlib>
#include <filesystem>

namespace spillway::sql {

// Where Abseil looks for the files of the time zones.
inline std::filesystem::path zone_directory() {
  const char* const chosen = std::getenv("TZDIR");
  return chosen != nullptr && *chosen != '\0' ? chosen : "/usr/share/zoneinfo";
}

}  // namespace spillway::sql
