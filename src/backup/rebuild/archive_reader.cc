#include "backup/rebuild/archive_reader.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "backup/common/log_end.h"
#include "backup/common/parallel.h"
#include "backup/rebuild/archive_clock.h"
#include "backup/rebuild/archive_damage.h"
#include "backup/rebuild/archive_upgrade.h"
#include "backup/rebuild/copy_comparer.h"

namespace spillway::backup {
namespace {

constexpr size_t archive_files_at_once = 4;
constexpr io::Duration time_to_be_archived = std::chrono::seconds(5);
constexpr io::Duration time_between_looks = std::chrono::milliseconds(200);

class ArchiveReader {
 public:
  ArchiveReader(io::Environment& environment, ArchivedLog& log, const BackupLabel& backup,
                const RecoveryTarget& target, const storage::ShardSet& wanted, TakeRedo take,
                const ShowProgress& show)
      : environment_(environment),
        log_(log),
        files_(log.files),
        target_(target),
        keepers_(target.keepers.empty() ? backup.keepers : target.keepers),
        query_{log.cluster, backup.position, target.until, backup.plan.layout, wanted},
        take_(take),
        show_(show),
        end_{backup.position, backup.position, backup.point().timeline},
        clock_(backup),
        meter_(show, "reading the archive",
               std::max(files_.back().name.start, query_.from) - query_.from + archive_file_bytes) {}

  Result<ArchiveEnd> run() {
    RETURN_IF_ERROR(read_all_listed());
    // AR7. Whatever was acknowledged before the keepers answer lies before the end that they name.
    Result<LogEnd> live = error(Code::unavailable, "that time has not passed yet");
    if (!has_found_later_log() && !target_.accepts_archive_end &&
        (!has_time() || target_.until <= io::wall_time()))
      live = keepers_.empty() ? error(Code::unavailable, "a backup from before 0.3.0 does not name them")
                              : find_end_of_log(environment_, log_.cluster, keepers_);
    for (const io::Deadline deadline = io::after(time_to_be_archived);
         expects_more(live) && io::now() < deadline;) {
      RETURN_IF_ERROR(io::sleep_for(time_between_looks));
      RETURN_IF_ERROR(log_.list_again(end_.read_until, show_));
      RETURN_IF_ERROR(read_all_listed());
    }
    if (!has_found_later_log()) RETURN_IF_ERROR(settle_end(live));
    if (has_time()) RETURN_IF_ERROR(check_time_is_proven());
    end_.time = has_found_later_log() ? target_.until : last_time();
    return end_;
  }

 private:
  bool has_time() const { return target_.until != io::WallTime::max(); }
  bool has_found_later_log() const { return later_tick_ || has_later_stamp_; }
  io::WallTime last_time() const { return std::max(clock_.time(), last_stamp_); }

  bool has_reached(const LogEnd& live) const {
    return live.synced <= std::min(end_.read_until, log_.continuation.lineage.end_of(live.point().timeline));
  }

  bool expects_more(const Result<LogEnd>& live) const {
    if (has_found_later_log()) return false;
    if (live.ok()) return end_.read_until < live->synced;
    return has_time() && std::chrono::abs(target_.until - io::wall_time()) < time_to_be_archived;
  }

  // A file is read to its end only once. Those of a running cluster may grow faster than that takes.
  Status read_all_listed() {
    exhausted_.clear();
    for (Lsn position = max_lsn; !later_tick_ && position != end_.read_until;) {
      position = end_.read_until;
      has_later_stamp_ = false;
      goes_on_later_ = files_.back().name.start > position || log_.continuation.goes_on_at > position;
      // A node may have archived log without ticks again since the upgrade. Only the older files date that.
      RETURN_IF_ERROR(read_from_any(/*has_ticks=*/false));
      if (end_.read_until != position) continue;
      if (has_later_stamp_) {
        ASSIGN_OR_RETURN(const bool is_late, stamps_agree_it_began_after(log_, position, target_.until));
        if (is_late) break;
      }
      RETURN_IF_ERROR(read_from_any(/*has_ticks=*/true));
    }
    return {};
  }

