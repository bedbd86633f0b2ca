#include "storage/backup/rebuild/archive_clocks.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace spillway::storage {
namespace {

// A restore may lack the commits of so long before its time.
constexpr io::Duration usual_lag_of_stamps = std::chrono::milliseconds(10);
// Notes that end so long before the log are from before the keepers went back to an earlier version.
constexpr io::Duration longest_lead_over_notes = std::chrono::seconds(30);
constexpr io::Duration longest_look_up = std::chrono::seconds(5);

struct Stamp {
  io::WallTime time;
  Punctuality punctuality = Punctuality::on_time;
  Lsn unpunctual_until{};

  bool is_on_time() const { return punctuality == Punctuality::on_time; }
  bool is_held() const { return punctuality == Punctuality::held; }
};

using StampsByNode = std::map<std::string, Stamp>;

size_t count(const StampsByNode& stamps, Punctuality punctuality) {
  return std::ranges::count(stamps | std::views::values, punctuality, &Stamp::punctuality);
}

size_t count_doubtful(const StampsByNode& stamps) {
  return count(stamps, Punctuality::doubtful) + count(stamps, Punctuality::held);
}

// AK5.
bool is_outvoted(const Stamp& own, const StampsByNode& others) {
  const auto held_it_later = [&](const Stamp& stamp) {
    return stamp.is_held() && stamp.time - own.time > clocks_may_differ_by;
  };
  return count(others, Punctuality::on_time) == 0 &&
         std::ranges::count_if(others | std::views::values, held_it_later) >= 2;
}

// Of the byte at `position`. A node that has archived it twice saw it at the earlier time.
Result<StampsByNode> stamps_at(const ArchivedLog& log, Lsn position) {
  StampsByNode stamps;
  for (const ArchiveFile& file : log.files_around(position)) {
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, position, io::WallTime::min()));
    if (excerpt.stop != ArchiveExcerpt::Stop::too_late) continue;
    const Stamp stamp{excerpt.next_seen_at, excerpt.next_punctuality, excerpt.unpunctual_until};
    Stamp& earliest = stamps.try_emplace(file.node, stamp).first->second;
    if (stamp.time < earliest.time) earliest = stamp;
  }
  return stamps;
}

std::string describe(const StampsByNode& stamps) {
  std::vector<std::string> each;
  for (const auto& [node, stamp] : stamps)
    each.push_back(fmt::format("{} at {}", node, format_time(stamp.time)));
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
      ASSIGN_OR_RETURN(const Lsn silent_until, is_too_late_ ? end_of_silence_at(position) : Result<Lsn>(end));
      if (silent_until <= position) break;
      const auto next = std::ranges::find_if(log_.files, [&](const ArchiveFile& file) {
        return file.name.start > position && file.node != witness_;
      });
      reached_.position = std::min(silent_until, next == log_.files.end() ? end : next->name.start);
    }
    return reached_;
  }

  // Where the last of their chunks that was in time ends.
  Lsn last_copy_end() const { return last_copy_end_; }

 private:
  // AK3. How far the others have nothing to say, although some have stamped `position` too late.
  Result<Lsn> end_of_silence_at(Lsn position) const {
    ASSIGN_OR_RETURN(StampsByNode stamps, stamps_at(log_, position));
    const auto own = stamps.extract(witness_);
    if (own.empty() || stamps.empty() || count(stamps, Punctuality::on_time) > 0) return position;
    if (is_outvoted(own.mapped(), stamps)) return position;
    if (!own.mapped().is_on_time() && !own.mapped().is_held() && count_doubtful(stamps) >= 2) return position;
    return std::ranges::min(stamps | std::views::values, {}, &Stamp::unpunctual_until).unpunctual_until;
  }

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
      "clock of {} was behind, move its directory out of {}. If it was right, and the others were ahead or "
      "had "
      "been away, move their directories out. Then restore again",
      position, describe(stamps), witness, log.name);
}

// Whether a restore may end before log that the witness alone has stamped early enough (AK1).
bool gives_way(StampsByNode stamps, const std::string& witness, io::WallTime until) {
  const auto own = stamps.extract(witness);
  if (own.empty()) return false;
  const io::WallTime early = own.mapped().time;
  if (until - early <= usual_lag_of_stamps) return true;
  if (own.mapped().is_held() && !is_outvoted(own.mapped(), stamps)) return true;  // AK4.
  const auto is_near = [&](const Stamp& stamp) { return stamp.time - early <= clocks_may_differ_by; };
  return std::ranges::any_of(stamps | std::views::values, is_near);
}

