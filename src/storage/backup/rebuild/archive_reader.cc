#include "storage/backup/rebuild/archive_reader.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "storage/backup/common/parallel.h"
#include "storage/backup/format/backup_file.h"

namespace spillway::storage {
namespace {

constexpr size_t archive_files_at_once = 4;

class ArchiveReader {
 public:
  ArchiveReader(io::Environment& environment, const ArchivedLog& log, const ArchiveQuery& query,
                TakeRedo take, const ShowProgress& show)
      : environment_(environment),
        log_(log),
        files_(log.files),
        query_(query),
        take_(take),
        show_(show),
        end_{.position = query.from, .timeline = log.continuation.lineage.timelines.front().id},
        meter_(show, "reading the archive",
               std::max(files_.back().name.start, query.from) - query.from + archive_file_bytes) {}

  // False if no file goes on from where the reading stands.
  Result<bool> read_more() {
    const Lsn position = end_.position;
    is_too_late_ = false;
    goes_on_later_ = files_.back().name.start > position || log_.continuation.goes_on_at > position;
    // The file that starts latest comes first, since the others have mostly been read to their ends.
    const std::span<const ArchiveFile> around = log_.files_around(position);
    for (const ArchiveFile& file : around | std::views::reverse) {
      RETURN_IF_ERROR(read_from(&file - files_.data(), &file == &around.back() ? archive_files_at_once : 1));
      if (end_.position != position) return true;
    }
    return false;
  }

  // Once there is no more.
  Result<ArchiveEnd> conclude() {
    if (query_.until != io::WallTime::max()) {
      if (end_.position == query_.from) RETURN_IF_ERROR(check_backup_is_early_enough(log_, query_));
      ASSIGN_OR_RETURN(const ArchiveEnd agreed, confirm_by_another_clock(log_, query_, end_, last_node_));
      if (agreed.position < end_.position) return agreed;
      if (is_too_late_) {
        ASSIGN_OR_RETURN(goes_on_later_, goes_on_in_time(log_, query_, end_.position));
        if (!goes_on_later_) RETURN_IF_ERROR(check_some_node_was_on_time(log_, query_, end_));
      }
    }
    ASSIGN_OR_RETURN(const std::optional<std::string> hidden, find_what_may_hide_more());
    const bool has_lost_its_end = !is_too_late_ && log_.notes.tell_of_log_beyond(end_.position) &&
                                  log_.notes.complete_until(end_.position) < query_.until;
    if (!goes_on_later_ && !hidden && !has_lost_its_end) {
      if (!is_too_late_) RETURN_IF_ERROR(read_end_from_notes());
      return end_;
    }
    return error(Code::corrupt, "the archive in {} lacks the log at position {}, or is damaged there{}{}",
                 log_.name, end_.position,
                 end_.time ? fmt::format("; choose a time before {}", format_time(*end_.time)) : "",
                 hidden ? fmt::format(" ({})", *hidden) : "");
  }

 private:
  // AR7.
  Status read_end_from_notes() {
    if (const std::optional<UnconfirmedLog> last =
            log_.notes.durable_log_after(end_.position, query_.until)) {
      std::string chunk;
      last->write(log_.cluster, chunk);
      ArchiveQuery query = query_;
      query.from = end_.position;
      ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, ArchiveExcerpt::of(chunk, query));
      RETURN_IF_ERROR(take_(excerpt.records));
      end_ = {excerpt.end, excerpt.seen_at, log_.continuation.lineage.current()};
    }
    if (query_.until == io::WallTime::max()) return {};
    return check_archive_reaches_time(environment_.network(), log_, query_, end_);
  }

