#include "storage/backup/format/keeper_notes.h"

#include "storage/backup/format/fields.h"

namespace spillway::storage {
namespace {

constexpr std::string_view suffix_of_notes = ".notes";

}  // namespace

void ClockError::widen_to(const ClockError& other) {
  behind_seconds = std::max(behind_seconds, other.behind_seconds);
  ahead_seconds = std::max(ahead_seconds, other.ahead_seconds);
}

void KeeperNote::write(ClusterId cluster, std::string& out) const {
  ArchiveChunk{max_lsn, time, encode_fields(*this)}.write(cluster, out);
}

void UnconfirmedLog::write(ClusterId cluster, std::string& out) const {
  ArchiveChunk{start, since.value_or(io::WallTime()), groups}.write(cluster, out);
}

KeeperNotes KeeperNotes::of(ClusterId cluster, Bytes file) {
  KeeperNotes read;
  std::optional<ArchiveChunk> last_log;
  bool has_unconfirmed_log = false;
  Decoder in(file);
  while (const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster, in)) {
    if (chunk->start != max_lsn) {
      last_log = chunk;
      has_unconfirmed_log = false;  // Until its note follows.
      continue;
    }
    Result<KeeperNote> note = decode_fields<KeeperNote>(chunk->groups, "note of a keeper");
    if (!note.ok()) break;
    note->time = chunk->seen_at;
    has_unconfirmed_log = note->has_unconfirmed_log;
    read.notes.push_back(*std::move(note));
  }
  if (has_unconfirmed_log && last_log && last_log->start < read.notes.back().held) {
    const bool is_dated = last_log->seen_at != io::WallTime();
    read.unconfirmed = {last_log->start, is_dated ? std::optional(last_log->seen_at) : std::nullopt,
                        std::string(last_log->groups)};
  }
  return read;
}

std::string name_of_notes(const ArchiveFileName& name) {
  return fmt::format("{}{}", name.to_string(), suffix_of_notes);
}

std::optional<ArchiveFileName> parse_name_of_notes(std::string_view name) {
  if (!name.ends_with(suffix_of_notes)) return std::nullopt;
  return ArchiveFileName::parse(name.substr(0, name.size() - suffix_of_notes.size()));
}

}  // namespace spillway::storage