  // The file that starts latest comes first, since the others have mostly been read to their ends.
  Status read_from_any(bool has_ticks) {
    const Lsn position = end_.read_until;
    size_t most_files = archive_files_at_once;
    for (const ArchiveFile& file : log_.files_around(position) | std::views::reverse) {
      if (later_tick_ || end_.read_until != position) break;
      if (file.name.has_ticks() == has_ticks && !exhausted_.contains(&file))
        RETURN_IF_ERROR(read_from(&file - files_.data(), std::exchange(most_files, 1)));
    }
    return {};
  }

  // AR2, AR7. No file goes on from where the reading stands.
  Status settle_end(const Result<LogEnd>& live) {
    if (live.ok() && has_reached(*live)) return {};
    if (log_.archive->repositories.size() < 3 && !log_.lost_server.ok()) {  // AR5.
      return error(
          log_.lost_server.code(),
          "{}. Commits after {} may be on that server alone. Give an earlier time as --until, or start "
          "that server, with an empty directory if its disk is lost",
          log_.lost_server.message(), format_time(last_time()));
    }
    ASSIGN_OR_RETURN(const std::optional<std::string> hidden, find_what_may_hide_more());
    if (goes_on_later_ || hidden) {
      return error(
          Code::corrupt,
          "the archive in {} lacks the log at position {}, or is damaged there; choose a time before {}{}",
          log_.name, end_.read_until, format_time(last_time()), hidden ? fmt::format(" ({})", *hidden) : "");
    }
    if (target_.accepts_archive_end) return read_unconfirmed_tail();

    const io::WallTime proven = last_time();
    if (live.ok() && live->durable <= end_.read_until) {
      RETURN_IF_ERROR(read_unconfirmed_tail());
      if (later_tick_ || has_reached(*live)) return {};
    }
    return error(
        Code::conflict,
        "the archive in {} is not known to reach {}: commits after {} may be missing from it, and {}. "
        "Give that time as --until, or let the cluster archive the rest, or give --accept-archive-end "
        "to take all that there is",
        log_.name, has_time() ? "that time" : "the end of the log", format_time(proven),
        live.ok() ? "the keepers' log does not end as it does"
                  : fmt::format("the keepers do not confirm its end ({})", live.status().message()));
  }

  Status read_unconfirmed_tail() {
    ArchiveQuery query = query_;
    query.from = end_.read_until;
    ASSIGN_OR_RETURN(const ArchiveExcerpt tail, log_.read_unconfirmed_tail(query));
    return advance(tail, log_.continuation.lineage.current());
  }

  // AR1.
  Status check_time_is_proven() const {
    ASSIGN_OR_RETURN(const std::string_view doubt, find_doubt());
    if (doubt.empty()) return {};
    return error(Code::conflict,
                 "the archive in {} cannot tell where that time is: {}. The last time that it proves before "
                 "that is {}",
                 log_.name, doubt, format_time(clock_.time()));
  }

  Result<std::string_view> find_doubt() const {
    using namespace std::string_view_literals;
    if (!clock_.dates(end_.position)) {
      ASSIGN_OR_RETURN(const bool is_early, stamps_agree_it_ended_by(log_, end_.position, target_.until));
      if (!is_early) return "the clocks did not agree when the last commits before it were made"sv;
    }
    if (later_tick_) {
      ASSIGN_OR_RETURN(const ArchiveExcerpt last,
                       log_.probe(files_.back(), {.from = files_.back().name.start}));
      if (clock_.was_set_around(target_.until, *later_tick_, last.agreed_time))
        return "most of the cluster's clocks were set then"sv;
    } else if (has_later_stamp_) {
      ASSIGN_OR_RETURN(const bool is_late, stamps_agree_it_began_after(log_, end_.read_until, target_.until));
      if (!is_late)
        return "an earlier version archived the next commits, and too few nodes saw them on time"sv;
    }
    return ""sv;
  }

