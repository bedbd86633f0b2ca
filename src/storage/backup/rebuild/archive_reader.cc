#include "storage/backup/rebuild/archive_reader.h"

#include <algorithm>

#include "storage/backup/common/parallel.h"
#include "storage/backup/format/backup_file.h"
#include "storage/backup/rebuild/archived_lineage.h"

namespace spillway::storage {
namespace {

constexpr size_t archive_files_at_once = 4;

class ArchiveReader {
 public:
  ArchiveReader(io::Environment& environment, std::vector<ArchiveFile> files, ArchivedLineage archived,
                const ArchiveQuery& query, TakeRedo take, const ShowProgress& show)
      : environment_(environment),
        files_(std::move(files)),
        archived_(std::move(archived)),
        query_(query),
        take_(take),
        end_{.position = query.from, .timeline = archived_.lineage.timelines.front().id},
        meter_(show, "reading the archive",
               std::max(files_.back().name.start, query.from) - query.from + archive_file_bytes) {}

  // False if no file goes on from where the reading stands.
  Result<bool> read_more() {
    const Lsn position = end_.position;
    const auto later = std::ranges::upper_bound(files_, position, {},
                                                [](const ArchiveFile& file) { return file.name.start; });
    is_too_late_ = false;
    goes_on_later_ = later != files_.end() || archived_.goes_on_at > position;
    // The file that starts latest comes first, since the others have mostly been read to their ends.
    for (auto file = later;
         file != files_.begin() && position < std::prev(file)->name.start + archive_file_reach; --file) {
      RETURN_IF_ERROR(read_from(std::prev(file) - files_.begin(), file == later ? archive_files_at_once : 1));
      if (end_.position != position) return true;
    }
    return false;
  }

  const ArchiveEnd& end() const { return end_; }
  bool has_met_gap() const { return goes_on_later_ && !is_too_late_; }

 private:
  // A node's next file nearly always begins where its last one ends, so some of them are read meanwhile.
  Status read_from(size_t first, size_t most_files) {
    std::vector<const ArchiveFile*> batch{&files_[first]};
    for (size_t next = first + 1; next < files_.size() && batch.size() < most_files; ++next) {
      if (files_[next].name.start > batch.back()->name.start + archive_file_reach) break;
      if (files_[next].node == files_[first].node) batch.push_back(&files_[next]);
    }
    std::vector<ArchiveExcerpt> excerpts(batch.size());
    RETURN_IF_ERROR(
        for_each_in_parallel(environment_, batch.size(), batch.size(), [&](size_t index) -> Status {
          ArchiveQuery query = query_;
          query.from = index == 0 ? end_.position : batch[index]->name.start;
          if (const Lsn end = archived_.lineage.end_of(batch[index]->name.timeline.id); end != max_lsn)
            query.before = end;
          ASSIGN_OR_RETURN(excerpts[index],
                           batch[index]->repository->read_archive(batch[index]->path, query));
          return {};
        }));

    for (size_t index = 0; index < batch.size() && (index == 0 || batch[index]->name.start == end_.position);
         ++index) {
      const ArchiveExcerpt& excerpt = excerpts[index];
      is_too_late_ |= excerpt.stop == ArchiveExcerpt::Stop::too_late;
      goes_on_later_ |= excerpt.stop == ArchiveExcerpt::Stop::gap;
      if (excerpt.end <= end_.position) break;
      RETURN_IF_ERROR(take_(excerpt.records));
      meter_.add(excerpt.end - end_.position, excerpt.end - end_.position);
      end_ = {excerpt.end, excerpt.seen_at, batch[index]->name.timeline.id};
    }
    return {};
  }

