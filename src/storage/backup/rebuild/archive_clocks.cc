#include "storage/backup/rebuild/archive_clocks.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace spillway::storage {
namespace {

constexpr io::Duration clocks_may_differ_by = std::chrono::seconds(1);

using StampsByNode = std::map<std::string, io::WallTime>;

enum class Copies : uint8_t { all, not_caught_up_on };

// Of the byte at `position`. A node that has archived it twice saw it at the earlier time.
Result<StampsByNode> stamps_at(const ArchivedLog& log, Lsn position, Copies copies = Copies::all) {
  StampsByNode stamps;
  for (const ArchiveFile& file : log.files_around(position)) {
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, position, io::WallTime::min()));
    if (excerpt.stop != ArchiveExcerpt::Stop::too_late) continue;
    if (copies == Copies::not_caught_up_on && excerpt.next_was_caught_up_on) continue;
    io::WallTime& stamp = stamps.try_emplace(file.node, excerpt.next_seen_at).first->second;
    stamp = std::min(stamp, excerpt.next_seen_at);
  }
  return stamps;
}

std::string describe(const StampsByNode& stamps) {
  std::vector<std::string> each;
  for (const auto& [node, stamp] : stamps) each.push_back(fmt::format("{} at {}", node, format_time(stamp)));
  return fmt::format("{}", fmt::join(each, ", "));
}

// Follows the copies of all nodes but the witness, up to the query's time.
class OtherClocks {
 public:
  OtherClocks(const ArchivedLog& log, const ArchiveQuery& query, const std::string& witness)
      : log_(log), query_(query), witness_(witness), reached_{query.from} {}

  // Returns where one of them says that it is too late and none says otherwise, or else `end`.
  Result<ArchiveEnd> follow_to(Lsn end) {
    RETURN_IF_ERROR(skip_to_last_file_in_time(end));
    while (reached_.position < end) {
      const Lsn position = reached_.position;
      is_too_late_ = false;
      for (const ArchiveFile& file : log_.files_around(position) | std::views::reverse) {
        if (reached_.position == position) RETURN_IF_ERROR(follow(file, position));
      }
      if (reached_.position != position) continue;
      if (is_too_late_) break;
      const auto next = std::ranges::find_if(log_.files, [&](const ArchiveFile& file) {
        return file.name.start > position && file.node != witness_;
      });
      reached_.position = next == log_.files.end() ? end : next->name.start;
    }
    return reached_;
  }

  // Where the last of their chunks that was in time ends.
  Lsn last_copy_end() const { return last_copy_end_; }

 private:
  Status skip_to_last_file_in_time(Lsn end) {
    for (const ArchiveFile& file : log_.files | std::views::reverse) {
      if (reached_.time || file.name.start <= query_.from) break;
      if (file.name.start < end) RETURN_IF_ERROR(follow(file, file.name.start));
    }
    return {};
  }

  Status follow(const ArchiveFile& file, Lsn from) {
    if (file.node == witness_) return {};
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log_.probe(file, from, query_.until));
    if (excerpt.end > from) {
      reached_ = {excerpt.end, excerpt.seen_at};
      last_copy_end_ = excerpt.end;
    }
    is_too_late_ |= excerpt.stop == ArchiveExcerpt::Stop::too_late;
    return {};
  }

  const ArchivedLog& log_;
  const ArchiveQuery& query_;
  const std::string& witness_;
  ArchiveEnd reached_;
  Lsn last_copy_end_{};
  bool is_too_late_ = false;
};

// AK2.
Status describe_dispute(const ArchivedLog& log, Lsn position, const StampsByNode& stamps,
                        const std::string& witness) {
  return error(
      Code::conflict,
      "the nodes' clocks disagree on where that time is in the log. They saw position {}: {}. If the "
      "clock of {} was behind, move its directory out of {}. If it was right, move the others' "
      "directories out. Then restore again",
      position, describe(stamps), witness, log.name);
}