  // AR2. What one node has that cannot be read is not missed, if another's last file can be, and ends here.
  // That of two nodes takes two others: they were a majority, and may have gone on while the third was away.
  Result<std::optional<std::string>> find_what_may_hide_more() const {
    std::map<std::string, std::string> failures;  // By node.
    for (const auto& [node, failure] : log_.unreadable_directories) failures[node] = failure.message();
    const std::span<const ArchiveFile> around = log_.files_around(end_.read_until);
    for (const ArchiveFile& file : around) {
      if (const auto found = unreadable_.find(file.describe()); found != unreadable_.end())
        failures[file.node] = found->second;
    }
    std::set<std::string> nodes;
    size_t witnesses = 0;
    for (const ArchiveFile& file : around | std::views::reverse) {
      if (failures.empty() || !nodes.insert(file.node).second) continue;
      const Lsn from = end_.read_until == no_lsn ? no_lsn : back_from(end_.read_until, 1);
      ASSIGN_OR_RETURN(const ArchiveExcerpt last,
                       log_.probe(file, {.from = std::max(from, file.name.start)}));
      if (last.end < end_.read_until || last.end == file.name.start) continue;
      ++witnesses;
      failures.erase(file.node);
    }
    if (witnesses < std::min<size_t>(failures.size(), 2)) return std::optional(failures.begin()->second);
    ASSIGN_OR_RETURN(const bool ends_in_damage, lacks_intact_end());
    if (ends_in_damage) return std::optional(fmt::format("{} is damaged", damaged_file_));
    if (!log_.lost_server.ok()) return std::optional<std::string>();  // AR5.
    return find_lost_newest_file(log_, end_.read_until, end_.read_until);
  }

  Result<bool> lacks_intact_end() const {
    if (damaged_file_.empty()) return false;
    for (const ArchiveFile& file : log_.files_around(end_.read_until) | std::views::reverse) {
      const Lsn from = file.name.start == end_.read_until ? file.name.start : back_from(end_.read_until, 1);
      // Not by probe(), which stops at the end of the file's timeline, before the trailer.
      const Result<ArchiveExcerpt> last = file.repository->read_archive(file.path, {log_.cluster, from});
      if (is_unreadable(last.status())) continue;
      RETURN_IF_ERROR(last.status());
      if (last->stop == ArchiveExcerpt::Stop::end_of_file && last->end > from && !last->has_trailer())
        return false;
    }
    return true;
  }

  // A node's next file nearly always begins where its last one ends, so some of them are read meanwhile.
  Status read_from(size_t first, size_t most_files) {
    std::vector<const ArchiveFile*> batch{&files_[first]};
    for (size_t next = first + 1; next < files_.size() && batch.size() < most_files; ++next) {
      if (files_[next].name.start > batch.back()->name.start + archive_file_reach) break;
      if (files_[next].node == files_[first].node) batch.push_back(&files_[next]);
    }
    std::vector<Result<ArchiveExcerpt>> excerpts(batch.size(), ArchiveExcerpt());
    std::vector<Status> comparisons(batch.size());
    RETURN_IF_ERROR(for_each_in_parallel(environment_, batch.size(), batch.size(), [&](size_t index) {
      ArchiveQuery query = query_;
      query.from = index == 0 ? end_.read_until : batch[index]->name.start;
      excerpts[index] = log_.read(*batch[index], query);
      if (excerpts[index].ok()) comparisons[index] = comparer_.check(*batch[index], query, *excerpts[index]);
      return is_unreadable(excerpts[index].status()) ? Status() : excerpts[index].status();
    }));

    for (size_t index = 0;
         index < batch.size() && (index == 0 || batch[index]->name.start == end_.read_until); ++index) {
      if (const Status& failure = excerpts[index].status(); !failure.ok()) {  // AR3.
        if (unreadable_.emplace(batch[index]->describe(), failure.message()).second)
          show_(fmt::format("looking for another copy: {}", failure.message()));
        break;
      }
      RETURN_IF_ERROR(comparisons[index]);  // AR8.
      const ArchiveExcerpt& excerpt = *excerpts[index];
      if (excerpt.stop == ArchiveExcerpt::Stop::end_of_file) exhausted_.insert(batch[index]);
      if (excerpt.stop == ArchiveExcerpt::Stop::damaged_end) damaged_file_ = batch[index]->describe();
      has_later_stamp_ |= excerpt.stop == ArchiveExcerpt::Stop::later_stamp;
      goes_on_later_ |= excerpt.stop == ArchiveExcerpt::Stop::gap;
      const bool goes_on = excerpt.end > end_.read_until;
      if (goes_on) last_stamp_ = batch[index]->name.has_ticks() ? io::WallTime() : excerpt.stamp;
      RETURN_IF_ERROR(advance(excerpt, batch[index]->name.timeline.id));
      if (!goes_on || later_tick_) break;
    }
    return {};
  }