// The witness alone has the log from `shared` to `furthest`. Example: its clock is an hour behind, and the
// others died just after the mistake, before they had archived it.
Status check_lone_witness(const ArchivedLog& log, io::WallTime until, Lsn shared, io::WallTime shared_at,
                          io::WallTime furthest, const std::string& witness) {
  const Lsn position = back_from(shared, 1);
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, position));
  StampsByNode theirs = stamps;
  const auto own = theirs.extract(witness);
  if (own.empty() || own.mapped().is_held()) return {};
  if (count(theirs, Punctuality::on_time) == 0 && count_doubtful(theirs) < 2) return {};  // AK3.
  // By the earliest of the others, since a later one may only have caught up.
  io::WallTime others = shared_at;
  for (const auto& [node, stamp] : theirs) others = std::min(others, stamp.time);
  const io::Duration behind = others - own.mapped().time;
  if (behind <= clocks_may_differ_by || furthest + behind <= until) return {};
  return describe_dispute(log, position, stamps, witness);
}

// The others have only late stamps for the end of the witness's log, but its own show that it has gone back.
Status check_witness_runs_forwards(const ArchivedLog& log, io::WallTime until, Lsn shared,
                                   const ArchiveEnd& furthest, const std::string& witness) {
  if (!furthest.time || shared == no_lsn || shared >= furthest.position) return {};
  ASSIGN_OR_RETURN(const StampsByNode before, stamps_at(log, back_from(shared, 1)));
  if (!before.contains(witness) || *furthest.time + clocks_may_differ_by >= before.at(witness).time)
    return {};
  const Lsn position = back_from(furthest.position, 1);
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, position));
  const auto is_too_late = [&](const Stamp& stamp) { return stamp.time > until; };
  if (std::ranges::none_of(stamps | std::views::values, is_too_late)) return {};
  return describe_dispute(log, position, stamps, witness);
}

// AK6. The node alone has dated the log that ends at `end`.
Status check_lone_clock(const ArchivedLog& log, io::WallTime until, const std::string& node, Lsn end,
                        io::WallTime stamp) {
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, back_from(end, 1)));
  const Punctuality seen = stamps.contains(node) ? stamps.at(node).punctuality : Punctuality::doubtful;
  ASSIGN_OR_RETURN(const std::optional<ClockError> wrong, log.notes.clock_error(node, end, seen));
  if (!wrong) {
    return error(
        Code::conflict,
        "only {} has dated the log at position {}, and it could then reach no other keeper to check its "
        "clock. To go by that clock, move the files *.notes out of its directory in {}",
        node, back_from(end, 1), log.name);
  }
  const bool is_in_time = stamp <= until;
  const std::chrono::seconds by(is_in_time ? wrong->behind_seconds : wrong->ahead_seconds);
  if (is_in_time ? until - stamp >= by : stamp - until > by) return {};
  return error(
      Code::conflict,
      "only {} has dated the log at position {}, and its clock was then up to {} s {} the other "
      "keepers'. To go by that clock, move the files *.notes out of its directory in {}, and give the "
      "time that it showed: the same if it was right, or {} if the others were",
      node, back_from(end, 1), by.count(), is_in_time ? "behind" : "ahead of", log.name,
      format_time(is_in_time ? until - by : until + by));
}

// Whether a node without a stamp for `position` may have had one, in a file that is now missing or damaged.
// One that was away says so in its next file, and one that has never come back has left no trailer.
Result<bool> may_have_lost_a_copy(const ArchivedLog& log, Lsn position, const StampsByNode& stamps) {
  if (stamps.size() < 3 && (!log.lost_server.ok() || !log.unreadable_directories.empty())) return true;
  std::map<std::string, const ArchiveFile*> nearest;  // The first beyond `position`, or else the last.
  for (const ArchiveFile& file : log.files) {
    if (stamps.contains(file.node)) continue;
    const ArchiveFile*& found = nearest[file.node];
    if (found == nullptr || found->name.start <= position) found = &file;
  }
  for (const ArchiveFile* file : nearest | std::views::values) {
    const Lsn start = file->name.start;
    ASSIGN_OR_RETURN(const ArchiveExcerpt whole, log.probe(*file, start, io::WallTime::max()));
    const bool is_damaged =
        whole.stop == ArchiveExcerpt::Stop::gap || whole.stop == ArchiveExcerpt::Stop::damaged_end;
    if (start > position ? whole.passed_over_bytes < start - position : is_damaged || whole.has_trailer())
      return true;
  }
  return false;
}

