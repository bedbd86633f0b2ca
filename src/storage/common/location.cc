#include "storage/common/location.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>

#include "storage/placement/shards.h"

namespace spillway::storage {
namespace {

constexpr std::string_view location_scheme = "spillway://";
constexpr std::string_view bucket_scheme = "s3://";
// A key has at most 1,024 bytes, and the names below the prefix take some of them.
constexpr size_t longest_prefix_bytes = 700;

std::string normalized(std::string_view path) {
  const std::string normal = (std::filesystem::path(path) / "").lexically_normal().parent_path();
  return normal.empty() ? "." : normal;
}

// As for scp and rsync, a colon before the first slash names a scheme or a host. But backups are often named
// after their time, as in 2027-01-05T09:30.
bool names_scheme_or_host(std::string_view text) {
  const std::string_view first = text.substr(0, text.find('/'));
  const size_t colon = first.find(':');
  if (colon == std::string_view::npos) return false;
  const auto is_digit = [&](size_t index) {
    return index < first.size() && absl::ascii_isdigit(first[index]);
  };
  const bool is_time =
      colon > 0 && is_digit(colon - 1) && is_digit(colon + 1) && is_digit(colon + 2) && !is_digit(colon + 3);
  return !is_time;
}

// Only what every service takes in a key as it is. A tilde marks a later generation of a blob.
Result<Location> parse_place_in_bucket(std::string_view text) {
  const std::string_view rest = text.substr(bucket_scheme.size());
  const size_t slash = std::min(rest.find('/'), rest.size());
  const std::string_view bucket = rest.substr(0, slash);
  const std::string_view prefix = rest.substr(slash);
  const auto consists_of = [](std::string_view name, std::string_view signs) {
    return std::ranges::all_of(name, [&](char letter) {
      return absl::ascii_isalnum(letter) || signs.find(letter) != std::string_view::npos;
    });
  };
  if (bucket.empty() || !absl::ascii_isalnum(bucket.front()) || !consists_of(bucket, "-._") ||
      !consists_of(prefix, "-._/:+=") || prefix.size() > longest_prefix_bytes) {
    return error(
        Code::invalid_argument,
        "{}: expected s3://BUCKET/PREFIX, with a prefix of at most {} letters, digits and signs of -._/:+=",
        text.find('@') == std::string_view::npos ? text : "s3://...@...", longest_prefix_bytes);
  }
  return Location{.path = normalized(fmt::format("/.{}", prefix)), .bucket = std::string(bucket)};
}

}  // namespace

bool Location::names_bucket(std::string_view text) { return text.starts_with(bucket_scheme); }

bool Location::names_servers(std::string_view text) { return text.starts_with(location_scheme); }

Result<Location> Location::parse(std::string_view text) {
  if (text.empty()) return error(Code::invalid_argument, "expected a path, but it is empty");
  if (names_bucket(text)) return parse_place_in_bucket(text);
  if (!names_servers(text)) {
    if (names_scheme_or_host(text)) {
      return error(Code::invalid_argument,
                   "{0}: such an address is not supported. Expected a directory of this machine, "
                   "s3://BUCKET/PREFIX, or backup "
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