  Status advance(const ArchiveExcerpt& excerpt, log::TimelineId timeline) {
    if (excerpt.stop == ArchiveExcerpt::Stop::later_tick) later_tick_ = excerpt.next_tick;
    if (excerpt.end <= end_.read_until) return {};
    meter_.add(excerpt.end - end_.read_until, excerpt.end - end_.read_until);
    clock_.advance(excerpt);
    end_.read_until = excerpt.end;
    if (excerpt.changed_until > end_.position) {
      end_.position = excerpt.changed_until;
      end_.timeline = timeline;
    }
    return take_(excerpt.records);
  }

  io::Environment& environment_;
  ArchivedLog& log_;
  const std::vector<ArchiveFile>& files_;
  const RecoveryTarget& target_;
  const std::vector<io::Address>& keepers_;
  const ArchiveQuery query_;
  const TakeRedo take_;
  const ShowProgress& show_;
  ArchiveEnd end_;
  ArchiveClock clock_;
  CopyComparer comparer_{log_};
  std::map<std::string, std::string> unreadable_;  // Why, by file.
  std::string damaged_file_;                       // The last in which nothing intact follows the damage.
  std::set<const ArchiveFile*> exhausted_;
  ProgressMeter meter_;
  std::optional<page::Tick> later_tick_;
  bool goes_on_later_ = false;
  // In log without ticks.
  bool has_later_stamp_ = false;
  io::WallTime last_stamp_;
};

// Unless the backup ends on an agreed tick, its label has only an upper bound, which may be hours late if no
// primary ran. The ticks in the archive then say when its last commit was.
Result<bool> has_ended_by(ArchivedLog& log, const BackupLabel& backup, io::WallTime time) {
  if (time >= backup.taken_at) return true;
  if (time < backup.as_of() || backup.position == no_lsn) return false;
  for (const ArchiveFile& file : log.files_around(back_from(backup.position, 1)) | std::views::reverse) {
    ASSIGN_OR_RETURN(const ArchiveExcerpt last,
                     log.probe(file, {.from = file.name.start, .before = backup.position}));
    if (last.end != backup.position || !last.has_agreed_tick()) continue;
    return last.latest_agreed_time <= time &&
           (last.undated_from == no_lsn || last.changed_until <= last.undated_from);
  }
  return false;
}

}  // namespace

Result<ArchiveEnd> read_archive(io::Environment& environment, ArchivedLog& log, const BackupLabel& backup,
                                const RecoveryTarget& target, const storage::ShardSet& wanted, TakeRedo take,
                                const ShowProgress& show) {
  ASSIGN_OR_RETURN(const bool has_ended, has_ended_by(log, backup, target.until));
  if (!has_ended) {
    return error(Code::invalid_argument, "the backup ended at {}, after that time; restore an older one",
                 format_time(std::chrono::ceil<std::chrono::milliseconds>(backup.taken_at)));
  }
  for (const auto& [node, failure] : log.unreadable_directories)
    show(fmt::format("looking for another copy: {}", failure.message()));
  return ArchiveReader(environment, log, backup, target, wanted, take, show).run();
}

}  // namespace spillway::backup