// The witness alone has the log from `shared` to `furthest`. Example: its clock is an hour behind, and the
// others died just after the mistake, before they had archived it.
Status check_lone_witness(const ArchivedLog& log, io::WallTime until, Lsn shared, io::WallTime shared_at,
                          io::WallTime furthest, const std::string& witness) {
  const Lsn position = back_from(shared, 1);
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, position));
  const auto own = stamps.find(witness);
  if (own == stamps.end()) return {};
  // By the earliest of the others, since a later one may only have caught up.
  io::WallTime others = shared_at;
  for (const auto& [node, stamp] : stamps) {
    if (node != witness) others = std::min(others, stamp);
  }
  const io::Duration behind = others - own->second;
  if (behind <= clocks_may_differ_by || furthest + behind <= until) return {};
  return describe_dispute(log, position, stamps, witness);
}

}  // namespace

Result<ArchiveEnd> confirm_by_another_clock(const ArchivedLog& log, const ArchiveQuery& query,
                                            const ArchiveEnd& furthest, const std::string& witness) {
  OtherClocks others(log, query, witness);
  ASSIGN_OR_RETURN(ArchiveEnd agreed, others.follow_to(furthest.position));
  if (agreed.position >= furthest.position) {
    if (agreed.time && furthest.time && others.last_copy_end() < furthest.position) {
      RETURN_IF_ERROR(check_lone_witness(log, query.until, others.last_copy_end(), *agreed.time,
                                         *furthest.time, witness));
    }
    return furthest;
  }
  agreed.timeline = log.continuation.lineage.point_at(agreed.position).timeline;

  const auto are_close = [&](io::WallTime one, io::WallTime other) {
    return std::chrono::abs(other - one) <= clocks_may_differ_by;
  };
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, agreed.position));
  if (const auto early = stamps.find(witness); early != stamps.end()) {
    // Example: two keepers died before they had archived the last moment's commits, and did so after a
    // restart.
    const bool is_brief = agreed.time && furthest.time && are_close(*agreed.time, early->second) &&
                          are_close(*agreed.time, *furthest.time);
    if (is_brief || are_close(early->second, query.until)) return agreed;  // AK1.
  }
  return describe_dispute(log, agreed.position, stamps, witness);
}

Result<bool> goes_on_in_time(const ArchivedLog& log, const ArchiveQuery& query, Lsn position) {
  std::set<std::string> looked_beyond;
  std::set<std::string> in_time;
  for (const ArchiveFile& file : log.files) {
    const bool is_later = file.name.start > position;
    if (file.name.start + archive_file_reach <= position) continue;
    if (is_later && !looked_beyond.insert(file.node).second) continue;
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, position, io::WallTime::min()));
    if (excerpt.stop == ArchiveExcerpt::Stop::gap &&
        excerpt.next_seen_at + clocks_may_differ_by < query.until)
      in_time.insert(file.node);
  }
  return in_time.size() >= 2;
}

Status check_some_node_was_on_time(const ArchivedLog& log, Lsn position) {
  ASSIGN_OR_RETURN(const StampsByNode witnesses, stamps_at(log, position, Copies::not_caught_up_on));
  if (!witnesses.empty()) return {};
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, position));
  return error(
      Code::conflict,
      "the archive cannot tell where that time is in the log. It has position {} only from nodes that "
      "caught up on it later: {}. Choose a time after those, or one before the archive failed",
      position, describe(stamps));
}

Status check_backup_is_early_enough(const ArchivedLog& log, const ArchiveQuery& query) {
  if (query.from == no_lsn) return {};
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, back_from(query.from, 1)));
  const auto is_later = [&](io::WallTime stamp) { return stamp - clocks_may_differ_by > query.until; };
  if (std::ranges::count_if(stamps | std::views::values, is_later) < 2) return {};
  return error(Code::invalid_argument,
               "the backup has commits from after that time, although its label says otherwise; restore an "
               "older one. The nodes saw its last: {}",
               describe(stamps));
}

}  // namespace spillway::storage
