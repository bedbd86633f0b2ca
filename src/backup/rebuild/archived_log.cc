#include "backup/rebuild/archived_log.h"

#include <algorithm>
#include <ranges>

namespace spillway::backup {
namespace {

// Unless some node's copy of its beginning shows otherwise. If that errs, the branch that is followed instead
// has no tick after that time, and the restore fails.
Result<bool> began_after(const ArchivedLog& log, const ArchivedTimeline& timeline, io::WallTime time) {
  for (const ArchiveFile& file : log.files_around(timeline.start)) {
    if (file.name.timeline.id != timeline.id) continue;
    ASSIGN_OR_RETURN(const ArchiveExcerpt early, log.probe(file, {.from = timeline.start, .until = time}));
    if (file.name.has_ticks() ? early.has_agreed_tick() : early.end > timeline.start) return false;
  }
  return true;
}

// Whether the archive has log of its parent from beyond its start. After a mere restart it has not.
Result<bool> is_outlasted_by_parent(const ArchivedLog& log, const ArchivedTimeline& timeline) {
  std::set<std::string> nodes;
  for (const ArchiveFile& file : log.files | std::views::reverse) {
    if (file.name.start + archive_file_reach <= timeline.start) break;
    if (file.name.timeline.id != timeline.parent) continue;
    if (file.name.start >= timeline.start) return true;
    if (!nodes.insert(file.node).second) continue;
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, {.from = timeline.start}));
    if (excerpt.end > timeline.start || excerpt.stop == ArchiveExcerpt::Stop::gap) return true;
  }
  return false;
}

// Whether its parent's log has also gone on in another way.
Result<bool> is_fork(const ArchivedLog& log, const ArchivedTimeline& timeline,
                     const std::vector<ArchivedTimeline>& timelines) {
  const auto is_rival = [&](const ArchivedTimeline& other) {
    return other.parent == timeline.parent && other.id != timeline.id;
  };
  if (std::ranges::any_of(timelines, is_rival)) return true;
  return is_outlasted_by_parent(log, timeline);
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

// Those that lead to the wanted timeline, and those that go on from its end.
Result<std::vector<ArchivedTimeline>> without_unwanted_forks(const ArchivedLog& log,
                                                             std::vector<ArchivedTimeline> timelines) {
  if (!log.wanted_timeline) return timelines;
  const std::set<log::TimelineId> way = way_to(*log.wanted_timeline, timelines);
  std::set<log::TimelineId> unwanted;
  for (const ArchivedTimeline& timeline : timelines) {
    if (way.contains(timeline.id) || !way.contains(timeline.parent)) continue;
    if (timeline.parent == *log.wanted_timeline) {
      ASSIGN_OR_RETURN(const bool has_forked, is_outlasted_by_parent(log, timeline));
      if (!has_forked) continue;
    }
    unwanted.merge(branch_of(timeline.id, timelines));
  }
  std::erase_if(timelines, [&](const ArchivedTimeline& timeline) { return unwanted.contains(timeline.id); });
  return timelines;
}

// Example: former keepers lead for a moment, which begins a timeline, while the present ones keep running on
// theirs. That timeline is then the only child, and yet it lacks commits that its parent has.
Status check_is_only_way(const ArchivedLog& log, const log::Lineage& lineage,
                         const std::vector<ArchivedTimeline>& timelines) {
  size_t first_unchosen = 1;
  if (log.wanted_timeline) {
    const auto wanted =
        std::ranges::find(lineage.timelines, *log.wanted_timeline, &log::Lineage::Timeline::id);
    if (wanted == lineage.timelines.end()) {
      return error(Code::invalid_argument,
                   "the log that goes on from this backup does not reach timeline {:016x}",
                   raw(*log.wanted_timeline));
    }
    first_unchosen += wanted - lineage.timelines.begin();
  }
  for (size_t index = first_unchosen; index < lineage.timelines.size(); ++index) {
    const ArchivedTimeline timeline{lineage.history, lineage.timelines[index - 1].id,
                                    lineage.timelines[index].id, lineage.timelines[index].start};
    ASSIGN_OR_RETURN(const bool has_forked, is_outlasted_by_parent(log, timeline));
    if (!has_forked) continue;
    return error(
        Code::invalid_argument,
        "its log was continued twice after this backup: on timeline {:016x}, and {}. Each way may have "
        "commits that the other lacks. Restore a later backup, or give one of these as --timeline",
        raw(timeline.parent), describe_branch(timeline, timelines));
  }
  return {};
}

// A server that is lost is not waited for a second time.
Result<ArchiveListing> list_archive(ArchivedLog& log, const ShowProgress& show) {
  const Destination& archive = *log.archive;
  const Repository*& lost = log.lost_repository;
  log.listed_at = io::wall_time();
  ArchiveListing listing;
  for (const auto& repository : archive.repositories) {
    if (repository.get() == lost) continue;
    const Status listed = listing.add_cluster(*repository, archive_directory_of(archive.path, log.cluster));
    if (listed.ok()) continue;
    const bool can_spare_one = archive.repositories.size() >= 2 && lost == nullptr;
    if (!can_spare_one || !(may_pass(listed) || is_unreadable(listed))) return listed;
    lost = repository.get();
    log.lost_server = listed;
    show(fmt::format("reading the archive from the other servers: {}", listed.message()));
  }
  return listing;
}

Status follow_backup(ArchivedLog& log, const ArchiveListing& listing) {
  log.tails = listing.tails;
  log.files = listing.files;
  log.unreadable_directories = listing.unreadable_directories;
  log.continuation = {};

  std::set<ArchivedTimeline> all;
  for (const ArchiveFile& file : log.files) all.insert(file.name.timeline);
  ASSIGN_OR_RETURN(std::vector<ArchivedTimeline> timelines,
                   without_later_forks(log, log.backup.position, log.until, {all.begin(), all.end()}));
  ASSIGN_OR_RETURN(timelines, without_unwanted_forks(log, std::move(timelines)));
  Result<ArchivedLineage> continuation = ArchivedLineage::find(log.backup, timelines);
  RETURN_IF_ERROR(continuation.status().with_context(log.name));
  RETURN_IF_ERROR(check_is_only_way(log, continuation->lineage, timelines).with_context(log.name));
  log.continuation = *std::move(continuation);
  std::erase_if(log.files, [&](const ArchiveFile& file) {
    return file.name.start >= log.continuation.lineage.end_of(file.name.timeline.id);
  });
  if (!log.files.empty()) return {};
  if (!log.unreadable_directories.empty()) return log.unreadable_directories.begin()->second;
  return error(Code::not_found, "there is no archive of the backup's cluster in {}", log.name);
}

}  // namespace