// The time of the last log up to `end` that has one. The stamp of log that was caught up on may only say when
// its node started.
Result<std::optional<io::WallTime>> last_dated_time(const ArchivedLog& log, Lsn from, ArchiveEnd end) {
  while (end.time && end.position > from) {
    const Lsn last = back_from(end.position, 1);
    ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, last));
    const auto is_undated = [&](const Stamp& stamp) {
      return stamp.punctuality == Punctuality::caught_up && stamp.time == end.time;
    };
    if (std::ranges::none_of(stamps | std::views::values, is_undated)) break;
    const io::WallTime just_before = *end.time - io::Duration(1);
    end = {from};
    for (const ArchiveFile& file : log.files_around(last)) {
      const Lsn start = std::max(file.name.start, from);
      ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, start, just_before));
      if (excerpt.end > std::max(start, end.position)) end = {excerpt.end, excerpt.seen_at};
    }
  }
  return end.time;
}

// AK7. Example: A is away. B and C acknowledge a commit and are killed. B has it on its disk, without a time.
// C comes back with a copy of its disk from before, and fetches it as if it had been away like A.
Result<size_t> count_possibly_old_disks(const ArchivedLog& log, const ArchiveQuery& query,
                                        const ArchiveEnd& end, const StampsByNode& stamps) {
  if (count(stamps, Punctuality::caught_up) == 0 || count_doubtful(stamps) == 0) return size_t{0};
  ASSIGN_OR_RETURN(const std::optional<io::WallTime> dated, last_dated_time(log, query.from, end));
  size_t died_with_it = 0;
  size_t came_back_without = 0;
  for (const auto& [node, stamp] : stamps) {
    if (!log.notes.may_have_restarted(node, dated.value_or(query.until), stamp.time)) continue;
    ++(stamp.punctuality == Punctuality::caught_up ? died_with_it : came_back_without);
  }
  return died_with_it == 0 ? 0 : std::min(came_back_without, std::max<size_t>(log.notes.minority(), 1));
}

