#include "storage/backup/archiving/note_taker.h"

#include <algorithm>
#include <ranges>

#include "log/groups.h"
#include "storage/backup/repository/archive_files.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_between_notes = 1s;
constexpr io::Duration time_between_looks_at_clock = 100ms;
constexpr io::Duration longest_wait_for_last_note = 5s;
constexpr size_t servers_with_notes = 3;
// A restore reads the newest files whole.
constexpr size_t notes_per_file = 1800;
constexpr uint64_t most_unconfirmed_bytes = 16 * MiB;

}  // namespace

NoteTaker::NoteTaker(io::Environment& environment, const Destination& archive, ClusterId cluster,
                     std::string node, log::RedoFeed& feed)
    : archive_(archive),
      cluster_(cluster),
      node_(std::move(node)),
      feed_(feed),
      peer_watch_(environment, cluster, feed),
      watching_(environment),
      writing_(environment) {}

void NoteTaker::start(size_t worker) {
  watching_.spawn_on(worker, [this] { peer_watch_.run(); });
  for (const auto& repository : archive_.repositories | std::views::take(servers_with_notes))  // NT2.
    writing_.spawn_on(worker, [this, &repository] { run(*repository); });
}

void NoteTaker::stop(io::Deadline deadline) {
  is_stopping_ = true;
  writing_.join_until(std::min(deadline, io::after(longest_wait_for_last_note))).ignore();  // NT3.
  writing_.cancel_and_join();
  watching_.cancel_and_join();
}

void NoteTaker::run(Repository& repository) {
  recall_last_note(repository);
  std::optional<OpenFile> file;
  ClockError unwritten;
  ClockError last_seen;
  io::Instant due_at;
  for (bool is_last = false; !is_last && io::sleep_for(time_between_looks_at_clock).ok();) {
    is_last = is_stopping_;
    const ClockError seen = peer_watch_.clock_error();
    unwritten.widen_to(seen);
    const bool has_changed = std::exchange(last_seen, seen) != seen;
    if (archived_.start == no_lsn || (io::now() < due_at && !has_changed && !is_last)) continue;  // NT1.
    due_at = io::after(time_between_notes);
    const KeeperNote note{.is_stopping = is_last,
                          .is_clock_unchecked = !peer_watch_.has_read_a_clock(),
                          .clock_error = unwritten};
    if (write_note(repository, file, note).ok()) {
      unwritten = {};
    } else {
      file.reset();  // Its end is in doubt.
    }
  }
}

// Otherwise nobody would remember how far a keeper had come that has been dead since before the restart.
void NoteTaker::recall_last_note(Repository& repository) {
  ArchiveListing listing;
  listing.add_node(repository, archive_directory_of(archive_.path, cluster_), node_).ignore();
  const log::Lineage lineage = feed_.lineage();
  std::erase_if(listing.notes, [&](const ArchiveFile& file) {
    return file.name.start > lineage.end_of(file.name.timeline.id);
  });
  if (listing.notes.empty()) return;
  const Result<std::string> content = repository.read(listing.notes.back().path);
  if (!content.ok()) return;
  const std::vector<KeeperNote> notes = KeeperNotes::of(cluster_, *content).notes;
  if (!notes.empty()) peer_watch_.recall(notes.back(), listing.notes.back().name.timeline.id);
}

Status NoteTaker::write_note(Repository& repository, std::optional<OpenFile>& file, KeeperNote note) {
  ArchiveFileName name = archived_;
  note.time = io::wall_time();  // First, so that `held` is true of that time.
  note.archived = name.start;
  note.is_admitted = feed_.admitted();
  note.voters = feed_.voters();
  std::ranges::sort(note.voters);
  note.self = feed_.self();
  std::optional<UnconfirmedLog> unconfirmed;
  if (note.is_stopping || !feed_.is_led()) unconfirmed = read_unconfirmed_log(name.timeline);
  note.has_unconfirmed_log = unconfirmed.has_value();
  note.held = feed_.held();
  note.peers = peer_watch_.peers(note.archived);
  note.is_clock_unchecked &= !note.peers.empty();

  const bool is_new_log = unconfirmed && (!file || file->unconfirmed != unconfirmed);
  if (!file || file->timeline != name.timeline || file->notes == notes_per_file ||
      (is_new_log && file->size > most_unconfirmed_bytes))
    file = OpenFile{.timeline = name.timeline};
  std::string chunks;
  if (unconfirmed && file->unconfirmed != unconfirmed) unconfirmed->write(cluster_, chunks);
  note.write(cluster_, chunks);

  // An idle keeper begins one file after the other at the same position, and this keeps them in order.
  name.attempt = std::chrono::floor<std::chrono::seconds>(note.time).time_since_epoch().count();
  const std::string directory = path_in(archive_directory_of(archive_.path, cluster_), node_);
  // Each further attempt has found a file of that name, and there are only so many.
  for (;; ++name.attempt) {
    if (file->size == 0) file->path = path_in(directory, name_of_notes(name));
    Status status = repository.append_to_archive(file->path, file->size, chunks);
    if (status.ok()) break;
    if (file->size != 0 || !status.is(Code::already_exists)) return status;
  }
  file->size += chunks.size();
  ++file->notes;
  file->unconfirmed = std::move(unconfirmed);
  return {};
}

std::optional<UnconfirmedLog> NoteTaker::read_unconfirmed_log(const ArchivedTimeline& timeline) {
  const Lsn start = feed_.durable();
  const std::optional<log::Silence> silence = feed_.silence_at(start);
  if (!silence) return std::nullopt;
  const Lsn end =
      std::min({silence->end, feed_.lineage().end_of(timeline.id), start + most_unconfirmed_bytes});
  std::string groups = feed_.read_held(start, end);
  groups.resize(log::whole_groups_size(groups));
  if (groups.empty()) return std::nullopt;
  return UnconfirmedLog{start, silence->since, std::move(groups)};
}

}  // namespace spillway::storage
