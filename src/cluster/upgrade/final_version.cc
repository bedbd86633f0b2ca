#include "cluster/upgrade/final_version.h"

#include <absl/strings/numbers.h>

#include "base/ids.h"

namespace spillway::cluster {
namespace {

std::string final_version_path(const std::string& directory) { return directory + "/final-version"; }

}  // namespace

Result<ClusterVersion> read_final_version(io::Disk& disk, const std::string& directory) {
  const std::string path = final_version_path(directory);
  const Result<std::string> text = disk.read_file(path);
  if (text.status().is(Code::not_found)) return first_cluster_version;
  RETURN_IF_ERROR(text.status());
  uint32_t number = 0;
  if (!absl::SimpleAtoi(*text, &number) || number < raw(first_cluster_version) || number > UINT16_MAX)
    return error(Code::corrupt, "{} is damaged; copy it from another node", path);
  return ClusterVersion{static_cast<uint16_t>(number)};
}

Status write_final_version(io::Disk& disk, const std::string& directory, ClusterVersion version) {
  return disk.replace_file(final_version_path(directory), fmt::format("{}\n", raw(version)));
}

}  // namespace spillway::cluster
