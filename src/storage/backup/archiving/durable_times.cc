#include "storage/backup/archiving/durable_times.h"

#include <algorithm>
#include <array>

#include "log/groups.h"

namespace spillway::storage {
namespace {

constexpr io::Duration longest_usual_wait = std::chrono::milliseconds(400);
// 128 MiB, and six hours of commits without a pause. Beyond that, the times grow coarser.
constexpr size_t most_marks = size_t{1} << 22;
constexpr size_t spare_marks_in_file = 10'000;
constexpr std::array<Bytes, 4> letters{"", "d", "c", "h"};  // By Punctuality.

Punctuality punctuality_of(Bytes letter) {
  const auto* const found = std::ranges::find(letters, letter);
  return found == letters.end() ? Punctuality::doubtful : static_cast<Punctuality>(found - letters.begin());
}

}  // namespace

// The file is a series of chunks without groups. Those of log that was not seen on time have one byte
// instead.
void DurableTimes::load() {
  const Result<std::string> file = disk_.read_file(path_);
  has_file_ = !file.status().is(Code::not_found);
  if (!file.ok()) return;
  Bytes unread = *file;
  while (const std::optional<ArchiveChunk> chunk = ArchiveChunk::find(cluster_, unread)) {
    if (chunk->start > end())
      marks_.push_back(
          {chunk->start, chunk->seen_at, io::now() - longest_usual_wait, punctuality_of(chunk->groups)});
  }
  saved_end_ = end();
  saved_bytes_ = file->size();
  saved_marks_ = marks_.size();
}

void DurableTimes::note(Lsn end, io::WallTime seen_at, Punctuality punctuality) {
  if (end <= this->end()) return;
  if (marks_.size() == most_marks) {
    for (size_t kept = 0; kept < most_marks / 2; ++kept) marks_[kept] = marks_[2 * kept + 1];  // DT1.
    marks_.resize(most_marks / 2);
  }
  marks_.push_back({end, seen_at, io::now(), punctuality});
}

void DurableTimes::forget_until(Lsn archived) { marks_.erase(marks_.begin(), first_beyond(archived)); }

std::deque<DurableTimes::Mark>::const_iterator DurableTimes::first_beyond(Lsn position) const {
  return std::ranges::upper_bound(marks_, position, {}, &Mark::end);
}

void DurableTimes::stamp(Lsn start, Bytes groups, std::string& chunks) {
  CHECK(groups.empty() || start + groups.size() <= end());
  while (!groups.empty()) {
    const Mark& mark = *first_beyond(start + (log::first_group_size(groups) - 1));  // DT1.
    const Bytes seen = groups.substr(0, log::whole_groups_size(groups.substr(0, mark.end - start)));
    CHECK(!seen.empty());
    ArchiveChunk{start, mark.seen_at, seen}.write(cluster_, mark.punctuality, chunks);
    start += seen.size();
    groups.remove_prefix(seen.size());
  }
}

bool DurableTimes::has_backlog() const {
  return !marks_.empty() && io::now() - marks_.front().noted_at >= longest_usual_wait;
}

Status DurableTimes::save() {
  if (end() <= saved_end_) return {};
  // An archive that works, but always lags, would otherwise let the file grow for ever.
  const bool is_anew = !has_file_ || saved_marks_ > 2 * marks_.size() + spare_marks_in_file;
  const Lsn end = this->end();
  std::string chunks;
  size_t count = 0;
  for (auto mark = first_beyond(is_anew ? no_lsn : saved_end_); mark != marks_.end(); ++mark, ++count)
    ArchiveChunk{mark->end, mark->seen_at, letters.at(static_cast<size_t>(mark->punctuality))}.write(cluster_,
                                                                                                     chunks);

  if (is_anew) {
    RETURN_IF_ERROR(disk_.replace_file(path_, chunks));
    has_file_ = true;
    saved_bytes_ = saved_marks_ = 0;
  } else {
    ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, disk_.open(path_, {.create = true}));
    RETURN_IF_ERROR(file->write_durably(saved_bytes_, chunks));
  }
  saved_end_ = end;
  saved_bytes_ += chunks.size();
  saved_marks_ += count;
  return {};
}

void DurableTimes::remove_file() {
  saved_end_ = no_lsn;
  if (std::exchange(has_file_, false)) disk_.remove(path_).ignore();  // What it has stays true.
}

Status DurableTimes::save_silence(Lsn end, io::WallTime since) {
  std::string chunk;
  ArchiveChunk{end, since}.write(cluster_, chunk);
  return disk_.replace_file(path_of_silence(), chunk);
}

std::optional<io::WallTime> DurableTimes::take_saved_silence(Lsn end) {
  const Result<std::string> file = disk_.read_file(path_of_silence());
  if (!file.ok()) return std::nullopt;
  disk_.remove(path_of_silence()).ignore();
  Decoder in(*file);
  const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster_, in);
  return chunk && chunk->start == end ? std::optional(chunk->seen_at) : std::nullopt;
}

}  // namespace spillway::storage
