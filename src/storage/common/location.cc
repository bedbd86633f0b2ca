#include "storage/common/location.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <regex>

#include "storage/placement/shards.h"

namespace spillway::storage {
namespace {

constexpr std::string_view location_scheme = "spillway://";

std::string normalized(std::string_view path) {
  const std::string normal = (std::filesystem::path(path) / "").lexically_normal().parent_path();
  return normal.empty() ? "." : normal;
}

// As for scp and rsync, a colon before the first slash names a scheme or a host. But backups are often named
// after their time, as in 2027-01-05T09:30. That counts only where no host can be meant: nas-1:22 is one.
bool names_scheme_or_host(std::string_view text) {
  static const std::regex time(R"(([^@:]* |[^@:]*\d{4}-?\d\d-?\d\d[T_-])?([01]?\d|2[0-3]):[0-5]\d(\D.*)?)");
  const std::string first(text.substr(0, std::min<size_t>(text.find('/'), NAME_MAX)));
  return first.find(':') != std::string::npos && !std::regex_match(first, time);
}

}  // namespace

bool Location::names_servers(std::string_view text) { return text.starts_with(location_scheme); }

Result<Location> Location::parse(std::string_view text) {
  if (text.empty()) return error(Code::invalid_argument, "expected a path, but it is empty");
  if (!names_servers(text)) {
    if (names_scheme_or_host(text)) {
      return error(Code::invalid_argument,
                   "{0}: such an address is not supported. Expected a directory of this machine, or backup "
                   "servers as in "
                   "{1}HOST:PORT,.../PATH. If you mean a directory of that name, write ./{0}",
                   text, location_scheme);
    }
    // A backup is known to those beside it by its name, so "." must become one.
    const std::string path = normalized(text);
    std::error_code failure;
    const bool lacks_name = last_name_of_path(path) == "." || last_name_of_path(path) == "..";
    return Location{.path = lacks_name ? std::filesystem::weakly_canonical(path, failure).string() : path};
  }

  const std::string_view rest = text.substr(location_scheme.size());
  const size_t slash = std::min(rest.find('/'), rest.size());
  Location location{.path = normalized(fmt::format("/.{}", rest.substr(slash)))};
  const std::vector<std::string> items = absl::StrSplit(std::string(rest.substr(0, slash)), ',');
  for (const std::string& item : items) {
    const Result<io::Address> server = io::Address::parse(item);
    if (!server.ok() || server->port == 0 || std::ranges::count(location.servers, *server) != 0 ||
        items.size() > shard_count) {
      return error(Code::invalid_argument, "{}: expected {}HOST:PORT,.../PATH, with each server named once",
                   text, location_scheme);
    }
    location.servers.push_back(*server);
  }
  return location;
}

std::string parent_of_path(const std::string& path) {
  const std::string parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent;
}

std::string last_name_of_path(const std::string& path) { return std::filesystem::path(path).filename(); }

}  // namespace spillway::storage