  io::Environment& environment_;
  const std::vector<ArchiveFile> files_;
  const ArchivedLineage archived_;
  const ArchiveQuery query_;
  const TakeRedo take_;
  ArchiveEnd end_;
  ProgressMeter meter_;
  bool is_too_late_ = false;
  bool goes_on_later_ = false;
};

Status list_archive_on(Repository& repository, const std::string& directory,
                       std::vector<ArchiveFile>& files) {
  const Result<std::vector<std::string>> nodes = repository.list(directory);
  if (nodes.status().is(Code::not_found)) return {};
  RETURN_IF_ERROR(nodes.status());
  for (const std::string& node : *nodes)
    RETURN_IF_ERROR(list_archive_of_node(repository, directory, node, files));
  return {};
}

// AR5.
Result<std::vector<ArchiveFile>> list_reachable_archive(const Destination& archive, ClusterId cluster,
                                                        const ShowProgress& show) {
  std::vector<ArchiveFile> files;
  bool can_spare_one = archive.repositories.size() >= 3;
  for (const auto& repository : archive.repositories) {
    const Status listed = list_archive_on(*repository, archive_directory_of(archive.path, cluster), files);
    if (listed.ok()) continue;
    if (!may_pass(listed) || !std::exchange(can_spare_one, false)) return listed;
    std::erase_if(files, [&](const ArchiveFile& file) { return file.repository == repository.get(); });
    show(fmt::format("reading the archive from the other servers: {}", listed.message()));
  }
  std::ranges::sort(files, {}, &ArchiveFile::name);
  return files;
}

// AR6.
Result<ArchivedLineage> keep_only_continuation(std::vector<ArchiveFile>& files,
                                               const log::TimelinePoint& backup) {
  std::vector<ArchivedTimeline> timelines;
  for (const ArchiveFile& file : files) timelines.push_back(file.name.timeline);
  ASSIGN_OR_RETURN(ArchivedLineage archived, ArchivedLineage::find(backup, std::move(timelines)));
  std::erase_if(files, [&](const ArchiveFile& file) {
    return file.name.start >= archived.lineage.end_of(file.name.timeline.id);
  });
  return archived;
}

}  // namespace

Status list_archive_of_node(Repository& repository, const std::string& cluster_directory,
                            const std::string& node, std::vector<ArchiveFile>& files) {
  const std::string directory = path_in(cluster_directory, node);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, repository.list(directory));
  for (const std::string& name : names) {
    if (const std::optional<ArchiveFileName> parsed = ArchiveFileName::parse(name)) {
      files.push_back({&repository, node, *parsed, path_in(directory, name)});
    }
  }
  return {};
}

Result<std::vector<ArchiveFile>> list_archive(const Destination& archive, ClusterId cluster) {
  std::vector<ArchiveFile> files;
  for (const auto& repository : archive.repositories)
    RETURN_IF_ERROR(list_archive_on(*repository, archive_directory_of(archive.path, cluster), files));
  std::ranges::sort(files, {}, &ArchiveFile::name);
  return files;
}

Result<ArchiveEnd> read_archive(io::Environment& environment, const Destination& archive,
                                const log::TimelinePoint& backup, const ArchiveQuery& query, TakeRedo take,
                                const ShowProgress& show) {
  CHECK(backup.position == query.from);
  const std::string name =
      archive.repositories.front()->describe(archive_directory_of(archive.path, query.cluster));
  ASSIGN_OR_RETURN(std::vector<ArchiveFile> files, list_reachable_archive(archive, query.cluster, show));
  Result<ArchivedLineage> archived = keep_only_continuation(files, backup);
  RETURN_IF_ERROR(archived.status().with_context(name));
  if (files.empty()) return error(Code::not_found, "there is no archive of the backup's cluster in {}", name);

  ArchiveReader reader(environment, std::move(files), *std::move(archived), query, take, show);
  for (bool has_read = true; has_read;) {
    ASSIGN_OR_RETURN(has_read, reader.read_more());
  }
  const ArchiveEnd& end = reader.end();
  if (!reader.has_met_gap()) return end;
  return error(Code::corrupt, "the archive in {} lacks the log at position {}, or is damaged there{}", name,
               end.position,
               end.time ? fmt::format("; choose a time before {}", format_time(*end.time)) : "");
}

}  // namespace spillway::storage