  // AR2. What one node has that cannot be read is not missed, if another's last file can be, and ends here.
  // That of two nodes takes two others: they were a majority, and may have gone on while the third was away.
  Result<std::optional<std::string>> find_what_may_hide_more() const {
    std::map<std::string, std::string> failures;  // By node.
    for (const auto& [node, failure] : log_.unreadable_directories) failures[node] = failure.message();
    const std::span<const ArchiveFile> around = log_.files_around(end_.position);
    for (const ArchiveFile& file : around) {
      if (const auto found = unreadable_.find(&file); found != unreadable_.end())
        failures[file.node] = found->second;
    }
    std::set<std::string> nodes;
    size_t witnesses = 0;
    for (const ArchiveFile& file : around | std::views::reverse) {
      if (failures.empty() || !nodes.insert(file.node).second) continue;
      const Lsn from = end_.position == no_lsn ? no_lsn : back_from(end_.position, 1);
      ASSIGN_OR_RETURN(const ArchiveExcerpt last,
                       log_.probe(file, std::max(from, file.name.start), io::WallTime::max()));
      if (last.end < end_.position || last.end == file.name.start) continue;
      ++witnesses;
      failures.erase(file.node);
    }
    if (is_too_late_) witnesses = std::max<size_t>(witnesses, 1);
    if (witnesses >= std::min<size_t>(failures.size(), 2)) return std::optional<std::string>();
    return std::optional(failures.begin()->second);
  }

  // A node's next file nearly always begins where its last one ends, so some of them are read meanwhile.
  Status read_from(size_t first, size_t most_files) {
    std::vector<const ArchiveFile*> batch{&files_[first]};
    for (size_t next = first + 1; next < files_.size() && batch.size() < most_files; ++next) {
      if (files_[next].name.start > batch.back()->name.start + archive_file_reach) break;
      if (files_[next].node == files_[first].node) batch.push_back(&files_[next]);
    }
    std::vector<Result<ArchiveExcerpt>> excerpts(batch.size(), ArchiveExcerpt());
    RETURN_IF_ERROR(for_each_in_parallel(environment_, batch.size(), batch.size(), [&](size_t index) {
      ArchiveQuery query = query_;
      query.from = index == 0 ? end_.position : batch[index]->name.start;
      excerpts[index] = log_.read(*batch[index], query);
      return is_unreadable(excerpts[index].status()) ? Status() : excerpts[index].status();
    }));

    for (size_t index = 0; index < batch.size() && (index == 0 || batch[index]->name.start == end_.position);
         ++index) {
      if (const Status& failure = excerpts[index].status(); !failure.ok()) {  // AR3.
        if (unreadable_.emplace(batch[index], failure.message()).second)
          show_(fmt::format("looking for another copy: {}", failure.message()));
        break;
      }
      const ArchiveExcerpt& excerpt = *excerpts[index];
      is_too_late_ |= excerpt.stop == ArchiveExcerpt::Stop::too_late;
      goes_on_later_ |= excerpt.stop == ArchiveExcerpt::Stop::gap;
      if (excerpt.end <= end_.position) break;
      RETURN_IF_ERROR(take_(excerpt.records));
      meter_.add(excerpt.end - end_.position, excerpt.end - end_.position);
      end_ = {excerpt.end, excerpt.seen_at, batch[index]->name.timeline.id};
      last_node_ = batch[index]->node;
    }
    return {};
  }

  io::Environment& environment_;
  const ArchivedLog& log_;
  const std::vector<ArchiveFile>& files_;
  const ArchiveQuery query_;
  const TakeRedo take_;
  const ShowProgress& show_;
  ArchiveEnd end_;
  std::string last_node_;  // Whose copy led to that end.
  std::map<const ArchiveFile*, std::string> unreadable_;
  ProgressMeter meter_;
  bool is_too_late_ = false;
  bool goes_on_later_ = false;
};

}  // namespace

Result<ArchiveEnd> read_archive(io::Environment& environment, const ArchivedLog& log,
                                const ArchiveQuery& query, TakeRedo take, const ShowProgress& show) {
  for (const auto& [node, failure] : log.unreadable_directories)
    show(fmt::format("looking for another copy: {}", failure.message()));
  ArchiveReader reader(environment, log, query, take, show);
  for (bool has_read = true; has_read;) {
    ASSIGN_OR_RETURN(has_read, reader.read_more());
  }
  return reader.conclude();
}

}  // namespace spillway::storage
