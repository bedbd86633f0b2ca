// Where a node keeps its record and the copies of its programs. Several nodes may share the directory, and then share
// the copies too. All calls block.
//   <node>.json        its record
//   bin/spillway-<id>  a program
//   bin/<node>@<id>    an empty file, which says that the node needs that program
#pragma once

#include <string>

#include "cluster/upgrade/version_record.h"
#include "io/real/descriptor.h"

namespace spillway::cli {

class ProgramDirectory {
 public:
  // With an empty path it keeps nothing.
  ProgramDirectory(std::string path, std::string node);

  // An empty one if there is none of that cluster.
  Result<cluster::VersionRecord> load(ClusterId cluster) const;
  Status save(const cluster::VersionRecord& record) const;

  io::Descriptor open_copy(const cluster::Program& program) const;
  // `installed` is the node's path, beside which the release archive has its libraries.
  Status keep(const cluster::Program& program, int file, const std::string& installed) const;
  void keep_only_those_of(const cluster::VersionRecord& record) const;

 private:
  static constexpr std::string_view copy_prefix = "spillway-";

  std::string record_path() const { return fmt::format("{}/{}.json", path_, node_); }
  std::string copy_path(const cluster::Program& program) const {
    return fmt::format("{}/bin/{}{}", path_, copy_prefix, program.id);
  }
  std::string claim_path(const cluster::Program& program) const {
    return fmt::format("{}/bin/{}@{}", path_, node_, program.id);
  }
  io::Descriptor lock_copies() const;

  std::string path_;
  std::string node_;
};

}  // namespace spillway::cli
