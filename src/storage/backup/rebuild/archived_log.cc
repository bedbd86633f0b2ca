#include "storage/backup/rebuild/archived_log.h"

#include <algorithm>

#include "io/tasks/task.h"

namespace spillway::storage {
namespace {

constexpr io::Duration time_to_be_noted = std::chrono::seconds(5);
constexpr io::Duration time_between_looks = std::chrono::milliseconds(200);

// By every node that has its beginning.
Result<bool> began_after(const ArchivedLog& log, const ArchivedTimeline& timeline, io::WallTime time) {
  bool is_too_late = false;
  for (const ArchiveFile& file : log.files_around(timeline.start)) {
    if (file.name.timeline.id != timeline.id) continue;
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, timeline.start, time));
    if (excerpt.end > timeline.start) return false;
    is_too_late |= excerpt.stop == ArchiveExcerpt::Stop::too_late;
  }
  return is_too_late;
}

// Whether its parent's log has also gone on in another way. After a mere restart it has not.
Result<bool> is_fork(const ArchivedLog& log, const ArchivedTimeline& timeline,
                     const std::vector<ArchivedTimeline>& timelines) {
  const auto is_rival = [&](const ArchivedTimeline& other) {
    return other.parent == timeline.parent && other.id != timeline.id;
  };
  if (std::ranges::any_of(timelines, is_rival)) return true;
  for (const ArchiveFile& file : log.files) {
    if (file.name.timeline.id != timeline.parent || file.name.start + archive_file_reach <= timeline.start)
      continue;
    if (file.name.start >= timeline.start) return true;
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, timeline.start, io::WallTime::max()));
    if (excerpt.end > timeline.start || excerpt.stop == ArchiveExcerpt::Stop::gap) return true;
  }
  return false;
}

// Example: a copy from noon is put back at two. Were its timeline followed, a restore to one o'clock would
// end at noon. Any other late timeline stays, since it shows how far its parent must reach.
Result<std::vector<ArchivedTimeline>> without_later_forks(const ArchivedLog& log, Lsn from,
                                                          io::WallTime until,
                                                          std::vector<ArchivedTimeline> timelines) {
  if (until == io::WallTime::max()) return timelines;
  std::vector<ArchivedTimeline> candidates;
  std::ranges::copy_if(timelines, std::back_inserter(candidates), [&](const ArchivedTimeline& timeline) {
    return timeline.start >= from && timeline.id != log::TimelineId{};
  });
  for (const ArchivedTimeline& timeline : std::vector(candidates)) {
    if (std::ranges::count(candidates, timeline) == 0) continue;
    ASSIGN_OR_RETURN(const bool is_later, began_after(log, timeline, until));
    if (!is_later) continue;
    ASSIGN_OR_RETURN(const bool has_forked, is_fork(log, timeline, candidates));
    if (!has_forked) continue;
    const std::set<log::TimelineId> branch = branch_of(timeline.id, timelines);
    for (auto* list : {&timelines, &candidates})
      std::erase_if(*list, [&](const ArchivedTimeline& other) { return branch.contains(other.id); });
  }
  return timelines;
}

// A server that is lost is not waited for a second time.
Result<ArchiveListing> list_archive(ArchivedLog& log, const Repository*& lost, const ShowProgress& show) {
  const Destination& archive = *log.archive;
  ArchiveListing listing;
  for (const auto& repository : archive.repositories) {
    if (repository.get() == lost) continue;
    const Status listed = listing.add_cluster(*repository, archive_directory_of(archive.path, log.cluster));
    if (listed.ok()) continue;
    const bool can_spare_one = archive.repositories.size() >= 3 && lost == nullptr;
    if (!can_spare_one || !(may_pass(listed) || is_unreadable(listed))) return listed;
    lost = repository.get();
    log.lost_server = listed;
    show(fmt::format("reading the archive from the other servers: {}", listed.message()));
  }
  return listing;
}

