// Finds the files of an archive.
#pragma once

#include <map>

#include "backup/repository/repository.h"

namespace spillway::backup {

struct ArchiveFile {
  Repository* repository;
  std::string node;
  ArchiveFileName name;
  std::string path;

  std::string describe() const { return repository->describe(path); }
};

// Whether a failure is the fault of the one file or directory, so that another copy may serve.
inline bool is_unreadable(const Status& status) {
  return status.is(Code::io_error) || status.is(Code::corrupt) || status.is(Code::not_found);
}

struct ArchiveListing {
  std::vector<ArchiveFile> files;  // In the order of their names.
  std::vector<ArchiveFile> tails;  // Likewise. See ArchiveFileName::to_name_of_tail().
  std::vector<ArchiveFile> heads;  // In no order.
  std::map<std::string, Status> unreadable_directories;

  // These add what one machine has of a cluster, or of one of its nodes. The first adds nothing if it fails.
  Status add_cluster(Repository& repository, const std::string& cluster_directory);
  Status add_node(Repository& repository, const std::string& cluster_directory, const std::string& node);
};

}  // namespace spillway::backup
