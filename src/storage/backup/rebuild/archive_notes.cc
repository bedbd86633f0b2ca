#include "storage/backup/rebuild/archive_notes.h"

#include <algorithm>
#include <ranges>

#include "log/groups.h"
#include "storage/backup/repository/location.h"

namespace spillway::storage {
namespace {

// The newest may have been begun a moment ago, or be torn.
constexpr size_t newest_files_read = 2;
// Keepers that start together do not reach each other at once.
constexpr size_t notes_until_peers_answer = 5;

auto age_of(const KeeperNote& note) { return std::pair(note.archived, note.time); }

// How far the two are the same, from the start of the first.
size_t common_bytes(const UnconfirmedLog& one, const UnconfirmedLog& other) {
  if (other.start > one.start || other.end() <= one.start) return 0;
  const Bytes theirs = Bytes(other.groups).substr(one.start - other.start);
  return std::ranges::mismatch(one.groups, theirs).in1 - one.groups.begin();
}

// The node saw that log after the last note that lacks it, and before the first that calls it archived.
std::optional<ClockError> clock_error_around(const std::vector<KeeperNote>& notes, Lsn end) {
  ClockError error;
  bool is_unchecked = false;
  size_t later_notes = 0;
  for (const KeeperNote& note : notes) {
    if (note.held < end) error = {};
    error.widen_to(note.clock_error);
    is_unchecked = note.is_clock_unchecked;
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

io::WallTime ArchiveNotes::last_time() const {
  io::WallTime last;
  for (const KeeperNotes& node : nodes_ | std::views::values) last = std::max(last, node.notes.back().time);
  return last;
}

std::map<std::string, Lsn> ArchiveNotes::archived_by_node() const {
  std::map<std::string, Lsn> ends;
  const auto raise = [&](const std::string& node, Lsn end) { ends[node] = std::max(ends[node], end); };
  for (const auto& [node, own] : nodes_) {
    raise(node, own.notes.back().archived);
    for (const KeeperNote::Peer& peer : own.notes.back().peers)
      raise(peer.address.to_string(), peer.archived);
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
  std::vector<io::WallTime> times;
  for (const auto& [notes, unconfirmed] : nodes_ | std::views::values) {
    io::WallTime& time = times.emplace_back();
    for (const KeeperNote& note : notes) {
      if (note.is_admitted && note.held <= end) time = std::max(time, note.time);
    }
    const KeeperNote& last = notes.back();
    if (last.is_admitted && last.is_stopping && last.held == end) time = io::WallTime::max();
    if (unconfirmed && unconfirmed->since && unconfirmed->start <= end)
      time = std::max(time, *unconfirmed->since - io::Duration(1));  // It counts from then on (DT4).
  }
  std::ranges::sort(times, std::greater());
  return times.size() > minority_ ? times[minority_] : io::WallTime();
}

std::optional<UnconfirmedLog> ArchiveNotes::durable_log_after(Lsn end, io::WallTime until) const {
  std::vector<std::pair<io::WallTime, const UnconfirmedLog*>> copies;
  for (const auto& [notes, unconfirmed] : nodes_ | std::views::values) {
    if (!unconfirmed) continue;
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

Result<std::optional<ClockError>> ArchiveNotes::clock_error(const std::string& node, Lsn end) const {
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
    const std::optional<ClockError> error = clock_error_around(notes, end);
    if (!error) return error;
    greatest->widen_to(*error);
  }
  return greatest;
}

}  // namespace spillway::storage
