#pragma once

#include <string>
#include <vector>

#include "io/network.h"

namespace spillway::storage {

// Where a backup or an archive is, as an operator writes it: a directory of this machine, one of the
// same name on each of some backup servers, as in spillway://10.0.5.1:7300,10.0.5.2:7300/daily/monday, or a prefix
// in a bucket, as in s3://ledger/daily/monday.
struct Location {
  std::vector<io::Address> servers;  // None for this machine.
  std::string path;
  std::string bucket;

  // It refuses what names another machine in any other way, as gs://bucket/x does. Taken for a relative path,
  // that would leave the only backup on this machine while the operator believes it to be elsewhere.
  static Result<Location> parse(std::string_view text);
  static bool names_servers(std::string_view text);
  static bool names_bucket(std::string_view text);
  static bool is_remote(std::string_view text) { return names_servers(text) || names_bucket(text); }
};

// Both go by the text alone, of a path that does not end in a slash.
std::string parent_of_path(const std::string& path);
std::string last_name_of_path(const std::string& path);

}  // namespace spillway::storage
