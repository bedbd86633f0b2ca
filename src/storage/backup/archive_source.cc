#include "storage/backup/archive_source.h"

#include <algorithm>

#include "io/tasks/task.h"
#include "storage/backup/backup.h"

namespace spillway::storage {

Result<ArchiveSource::End> ArchiveSource::wait_for_end() {
  RETURN_IF_ERROR(ended_.wait(io::no_deadline));
  RETURN_IF_ERROR(failure_);
  return end_;
}

Status ArchiveSource::read(Lsn from, const ShardSet&, RedoBatch& batch, io::Deadline deadline) {
  if (ended_.is_set()) {
    RETURN_IF_ERROR(io::sleep_until(deadline));
    return error(Code::timed_out, "the archive has ended");
  }
  Result<std::optional<ArchiveChunk>> chunk = next_chunk_past(from);
  if (!*chunk || (*chunk)->start > from || (*chunk)->seen_at > until_) chunk = search_files(from);
  if (!chunk.ok() || !*chunk) {
    failure_ = chunk.status();
    end_.position = from;
    ended_.set();
    return error(Code::unavailable, "the archive has ended");
  }
  batch = {.start = from,
           .end = (*chunk)->end(),
           .bytes = std::string((*chunk)->groups.substr(from - (*chunk)->start))};
  end_.time = (*chunk)->seen_at;
  return {};
}

std::optional<ArchiveChunk> ArchiveSource::next_chunk_past(Lsn position) {
  while (const std::optional<ArchiveChunk> chunk = ArchiveChunk::find(cluster_, unread_)) {
    if (position < chunk->end()) return chunk;
  }
  return std::nullopt;
}

Result<std::optional<ArchiveChunk>> ArchiveSource::search_files(Lsn position) {
  ASSIGN_OR_RETURN(const std::vector<std::string> nodes, disk_.list(directory_));
  bool is_too_late = false;
  bool goes_on_later = false;
  for (const std::string& node : nodes) {
    const std::string node_directory = fmt::format("{}/{}", directory_, node);
    ASSIGN_OR_RETURN(const std::vector<Lsn> starts, list_archive_files(disk_, node_directory));
    const auto later = std::ranges::upper_bound(starts, position);
    goes_on_later |= later != starts.end();
    if (later == starts.begin()) continue;
    RETURN_IF_ERROR(load(archive_file_of(node_directory, *std::prev(later))));
    const std::optional<ArchiveChunk> chunk = next_chunk_past(position);
    if (!chunk) continue;
    if (chunk->start > position) {
      goes_on_later = true;
    } else if (chunk->seen_at > until_) {
      is_too_late = true;
    } else {
      return chunk;
    }
  }
  if (goes_on_later && !is_too_late) return report_gap(position);
  return std::optional<ArchiveChunk>();
}

Status ArchiveSource::report_gap(Lsn position) const {
  return error(Code::corrupt, "the archive in {} lacks the log at position {}, or is damaged there{}",
               directory_, position,
               end_.time ? fmt::format("; choose a time before {}", format_time(*end_.time)) : "");
}

Status ArchiveSource::load(const std::string& path) {
  ASSIGN_OR_RETURN(file_, disk_.read_file(path));
  unread_ = file_;
  return {};
}

}  // namespace spillway::storage
