#include "storage/backup/rebuild/archived_log.h"

#include <algorithm>

namespace spillway::storage {

Result<ArchivedLog> ArchivedLog::open(const Destination& archive, ClusterId cluster,
                                      const log::TimelinePoint& backup, const ShowProgress& show) {
  const std::string directory = archive_directory_of(archive.path, cluster);
  ArchivedLog log{cluster, archive.repositories.front()->describe(directory)};
  ArchiveListing listing;
  for (const auto& repository : archive.repositories) {
    const Status listed = listing.add_cluster(*repository, directory);
    if (listed.ok()) continue;
    const bool can_spare_one = archive.repositories.size() >= 3 && log.lost_server.ok();
    if (!can_spare_one || !(may_pass(listed) || is_unreadable(listed))) return listed;
    log.lost_server = listed;
    show(fmt::format("reading the archive from the other servers: {}", listed.message()));
  }
  log.files = std::move(listing.files);
  log.unreadable_directories = std::move(listing.unreadable_directories);

  std::vector<ArchivedTimeline> timelines;
  for (const ArchiveFile& file : log.files) timelines.push_back(file.name.timeline);
  Result<ArchivedLineage> continuation = ArchivedLineage::find(backup, std::move(timelines));
  RETURN_IF_ERROR(continuation.status().with_context(log.name));
  log.continuation = *std::move(continuation);
  std::erase_if(log.files, [&](const ArchiveFile& file) {
    return file.name.start >= log.continuation.lineage.end_of(file.name.timeline.id);
  });
  if (!log.files.empty()) return log;
  if (!log.unreadable_directories.empty()) return log.unreadable_directories.front();
  return error(Code::not_found, "there is no archive of the backup's cluster in {}", log.name);
}

std::span<const ArchiveFile> ArchivedLog::files_around(Lsn position) const {
  const auto reach_of = [](const ArchiveFile& file) { return file.name.start + archive_file_reach; };
  const auto start_of = [](const ArchiveFile& file) { return file.name.start; };
  return {std::ranges::upper_bound(files, position, {}, reach_of),
          std::ranges::upper_bound(files, position, {}, start_of)};
}

Result<ArchiveExcerpt> ArchivedLog::read(const ArchiveFile& file, ArchiveQuery query) const {
  if (const Lsn end = continuation.lineage.end_of(file.name.timeline.id); end != max_lsn) query.before = end;
  return file.repository->read_archive(file.path, query);
}

Result<ArchiveExcerpt> ArchivedLog::probe(const ArchiveFile& file, Lsn from, io::WallTime until) const {
  Result<ArchiveExcerpt> excerpt = read(file, {cluster, from, until});
  if (!is_unreadable(excerpt.status())) return excerpt;
  return ArchiveExcerpt{.end = from, .stop = ArchiveExcerpt::Stop::damaged_end};
}

}  // namespace spillway::storage
