#include "backup/archiving/archive_repair.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "backup/repository/archive_files.h"
#include "io/tasks/task.h"

namespace spillway::backup {
namespace {

class ArchiveRepairer {
 public:
  ArchiveRepairer(const Destination& archive, const ArchiveRepair& repair)
      : archive_(archive), repair_(repair), directory_(archive_directory_of(archive.path, repair.cluster)) {}

  Result<size_t> run() {
    ArchiveListing listing;
    for (const auto& repository : archive_.repositories)
      RETURN_IF_ERROR(listing.add_cluster(*repository, directory_));
    if (const auto own = listing.unreadable_directories.find(repair_.node);
        own != listing.unreadable_directories.end())
      return own->second;
    std::vector<ArchiveFile> own;
    for (ArchiveFile& file : listing.files) {
      if (file.name.start >= std::min(repair_.archived, end_of_timeline(file))) continue;
      if (file.node == repair_.node) {
        own.push_back(std::move(file));
      } else if (file.name.has_ticks()) {  // Any other copy would pass for a second witness of its stamps.
        others_.push_back(std::move(file));
      }
    }
    for (size_t index = 0; index < own.size() && !others_.empty(); ++index)
      RETURN_IF_ERROR(repair_between(std::span(own).first(index), own[index]));
    return made_;
  }

 private:
  Lsn end_of_timeline(const ArchiveFile& file) const { return repair_.lineage.end_of(file.name.timeline.id); }

  std::span<const ArchiveFile> others_starting_in(Lsn from, Lsn until) const {
    const auto start_of = [](const ArchiveFile& file) { return file.name.start; };
    return {std::ranges::lower_bound(others_, from, {}, start_of),
            std::ranges::lower_bound(others_, std::max(from, until), {}, start_of)};
  }

  Result<ArchiveExcerpt> probe(const ArchiveFile& file) const {
    Result<ArchiveExcerpt> excerpt =
        file.repository->read_archive(file.path, {repair_.cluster, file.name.start});
    if (is_unreadable(excerpt.status())) return ArchiveExcerpt{.end = file.name.start};
    return excerpt;
  }

  bool is_any_down_to_one_server(Lsn from, Lsn until) const {
    std::map<uint64_t, std::set<const Repository*>> servers;
    const Lsn first_stretch{raw(from) / repair_.stretch_bytes * repair_.stretch_bytes};
    for (const ArchiveFile& file : others_starting_in(first_stretch, until))
      servers[raw(file.name.start) / repair_.stretch_bytes].insert(file.repository);
    return archive_.repositories.size() > 1 &&
           std::ranges::any_of(servers, [](const auto& stretch) { return stretch.second.size() == 1; });
  }

  // AP3. The files of one stretch are lost together, unless one has had to go to another server. That one
  // begins where no other node's does, or shares its server with one that does.
  bool may_have_gap_after(const ArchiveFile& file, Lsn until) const {
    const Lsn start = file.name.start;
    const std::span<const ArchiveFile> alike = others_starting_in(start, start + 1);
    std::set<std::string> nodes;  // One may have a second copy.
    for (const ArchiveFile& other : alike) nodes.insert(other.node);
    const bool is_stray = file.repository != archive_.repositories[repair_.server_for(start)].get() &&
                          archive_.repositories.size() > nodes.size() &&
                          std::ranges::count(alike, file.repository, &ArchiveFile::repository) > 0;
    return alike.empty() || is_stray || !others_starting_in(start + 1, until).empty();
  }

  Status repair_between(std::span<const ArchiveFile> earlier, const ArchiveFile& next) {
    const Lsn until = next.name.start;
    if (earlier.empty() ? others_starting_in(no_lsn, until).empty()
                        : !may_have_gap_after(earlier.back(), until))
      return {};
    Lsn from = no_lsn;
    for (const ArchiveFile& file : earlier | std::views::reverse) {  // They may overlap.
      if (from >= until || file.name.start + archive_file_reach <= from) break;
      ASSIGN_OR_RETURN(const ArchiveExcerpt intact, probe(file));
      from = std::max(from, std::min(intact.end, end_of_timeline(file)));
    }
    if (from >= until) return {};
    ASSIGN_OR_RETURN(const ArchiveExcerpt after, probe(next));
    if (after.passed_over_bytes >= until - from && !is_any_down_to_one_server(from, until))
      return {};  // AP2.

    while (from < until) {
      ASSIGN_OR_RETURN(const Lsn end, copy_file_with(from));
      const std::span<const ArchiveFile> later = others_starting_in(from + 1, until);
      if (end == from && later.empty()) break;
      from = end > from ? end : later.front().name.start;
    }
    return {};
  }

  // Returns the end of the copy, or `position` if no node has that log, as when it has expired.
  Result<Lsn> copy_file_with(Lsn position) {
    for (const ArchiveFile& file : others_starting_in(no_lsn, position + 1) | std::views::reverse) {
      if (file.name.start + archive_file_reach <= position) break;
      ASSIGN_OR_RETURN(const ArchiveExcerpt intact, probe(file));
      const Lsn end = std::min(intact.end, end_of_timeline(file));
      if (end <= position) continue;
      RETURN_IF_ERROR(copy(file, end));
      return end;
    }
    return position;
  }

  // Without what follows `end`: the trailer, or a chunk that is being appended.
  Status copy(const ArchiveFile& file, Lsn end) {
    ASSIGN_OR_RETURN(std::string chunks, file.repository->read(file.path));
    Decoder in(chunks);
    for (Lsn reached = no_lsn; reached < end; io::yield()) {
      const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(repair_.cluster, in);
      if (!chunk) return error(Code::corrupt, "{} is damaged", file.describe());
      reached = chunk->end();
    }
    chunks.resize(chunks.size() - in.rest().size());

    Repository& server = *archive_.repositories[repair_.server_for(file.name.start)];
    // Each further attempt has found a file of that name, and there are only so many.
    for (ArchiveFileName name = file.name;; ++name.attempt) {
      Status written =
          server.append_to_archive(path_in(path_in(directory_, repair_.node), name.to_string()), 0, chunks);
      made_ += written.ok();
      if (!written.is(Code::already_exists)) return written;
    }
  }

  const Destination& archive_;
  const ArchiveRepair& repair_;
  const std::string directory_;
  std::vector<ArchiveFile> others_;  // In the order of their names.
  size_t made_ = 0;
};

}  // namespace

Result<size_t> repair_archive(const Destination& archive, const ArchiveRepair& repair) {
  return ArchiveRepairer(archive, repair).run();
}

}  // namespace spillway::backup
