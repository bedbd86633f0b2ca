#include "backup/rebuild/archive_damage.h"

#include <algorithm>
#include <map>

#include "backup/common/parallel.h"

namespace spillway::backup {
namespace {

constexpr size_t archive_files_checked_at_once = 6;
// A keeper may take this long to pass over a server that hangs.
constexpr io::Duration longest_lead_of_one_node = std::chrono::seconds(30);

// What a file has intact.
struct FileCopy {
  const ArchiveFile* file;
  Lsn start;
  Lsn end{};
  io::WallTime last_stamp;
  uint64_t passed_over_bytes = 0;
  bool is_damaged_at_end = false;
};

using CopiesByNode = std::map<std::string, std::vector<FileCopy>>;

// `copies` are one node's, in order.
bool has_position(const std::vector<FileCopy>& copies, Lsn position) {
  auto copy = std::ranges::upper_bound(copies, position, {}, &FileCopy::start);
  for (; copy != copies.begin() && position < std::prev(copy)->start + archive_file_reach; --copy) {
    if (position < std::prev(copy)->end) return true;
  }
  return false;
}

// An append that a power cut has torn is no damage, if the node has written the same log again. Nor is that
// of a file which ends before the log that is wanted.
bool matters(const FileCopy& damaged, const std::vector<FileCopy>& copies, Lsn from) {
  const auto is_newer = [&](const FileCopy& copy) {
    return copy.start == from && copy.file->name > damaged.file->name;
  };
  return !has_position(copies, damaged.end) &&
         !(damaged.end == from && std::ranges::any_of(copies, is_newer));
}

// A node passes over log only when that has been freed, so two others have archived it (AV1).
std::optional<std::string> find_lost_copy(const CopiesByNode& nodes, Lsn position) {
  std::vector<std::string> holders;
  const std::string* passer = nullptr;
  for (const auto& [node, copies] : nodes) {
    if (has_position(copies, position)) {
      holders.push_back(node);
    } else if (copies.back().start > position) {
      passer = &node;
    }
  }
  if (holders.size() != 1 || passer == nullptr) return std::nullopt;
  return fmt::format("files are missing or cut short: only {} has the log at position {}, and {} has not",
                     holders.front(), position, *passer);
}

// A node that passes over log says so in its next file, unless that is from before there were timelines.
// `copies` are one node's, in order. The newest are left out: a listing may have missed the file before them.
std::optional<std::string> find_unexplained_gap(const std::vector<FileCopy>& copies, Lsn from) {
  Lsn reached = from;
  for (const FileCopy& copy : copies) {
    if (copy.end == copy.start) continue;
    const auto explains_gap = [&](const FileCopy& other) {
      return other.start == copy.start && other.passed_over_bytes >= copy.start - reached;
    };
    if (copy.start > reached && copy.file->name.timeline != ArchivedTimeline() &&
        copy.last_stamp + longest_lead_of_one_node < io::wall_time() &&
        std::ranges::none_of(copies, explains_gap)) {
      return fmt::format("a file is missing or cut short: {} lacks the log from position {} up to {}",
                         copy.file->node, reached, copy.file->describe());
    }
    reached = std::max(reached, copy.end);
  }
  return std::nullopt;
}

// No log is durable on one node alone, so the others' newest files are missing, or they have stopped
// archiving.
Result<std::optional<std::string>> find_lone_end(const ArchivedLog& log, const std::vector<FileCopy>& copies,
                                                 Lsn from, Lsn end) {
  const std::optional<std::string> none;
  if (copies.empty()) return none;
  const FileCopy& last = *std::ranges::max_element(
      copies, {}, [](const FileCopy& copy) { return copy.end > copy.start ? copy.end : no_lsn; });
  const std::string& node = last.file->node;
  const auto is_of_another = [&](const ArchiveFile& file) { return file.node != node; };
  if (std::ranges::none_of(log.files, is_of_another)) return none;  // The only keeper, or its own disk.
  Lsn shared = from;
  for (const FileCopy& copy : copies) {
    if (is_of_another(*copy.file)) shared = std::max(shared, copy.end);
  }
  for (const FileCopy& copy : copies) {
    if (shared >= end || copy.start > shared || copy.end <= shared) continue;
    ASSIGN_OR_RETURN(const ArchiveExcerpt first,
                     log.probe(*copy.file, {.from = shared, .stamped_until = io::WallTime::min()}));
    if (last.last_stamp - first.next_stamp <= longest_lead_of_one_node) continue;
    return std::optional(
        fmt::format("files are missing or cut short: only {} has the log from position {} on, "
                    "which is since {}",
                    node, shared, format_time(first.next_stamp)));
  }
  return none;
}

// Such a file stands for nothing, as if it were missing. A damaged one is reported as that.
bool is_empty(const ArchivedLog& log, const ArchiveFile& file) {
  const Result<ArchiveExcerpt> whole =
      file.repository->read_archive(file.path, {log.cluster, file.name.start});
  return whole.ok() && whole->end <= file.name.start && whole->stop == ArchiveExcerpt::Stop::end_of_file;
}

// Without a trailer, a node that has lost its newest files would look like one that was stopped.
Result<std::optional<std::string>> find_lost_successor(const ArchivedLog& log, const ArchiveFile& newest,
                                                       Lsn from, Lsn end) {
  const std::optional<std::string> none;
  // Not by probe(), which stops at the end of the file's timeline, before the trailer.
  const Result<ArchiveExcerpt> whole =
      newest.repository->read_archive(newest.path, {log.cluster, newest.name.start});
  if (is_unreadable(whole.status())) return none;
  RETURN_IF_ERROR(whole.status());
  if (!whole->has_trailer() || whole->end < from ||
      whole->end > std::min(end, log.continuation.lineage.end_of(newest.name.timeline.id)))
    return none;

  // The node may have begun the next file since the archive was listed.
  ArchiveListing listing;
  for (const auto& repository : log.archive->repositories) {
    const Status listed =
        listing.add_node(*repository, archive_directory_of(log.archive->path, log.cluster), newest.node);
    if (!listed.is(Code::not_found)) RETURN_IF_ERROR(listed);
  }
  const auto follows = [&](const ArchiveFile& file) {
    if (file.name.start > newest.name.start) return !is_empty(log, file);
    // Packed log is not cut, so the copy that a repair has made may begin earlier. One with the same start may
    // be a mere second copy, and counts only if nothing is left to follow it.
    if (file.name.timeline.id != newest.name.timeline.id || file.name.reach() <= whole->end) return false;
    const Result<ArchiveExcerpt> copy = log.read(file, {.from = file.name.start});
    return copy.ok() && copy->end > whole->end && (file.name.start < newest.name.start || copy->end >= end);
  };
  if (std::ranges::any_of(listing.files, follows)) return none;
  return std::optional(fmt::format("files are missing: {} has written the log from position {} on, after {}",
                                   newest.node, whole->end, newest.describe()));
}

// AV5. Several keepers' copies are as one if they share a disk. A second copy may still be on its way.
Result<std::optional<std::string>> find_log_on_one_server(const ArchivedLog& log,
                                                          const std::vector<FileCopy>& copies, Lsn from,
                                                          Lsn end) {
  const std::optional<std::string> none;
  if (log.archive->repositories.size() < 3) return none;
  std::map<const Repository*, std::vector<FileCopy>> servers;
  for (const FileCopy& copy : copies) servers[copy.file->repository].push_back(copy);
  std::set<Lsn> positions{from};  // Only there can the number of copies fall.
  for (const FileCopy& copy : copies) positions.insert(copy.end);
  for (const Lsn position : positions) {
    const auto has_it = [&](const auto& server) { return has_position(server.second, position); };
    if (position >= end || std::ranges::count_if(servers, has_it) != 1) continue;
    const ArchiveFile& file = *std::ranges::find_if(copies, [&](const FileCopy& copy) {
                                 return copy.start <= position && position < copy.end;
                               })->file;
    ASSIGN_OR_RETURN(const ArchiveExcerpt first,
                     log.probe(file, {.from = position, .stamped_until = io::WallTime::min()}));
    if (log.listed_at - first.next_stamp <= longest_lead_of_one_node) continue;
    return std::optional(
        fmt::format("only one server has the log at position {}, in {}", position, file.describe()));
  }
  return none;
}

std::optional<std::string> find_lost_node(const ArchivedLog& log, size_t keeper_count) {
  std::set<std::string> nodes;
  for (const ArchiveFile& file : log.files) nodes.insert(file.node);
  if (nodes.size() >= keeper_count || nodes.contains(std::string(shared_log_name))) return std::nullopt;
  return fmt::format("files are missing: the cluster had {} keepers, and the archive has the log of only {}",
                     keeper_count, nodes.size());
}

}  // namespace

Result<std::optional<std::string>> find_lost_newest_file(const ArchivedLog& log, Lsn from, Lsn end) {
  std::optional<std::string> loss;
  std::map<std::string, Lsn> newest_start;  // With a second copy, several of a node's files have it.
  for (auto file = log.files.rbegin(); file != log.files.rend(); ++file) {
    if (!newest_start.contains(file->node) && !is_empty(log, *file))
      newest_start[file->node] = file->name.start;
  }
  for (const ArchiveFile& file : log.files) {
    if (loss || file.name.start != newest_start[file.node]) continue;
    ASSIGN_OR_RETURN(loss, find_lost_successor(log, file, from, end));
  }
  return loss;
}

Result<std::vector<std::string>> find_archive_damage(io::Environment& environment, const ArchivedLog& log,
                                                     Lsn from, Lsn end, size_t keeper_count,
                                                     const ShowProgress& show) {
  std::vector<FileCopy> copies;
  for (const ArchiveFile& file : log.files) {
    if (from < file.name.reach()) copies.push_back({&file, std::max(file.name.start, from)});
  }
  ProgressMeter meter(show, "checking every copy of the archive", copies.size());
  RETURN_IF_ERROR(for_each_in_parallel(
      environment, copies.size(), archive_files_checked_at_once, [&](size_t index) -> Status {
        FileCopy& copy = copies[index];
        copy.end = copy.start;
        meter.add(1);
        if (copy.start > end) return {};
        ASSIGN_OR_RETURN(const ArchiveExcerpt intact, log.probe(*copy.file, {.from = copy.start}));
        copy.end = intact.end;
        copy.last_stamp = intact.stamp;
        copy.passed_over_bytes = intact.passed_over_bytes;
        copy.is_damaged_at_end = intact.stop != ArchiveExcerpt::Stop::end_of_file;
        return {};
      }));
  CopiesByNode nodes;
  for (const FileCopy& copy : copies) nodes[copy.file->node].push_back(copy);

  std::vector<std::string> damage;
  if (!log.lost_server.ok()) damage.emplace_back(log.lost_server.message());
  for (const auto& [node, failure] : log.unreadable_directories) damage.emplace_back(failure.message());
  for (const FileCopy& copy : copies) {
    if (copy.is_damaged_at_end && matters(copy, nodes[copy.file->node], from))
      damage.push_back(
          fmt::format("{} is damaged or unreadable at position {}", copy.file->describe(), copy.end));
  }
  if (!damage.empty()) return damage;

  std::optional<std::string> loss = find_lost_copy(nodes, from);
  for (const FileCopy& copy : copies) {
    if (!loss && copy.end < end) loss = find_lost_copy(nodes, copy.end);
  }
  for (const auto& [node, own] : nodes) {
    if (!loss) loss = find_unexplained_gap(own, from);
  }
  if (!loss) {
    ASSIGN_OR_RETURN(loss, find_lone_end(log, copies, from, end));
  }
  if (!loss) {
    ASSIGN_OR_RETURN(loss, find_lost_newest_file(log, no_lsn, end));
  }
  if (!loss) loss = find_lost_node(log, keeper_count);
  if (!loss) {
    ASSIGN_OR_RETURN(loss, find_log_on_one_server(log, copies, from, end));
  }
  if (loss) damage.push_back(*std::move(loss));
  return damage;
}

}  // namespace spillway::backup
