// The files of a log archive: <archive>/<cluster>/<node>/<position of the first chunk>. Each is a
// series of chunks, without gaps. docs/backup.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "io/disk.h"
#include "io/tasks/clock.h"

namespace spillway::storage {

struct ArchiveChunk {
  Lsn start{};
  io::WallTime seen_at;  // By then, on the node's clock, all of it was durable.
  Bytes groups;

  Lsn end() const { return start + groups.size(); }

  void write(ClusterId cluster, std::string& out) const;
  // Nothing at the end of the file, or where it is torn or damaged.
  static std::optional<ArchiveChunk> read(ClusterId cluster, Decoder& in);
  // The next intact one, after any damage. It and all before it are removed from `unread`.
  static std::optional<ArchiveChunk> find(ClusterId cluster, Bytes& unread);
};

std::string archive_directory_of(const std::string& archive, ClusterId cluster);
std::string archive_file_of(const std::string& node_directory, Lsn start);
// Where each of one node's files starts, in order.
Result<std::vector<Lsn>> list_archive_files(io::Disk& disk, const std::string& node_directory);

}  // namespace spillway::storage