Status follow_backup(ArchivedLog& log, const ArchiveListing& listing, const log::TimelinePoint& backup,
                     io::WallTime until) {
  log.files = listing.files;
  log.unreadable_directories = listing.unreadable_directories;
  log.continuation = {};

  std::set<ArchivedTimeline> all;
  for (const ArchiveFile& file : log.files) all.insert(file.name.timeline);
  for (const ArchiveFile& file : listing.notes) all.insert(file.name.timeline);  // All its log may be lost.
  ASSIGN_OR_RETURN(std::vector<ArchivedTimeline> timelines,
                   without_later_forks(log, backup.position, until, {all.begin(), all.end()}));
  Result<ArchivedLineage> continuation = ArchivedLineage::find(backup, std::move(timelines));
  RETURN_IF_ERROR(continuation.status().with_context(log.name));
  log.continuation = *std::move(continuation);
  std::erase_if(log.files, [&](const ArchiveFile& file) {
    return file.name.start >= log.continuation.lineage.end_of(file.name.timeline.id);
  });
  if (!log.files.empty()) return {};
  if (!log.unreadable_directories.empty()) return log.unreadable_directories.begin()->second;
  return error(Code::not_found, "there is no archive of the backup's cluster in {}", log.name);
}

bool may_yet_be_noted(const ArchiveNotes& notes, io::WallTime until) {
  const io::WallTime now = io::wall_time();
  return until <= now + clocks_may_differ_by && now - time_to_be_noted < until &&
         notes.complete_until(notes.archived()) < until;
}

}  // namespace

Result<ArchivedLog> ArchivedLog::open(const Destination& archive, ClusterId cluster,
                                      const log::TimelinePoint& backup, const ShowProgress& show,
                                      io::WallTime until) {
  const std::string directory = archive_directory_of(archive.path, cluster);
  ArchivedLog log{cluster, archive.repositories.front()->describe(directory)};
  log.archive = &archive;
  const Repository* lost = nullptr;
  const io::Deadline deadline = io::after(time_to_be_noted + clocks_may_differ_by);
  for (bool has_notes = false;;) {
    ASSIGN_OR_RETURN(const ArchiveListing listing, list_archive(log, lost, show));
    RETURN_IF_ERROR(follow_backup(log, listing, backup, until));
    if (has_notes || listing.notes.empty()) return log;
    ASSIGN_OR_RETURN(log.notes, ArchiveNotes::read(cluster, listing.notes, log.continuation.lineage));
    has_notes = !may_yet_be_noted(log.notes, until) || io::now() >= deadline;
    if (!has_notes) RETURN_IF_ERROR(io::sleep_for(time_between_looks));
  }
}

std::span<const ArchiveFile> ArchivedLog::files_around(Lsn position) const {
  const auto reach_of = [](const ArchiveFile& file) { return file.name.start + archive_file_reach; };
  const auto start_of = [](const ArchiveFile& file) { return file.name.start; };
  return {std::ranges::upper_bound(files, position, {}, reach_of),
          std::ranges::upper_bound(files, position, {}, start_of)};
}

Result<ArchiveExcerpt> ArchivedLog::read(const ArchiveFile& file, ArchiveQuery query) const {
  if (const Lsn end = continuation.lineage.end_of(file.name.timeline.id); end != max_lsn) query.before = end;
  ASSIGN_OR_RETURN(ArchiveExcerpt excerpt, file.repository->read_archive(file.path, query));
  // Otherwise a restore would end at a position that the log has never reached.
  if (query.from <= excerpt.end && excerpt.end <= std::max(query.from, file.name.start + archive_file_reach))
    return excerpt;
  return error(Code::corrupt, "{} is damaged: it cannot end at position {}", file.describe(), excerpt.end);
}

Result<ArchiveExcerpt> ArchivedLog::probe(const ArchiveFile& file, Lsn from, io::WallTime until) const {
  Result<ArchiveExcerpt> excerpt = read(file, {cluster, from, until});
  if (!is_unreadable(excerpt.status())) return excerpt;
  return ArchiveExcerpt{.end = from, .stop = ArchiveExcerpt::Stop::damaged_end};
}

}  // namespace spillway::storage