// Whether most voters have log there and no notes, as in the middle of an upgrade. Former keepers do not
// count. A directory is named by the address that its keeper listens on, which the voters may spell
// otherwise. Both spellings then stand for the same number, or the keeper would take no calls.
bool do_most_voters_write_no_notes(io::Network& network, const ArchivedLog& log, Lsn position) {
  const std::vector<io::Address> voters = log.notes.voters_without_notes();
  if (voters.size() <= log.notes.minority()) return false;
  std::set<io::Address> directories;
  for (const ArchiveFile& file : log.files_around(position)) {
    const Result<io::Address> address = io::Address::parse(file.node);
    if (address.ok() && !log.notes.have_those_of(file.node)) directories.insert(*address);
  }
  const auto are_most_among = [&](const std::set<io::Address>& addresses, auto spell) {
    const size_t found = std::ranges::count_if(
        voters, [&](const io::Address& voter) { return addresses.contains(spell(voter)); });
    return found > log.notes.minority();
  };
  if (directories.size() <= log.notes.minority()) return false;
  if (are_most_among(directories, std::identity())) return true;

  const auto number_of = [&](const io::Address& address) {
    const Result<io::Address> number = network.look_up(address, io::after(longest_look_up));
    return number.ok() ? *number : address;
  };
  std::set<io::Address> numbers;
  for (const io::Address& directory : directories) numbers.insert(number_of(directory));
  return are_most_among(numbers, number_of);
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
    const Lsn shared = std::max(others.last_copy_end(), query.from);
    RETURN_IF_ERROR(check_witness_runs_forwards(log, query.until, shared, furthest, witness));
    if (furthest.time && shared < furthest.position)
      RETURN_IF_ERROR(check_lone_clock(log, query.until, witness, furthest.position, *furthest.time));
    return furthest;
  }
  agreed.timeline = log.continuation.lineage.point_at(agreed.position).timeline;

  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, agreed.position));
  if (gives_way(stamps, witness, query.until)) {
    if (agreed.position > std::max(others.last_copy_end(), query.from)) {
      ASSIGN_OR_RETURN(const StampsByNode last, stamps_at(log, back_from(agreed.position, 1)));
      if (last.contains(witness)) agreed.time = last.at(witness).time;
      if (agreed.time)
        RETURN_IF_ERROR(check_lone_clock(log, query.until, witness, agreed.position, *agreed.time));
    }
    return agreed;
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

Status check_some_node_was_on_time(const ArchivedLog& log, const ArchiveQuery& query, const ArchiveEnd& end) {
  const Lsn position = end.position;
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, position));
  if (count(stamps, Punctuality::on_time) + count(stamps, Punctuality::held) == 1) {
    for (const auto& [node, stamp] : stamps) {
      if (stamp.is_on_time() || stamp.is_held())
        RETURN_IF_ERROR(check_lone_clock(log, query.until, node, position + 1, stamp.time));
    }
  }
  if (count(stamps, Punctuality::on_time) > 0) return {};
  ASSIGN_OR_RETURN(const size_t old_disks, count_possibly_old_disks(log, query, end, stamps));
  // Keepers that saw it within a second of the log before were not away, however many have caught up since.
  // Example: all stamps are doubtful just after a failover, and the keepers are replaced later.
  const auto was_there = [&](const Stamp& stamp) {
    return stamp.punctuality != Punctuality::caught_up && end.time &&
           stamp.time - *end.time <= clocks_may_differ_by;
  };
  const size_t witnesses = std::ranges::count_if(stamps | std::views::values, was_there);
  // Only notes tell how many make a majority. Two of five may both have been paused for half a second.
  if (!log.notes.empty() && witnesses > std::max<size_t>(log.notes.minority(), 1) + old_disks) return {};
  // The first log of a new writer is doubtful on every node, and so it says nothing of an absence.
  const bool begins_timeline = ArchivedTimeline::at(log.continuation.lineage, position).start == position;
  const size_t undated = count(stamps, Punctuality::caught_up);
  // Two of five may both have been away, while the one without a time was of the majority.
  const size_t may_be_away = undated == 0 ? 1 : std::max(undated, log.notes.minority() + old_disks);
  if (count_doubtful(stamps) > may_be_away) {
    // Of so many, one was in the majority that made it durable, and has a true time for it (DT4). Its
    // archiver may have been held up, but only a third could say so.
    if (count(stamps, Punctuality::held) > 0) return {};
    if (begins_timeline || (end.time && query.until - *end.time <= clocks_may_differ_by)) return {};
    ASSIGN_OR_RETURN(const bool is_third_lost, may_have_lost_a_copy(log, position, stamps));
    if (!is_third_lost) return {};
    ASSIGN_OR_RETURN(const StampsByNode last,
                     stamps_at(log, position == no_lsn ? no_lsn : back_from(position, 1)));
    if (count(last, Punctuality::held) >= 2) return {};  // They were there, and it was the writer that left.
  } else if (undated == 0) {
    const auto is_of_that_node = [&](const ArchiveFile& file) { return stamps.contains(file.node); };
    if (begins_timeline || std::ranges::all_of(log.files, is_of_that_node)) return {};
  }
  ASSIGN_OR_RETURN(const std::optional<io::WallTime> dated, last_dated_time(log, query.from, end));
  if (dated && query.until - *dated <= usual_lag_of_stamps) return {};
  return error(
      Code::conflict,
      "the archive cannot tell where that time is in the log. It has position {} only from nodes that "
      "had died or may have caught up on it later: {}. Choose a time after those, or {}",
      position, describe(stamps),
      dated ? fmt::format("{} to leave that log out", format_time(*dated + usual_lag_of_stamps))
            : "restore the backup alone");
}

Status check_archive_reaches_time(io::Network& network, const ArchivedLog& log, const ArchiveQuery& query,
                                  const ArchiveEnd& end) {
  const ArchiveNotes& notes = log.notes;
  if (notes.empty() || (end.time && *end.time - notes.last_time() > longest_lead_over_notes) ||
      do_most_voters_write_no_notes(network, log, end.position))
    return {};  // AN4.

  ASSIGN_OR_RETURN(const std::optional<io::WallTime> dated, last_dated_time(log, query.from, end));
  const io::WallTime complete =
      std::max(notes.complete_until(end.position), dated ? *dated + usual_lag_of_stamps : io::WallTime());
  if (query.until <= complete) return {};
  return error(
      Code::conflict,
      "the archive in {} is not known to reach that time: commits after {} may be missing from it. If "
      "the cluster can still run, let it archive them and restore again. Otherwise leave out --until, "
      "to get all that there is",
      log.name, complete == io::WallTime() ? "the backup" : format_time(complete));
}

Status check_backup_is_early_enough(const ArchivedLog& log, const ArchiveQuery& query) {
  if (query.from == no_lsn) return {};
  ASSIGN_OR_RETURN(const StampsByNode stamps, stamps_at(log, back_from(query.from, 1)));
  const auto is_later = [&](const Stamp& stamp) {
    return stamp.is_on_time() && stamp.time - clocks_may_differ_by > query.until;
  };
  if (std::ranges::count_if(stamps | std::views::values, is_later) < 2) return {};
  return error(Code::invalid_argument,
               "the backup has commits from after that time, although its label says otherwise; restore an "
               "older one. The nodes saw its last: {}",
               describe(stamps));
}

}  // namespace spillway::storage
