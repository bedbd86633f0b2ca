#include "backup/repository/archive_files.h"

#include <algorithm>

namespace spillway::backup {

Status ArchiveListing::add_cluster(Repository& repository, const std::string& cluster_directory) {
  const Result<std::vector<std::string>> nodes = repository.list(cluster_directory);
  if (nodes.status().is(Code::not_found)) return {};
  RETURN_IF_ERROR(nodes.status());
  ArchiveListing more = *this;
  for (const std::string& node : *nodes) {
    Status listed = more.add_node(repository, cluster_directory, node);
    if (!is_unreadable(listed)) RETURN_IF_ERROR(listed);
    // Anything else is a file of somebody's own, such as a list of checksums.
    if (!listed.ok() && (io::Address::parse(node).ok() || node == shared_log_name))
      more.unreadable_directories.emplace(node, std::move(listed));
  }
  *this = std::move(more);
  return {};
}

Status ArchiveListing::add_node(Repository& repository, const std::string& cluster_directory,
                                const std::string& node) {
  const std::string directory = path_in(cluster_directory, node);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, repository.list(directory));
  for (const std::string& name : names) {
    if (const std::optional<ArchiveFileName> head = ArchiveFileName::parse_name_of_head(name))
      heads.push_back({&repository, node, *head, path_in(directory, name)});
    const std::optional<ArchiveFileName> tail = ArchiveFileName::parse_name_of_tail(name);
    const std::optional<ArchiveFileName> parsed = tail ? tail : ArchiveFileName::parse(name);
    if (!parsed) continue;
    const ArchiveFile file{&repository, node, *parsed, path_in(directory, name)};
    if (parsed->version > ArchiveFileName::present_version) {
      return error(Code::invalid_argument, "{} has format version {}; use the later program that wrote it",
                   file.describe(), parsed->version);
    }
    (tail ? tails : files).push_back(file);
  }
  for (std::vector<ArchiveFile>* list : {&files, &tails})
    std::ranges::sort(*list, {}, [](const ArchiveFile& file) { return std::tie(file.name, file.node); });
  return {};
}

}  // namespace spillway::backup
