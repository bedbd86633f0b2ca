#include "storage/backup/rebuild/archive_notes.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "log/groups.h"
#include "storage/backup/repository/location.h"

namespace spillway::storage {
namespace {

// The newest may have been begun a moment ago, or be torn.
constexpr size_t newest_files_read = 2;
// Keepers that start together do not reach each other at once.
constexpr size_t notes_until_peers_answer = 5;
// A keeper may stamp log before it has written its first note.
constexpr io::Duration longest_wait_for_first_note = std::chrono::seconds(5);

auto age_of(const KeeperNote& note) { return std::pair(note.archived, note.time); }

// How far the two are the same, from the start of the first.
size_t common_bytes(const UnconfirmedLog& one, const UnconfirmedLog& other) {
  if (other.start > one.start || other.end() <= one.start) return 0;
  const Bytes theirs = Bytes(other.groups).substr(one.start - other.start);
  return std::ranges::mismatch(one.groups, theirs).in1 - one.groups.begin();
}

bool has_vote(const KeeperNote& note) { return std::ranges::count(note.voters, note.self) > 0; }

// What one keeper's notes say for AN2.
struct Testimony {
  io::WallTime until;        // It held nothing beyond the position before then.
  bool has_reached = false;  // It has held the log up to there.
  bool has_stopped_short = false;
};

// AN5. By the notes that name those voters.
Testimony testimony_of(const KeeperNotes& node, const std::vector<io::Address>& voters, Lsn end) {
  Testimony said;
  std::optional<Lsn> held_at_stop;
  ClockError greatest_error;
  bool counts = false;
  for (const KeeperNote& note : node.notes) {
    const bool is_whole = note.is_admitted || note.held == held_at_stop;
    if (note.is_admitted || !is_whole) held_at_stop.reset();
    if (is_whole && note.is_stopping) held_at_stop = note.held;
    greatest_error.widen_to(note.clock_error);
    said.has_reached |= note.held >= end;
    counts = is_whole && note.voters == voters;
    if (counts && note.held <= end && !note.is_clock_unchecked)
      said.until = std::max(said.until, note.time - std::chrono::seconds(note.clock_error.ahead_seconds));
  }
  if (!counts) return said;
  const KeeperNote& last = node.notes.back();
  if (last.is_stopping && last.held == end) said.until = io::WallTime::max();
  said.has_stopped_short = last.is_stopping && last.held < end;
  const std::optional<UnconfirmedLog>& more = node.unconfirmed;
  if (more && more->since && more->start <= end && !last.is_clock_unchecked) {
    const io::WallTime since = *more->since - std::chrono::seconds(greatest_error.ahead_seconds);
    said.until = std::max(said.until, since - io::Duration(1));  // That log counts from then on (DT4).
  }
  return said;
}

// The node saw that log after the last note that lacks it, and before the first that calls it archived.
std::optional<ClockError> clock_error_around(const std::vector<KeeperNote>& notes, Lsn end,
                                             Punctuality seen) {
  const bool was_there = seen == Punctuality::on_time || seen == Punctuality::held;
  ClockError error;
  bool is_unchecked = false;
  bool was_admitted = false;
  bool has_restarted_since = false;
  size_t later_notes = 0;
  for (const KeeperNote& note : notes) {
    if (note.held < end) error = {};
    error.widen_to(note.clock_error);
    has_restarted_since = note.held >= end && (has_restarted_since || (was_admitted && !note.is_admitted));
    was_admitted = note.is_admitted;
    if (!was_there || !has_restarted_since) is_unchecked = note.is_clock_unchecked;
    if (note.archived >= end && (!is_unchecked || ++later_notes == notes_until_peers_answer)) break;
  }
  return is_unchecked ? std::nullopt : std::optional(error);
}

}  // namespace

Result<ArchiveNotes> ArchiveNotes::read(ClusterId cluster, const std::vector<ArchiveFile>& files,
                                        const log::Lineage& lineage) {
  ArchiveNotes all;
  all.cluster_ = cluster;
  all.lineage_ = lineage;
  for (const ArchiveFile& file : files) {
    if (file.name.start <= lineage.end_of(file.name.timeline.id))
      all.series_[parent_of_path(file.describe())].push_back(file);
  }
  for (const std::vector<ArchiveFile>& series : all.series_ | std::views::values) {
    for (const ArchiveFile& file : series | std::views::reverse | std::views::take(newest_files_read)) {
      ASSIGN_OR_RETURN(KeeperNotes more, all.read_file(file));
      if (more.notes.empty()) continue;
      KeeperNotes& known = all.nodes_[file.node];
      if (known.notes.empty() || age_of(more.notes.back()) > age_of(known.notes.back()))
        known.unconfirmed = std::move(more.unconfirmed);
      std::ranges::move(more.notes, std::back_inserter(known.notes));
      std::ranges::sort(known.notes, {}, age_of);
    }
  }
  // While a keeper is replaced there is one more, which makes an even number.
  for (const KeeperNotes& node : all.nodes_ | std::views::values)
    all.minority_ = std::max(all.minority_, node.notes.back().peers.size() / 2);
  return all;
}

Result<KeeperNotes> ArchiveNotes::read_file(const ArchiveFile& file) const {
  const Result<std::string> content = file.repository->read(file.path);
  if (is_unreadable(content.status())) return KeeperNotes();  // AN4.
  RETURN_IF_ERROR(content.status());
  KeeperNotes read = KeeperNotes::of(cluster_, *content);
  const Lsn end = lineage_.end_of(file.name.timeline.id);  // What follows was abandoned.
  if (end != max_lsn) read.unconfirmed.reset();
  for (KeeperNote& note : read.notes) {
    note.archived = std::min(note.archived, end);
    for (KeeperNote::Peer& peer : note.peers) peer.archived = std::min(peer.archived, note.archived);
  }
  return read;
}

std::vector<io::Address> ArchiveNotes::voters_without_notes() const {
  if (nodes_.empty()) return {};
  const auto age = [](const auto& other) { return age_of(other.second.notes.back()); };
  std::vector<io::Address> voters = std::ranges::max_element(nodes_, {}, age)->second.notes.back().voters;
  std::erase_if(voters, [&](const io::Address& voter) { return have_those_of(voter.to_string()); });
  for (const KeeperNotes& node : nodes_ | std::views::values) std::erase(voters, node.notes.back().self);
  return voters;
}

io::WallTime ArchiveNotes::last_time() const {
  io::WallTime last;
  for (const KeeperNotes& node : nodes_ | std::views::values) last = std::max(last, node.notes.back().time);
  return last;
}

// Each start begins a file, which is numbered by the second. A keeper may be admitted again before its first
// note, so the notes themselves need not show it.
bool ArchiveNotes::may_have_restarted(const std::string& node, io::WallTime from, io::WallTime until) const {
  const auto begun_at = [](const ArchiveFile& file) {
    return io::WallTime(std::chrono::seconds(file.name.attempt));
  };
  const auto is_begun_between = [&](const ArchiveFile& file) {
    return begun_at(file) >= std::chrono::floor<std::chrono::seconds>(from) &&
           begun_at(file) <= until + longest_wait_for_first_note;
  };
  return std::ranges::any_of(series_ | std::views::values, [&](const std::vector<ArchiveFile>& series) {
    return series.front().node == node && begun_at(series.front()) <= from &&
           std::ranges::any_of(series | std::views::drop(1), is_begun_between);
  });
}

std::map<std::string, Lsn> ArchiveNotes::archived_by_node() const {
  std::map<std::string, Lsn> ends;
  const auto raise = [&](const std::string& node, Lsn end) { ends[node] = std::max(ends[node], end); };
  // It is named by the address that the keeper listens on, which its peers may spell otherwise.
  const auto directory_of = [&](const io::Address& voter) {
    if (nodes_.contains(voter.to_string())) return voter.to_string();
    const auto found =
        std::ranges::find(nodes_, voter, [](const auto& node) { return node.second.notes.back().self; });
    return found == nodes_.end() ? voter.to_string() : found->first;
  };
  for (const auto& [node, own] : nodes_) {
    raise(node, own.notes.back().archived);
    for (const KeeperNote::Peer& peer : own.notes.back().peers)
      raise(directory_of(peer.address), peer.archived);
  }
  return ends;
}

Lsn ArchiveNotes::archived() const {
  Lsn end{};
  for (const KeeperNotes& node : nodes_ | std::views::values) end = std::max(end, node.notes.back().archived);
  return end;
}

bool ArchiveNotes::tell_of_log_beyond(Lsn end) const {
  const auto is_beyond = [&](Lsn archived) { return archived > end; };
  const std::map<std::string, Lsn> by_node = archived_by_node();
  if (std::ranges::count_if(by_node | std::views::values, is_beyond) > (minority_ == 0 ? 0 : 1)) return true;
  return std::ranges::any_of(nodes_ | std::views::values, [&](const KeeperNotes& node) {
    const auto first = std::ranges::find_if(node.notes, is_beyond, &KeeperNote::archived);
    return first != node.notes.end() && first->archived < node.notes.back().archived;
  });
}

io::WallTime ArchiveNotes::complete_until(Lsn end) const {
  std::set<std::vector<io::Address>> memberships;
  for (const KeeperNotes& node : nodes_ | std::views::values) {
    for (const KeeperNote& note : node.notes) memberships.insert(note.voters);
  }
  io::WallTime complete;
  for (const std::vector<io::Address>& voters : memberships)
    complete = std::max(complete, complete_until(end, voters));
  return complete;
}

io::WallTime ArchiveNotes::complete_until(Lsn end, const std::vector<io::Address>& voters) const {
  std::vector<Testimony> testimonies;
  for (const io::Address& voter : voters) {
    const KeeperNotes* newest =
        nullptr;  // It has two directories if its address has been spelled in two ways.
    for (const KeeperNotes& node : nodes_ | std::views::values) {
      const KeeperNote& last = node.notes.back();
      const bool is_voter = std::ranges::count(node.notes, voter, &KeeperNote::self) > 0;
      if (is_voter && (newest == nullptr || age_of(last) > age_of(newest->notes.back()))) newest = &node;
    }
    if (newest != nullptr) testimonies.push_back(testimony_of(*newest, voters, end));
  }
  // Of four, two may commit without the others, as two of the three before or after a change.
  const size_t needed = voters.size() / 2 + 1;
  if (testimonies.size() < needed) return {};
  if (std::cmp_less(std::ranges::count_if(testimonies, &Testimony::has_stopped_short), needed)) {  // AN6.
    for (Testimony& said : testimonies) {
      if (said.has_stopped_short) said.until = io::WallTime::max();
    }
  }

  std::ranges::sort(testimonies, std::greater(), &Testimony::until);
  const auto reached = std::ranges::find_if(testimonies, &Testimony::has_reached);  // AN6.
  if (reached == testimonies.end()) return {};
  return std::min(reached->until, testimonies[needed - 1].until);
}

std::optional<UnconfirmedLog> ArchiveNotes::durable_log_after(Lsn end, io::WallTime until) const {
  std::vector<std::pair<io::WallTime, const UnconfirmedLog*>> copies;
  for (const auto& [notes, unconfirmed] : nodes_ | std::views::values) {
    if (!unconfirmed || !has_vote(notes.back())) continue;
    const io::WallTime time = unconfirmed->since.value_or(notes.back().time);
    if (time <= until) copies.emplace_back(time, &*unconfirmed);
  }
  if (copies.size() <= minority_) return std::nullopt;
  std::ranges::sort(copies, {}, [](const auto& copy) { return copy.first; });

  UnconfirmedLog longest{end, copies[minority_].first};
  for (const UnconfirmedLog* own : copies | std::views::values) {
    // Only a keeper that knew the log to be durable up to `end` is sure to go on from that very log.
    if (own->start != end) continue;
    std::vector<size_t> common;
    for (const UnconfirmedLog* other : copies | std::views::values)
      common.push_back(common_bytes(*own, *other));
    std::ranges::sort(common, std::greater());
    const size_t size = log::whole_groups_size(Bytes(own->groups).substr(0, common[minority_]));
    if (size > longest.groups.size()) longest.groups = own->groups.substr(0, size);
  }
  if (longest.groups.empty()) return std::nullopt;
  return longest;
}

Result<std::optional<ClockError>> ArchiveNotes::clock_error(const std::string& node, Lsn end,
                                                            Punctuality seen) const {
  std::optional<ClockError> greatest = ClockError();
  for (const std::vector<ArchiveFile>& series : series_ | std::views::values) {
    if (series.front().node != node) continue;
    const size_t earlier =
        std::ranges::count_if(series, [&](const ArchiveFile& file) { return file.name.start < end; });
    std::vector<KeeperNote> notes;
    for (const ArchiveFile& file : series | std::views::take(earlier + newest_files_read) |
                                       std::views::drop(earlier - std::min(earlier, newest_files_read))) {
      ASSIGN_OR_RETURN(KeeperNotes more, read_file(file));
      std::ranges::move(more.notes, std::back_inserter(notes));
    }
    const std::optional<ClockError> error = clock_error_around(notes, end, seen);
    if (!error) return error;
    greatest->widen_to(*error);
  }
  return greatest;
}

}  // namespace spillway::storage