Result<ArchivedLog> ArchivedLog::open(const Destination& archive, ClusterId cluster,
                                      const log::TimelinePoint& backup, const ShowProgress& show,
                                      io::WallTime until, std::optional<log::TimelineId> wanted_timeline) {
  const std::string directory = archive_directory_of(archive.path, cluster);
  ArchivedLog log{cluster, archive.repositories.front()->describe(directory)};
  log.archive = &archive;
  log.backup = backup;
  log.until = until;
  log.wanted_timeline = wanted_timeline;
  ASSIGN_OR_RETURN(const ArchiveListing listing, list_archive(log, show));
  RETURN_IF_ERROR(follow_backup(log, listing));
  return log;
}

Status ArchivedLog::list_again(Lsn read_until, const ShowProgress& show) {
  const log::TimelineId timeline = continuation.lineage.point_at(read_until).timeline;
  ASSIGN_OR_RETURN(const ArchiveListing listing, list_archive(*this, show));
  RETURN_IF_ERROR(follow_backup(*this, listing));
  if (read_until <= continuation.lineage.end_of(timeline)) return {};
  return error(Code::conflict, "the archive in {} has begun another history meanwhile; try again", name);
}

std::span<const ArchiveFile> ArchivedLog::files_around(Lsn position) const {
  const auto reach_of = [](const ArchiveFile& file) { return file.name.start + archive_file_reach; };
  const auto start_of = [](const ArchiveFile& file) { return file.name.start; };
  return {std::ranges::upper_bound(files, position, {}, reach_of),
          std::ranges::upper_bound(files, position, {}, start_of)};
}

Result<ArchiveExcerpt> ArchivedLog::read(const ArchiveFile& file, ArchiveQuery query) const {
  if (const Lsn end = continuation.lineage.end_of(file.name.timeline.id); end != max_lsn)
    query.before = query.before == no_lsn ? end : std::min(query.before, end);
  query.cluster = cluster;
  if (!file.name.has_ticks()) query.stamped_until = std::min(query.stamped_until, query.until);
  ASSIGN_OR_RETURN(ArchiveExcerpt excerpt, file.repository->read_archive(file.path, query));
  // Otherwise a restore would end at a position that the log has never reached.
  if (std::max(query.from, excerpt.changed_until) <= excerpt.end &&
      excerpt.end <= std::max(query.from, file.name.start + archive_file_reach))
    return excerpt;
  return error(Code::corrupt, "{} is damaged: it cannot end at position {}", file.describe(), excerpt.end);
}

Result<ArchiveExcerpt> ArchivedLog::probe(const ArchiveFile& file, const ArchiveQuery& query) const {
  Result<ArchiveExcerpt> excerpt = read(file, query);
  if (!is_unreadable(excerpt.status())) return excerpt;
  return ArchiveExcerpt{.end = query.from, .stop = ArchiveExcerpt::Stop::damaged_end};
}

// One that begins before the end is of no use: a later writer may have cut it off.
Result<ArchiveExcerpt> ArchivedLog::read_unconfirmed_tail(const ArchiveQuery& query) const {
  std::string longest;
  std::set<std::string> nodes;
  for (const ArchiveFile& file : tails | std::views::reverse) {
    if (file.name.start > query.from || file.name.timeline.id != continuation.lineage.current()) continue;
    if (!nodes.insert(file.node).second) continue;
    const Result<std::string> content = file.repository->read(file.path);
    if (is_unreadable(content.status())) continue;
    RETURN_IF_ERROR(content.status());
    Decoder in(*content);
    while (const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster, in)) {
      if (chunk->start != query.from) continue;
      std::string encoded;
      chunk->write(cluster, encoded);
      if (encoded.size() > longest.size()) longest = std::move(encoded);
    }
  }
  return ArchiveExcerpt::of(longest, query);
}

}  // namespace spillway::backup
