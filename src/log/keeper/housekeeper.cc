#include "log/keeper/housekeeper.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "log/groups.h"

namespace spillway::log {
namespace {

constexpr uint64_t segments_ahead = 2;
constexpr uint64_t unsynced_bytes_of_a_load = 2 * MiB;
// No disk is so large, and the end of the room is still a valid position.
constexpr uint64_t greatest_limit_bytes = uint64_t{1} << 50;
// Log that is only wanted leaves this fraction of the segments to appends, which then never wait for freeing.
constexpr uint64_t headroom_divisor = 8;
// H6. The pages cannot use up so many segments before the log has given back more.
constexpr uint64_t segments_left_to_pages = 4;
// A flusher that lacks room asks again sooner.
constexpr io::Duration time_to_give_way = std::chrono::seconds(5);
// Spare room (M5) is this fraction of the log, but no more than some two thousand placements of pages take.
constexpr uint64_t spare_room_divisor = 16;
constexpr uint64_t most_spare_room_bytes = 16 * MiB;
// Together these bound what a recovery has to scan.
constexpr uint64_t segments_between_saves = 8;
constexpr io::Duration time_between_saves = std::chrono::seconds(1);
constexpr io::Duration longest_wait_for_disk = std::chrono::seconds(1);

}  // namespace

Housekeeper::Housekeeper(io::Disk& disk, const KeeperOptions& options, Replica& replica, const Feed& feed)
    : disk_(disk), directory_(options.directory), timing_(options.timing), replica_(replica), feed_(feed) {
  set_limit(options.limit_bytes);
}

void Housekeeper::set_limit(uint64_t bytes) {
  wanted_limit_ = std::max(std::min(bytes, greatest_limit_bytes) / replica_.segments().segment_bytes(),
                           segments_ahead + 1);
  segment_limit_ = std::max(segment_limit_, wanted_limit_);
}

void Housekeeper::adjust_limit() {
  const Segments& segments = replica_.segments();
  const Replica::Guidance& guidance = replica_.guidance();
  const Lsn needed_end = std::max(replica_.wanted_end(), guidance.wanted_end);
  const uint64_t needed =
      segments.index_of(needed_end + room_kept_for_markers) - segments.index_of(freeable()) + 1;
  segment_limit_ = std::clamp(needed + wanted_limit_ / 4, wanted_limit_, segment_limit_);  // H4.

  // H5. The wait is for a new writer, which may not have heard of the latest checkpoint yet.
  if (!needs_more_than_limit(needed_end)) had_room_at_ = io::now();
  if (io::now() < had_room_at_ + timing_.silence / 2) return;
  spdlog::warn("the log exceeds its limit until a checkpoint has passed what was written under a higher one");
  segment_limit_ = needed;
}

// The spares that are found at the start count as needed, since nothing tells what they were made for.
void Housekeeper::note_needed_files() {
  const Segments& segments = replica_.segments();
  const uint64_t first = segments.index_of(freeable());
  const uint64_t files = segments.file_count();
  if (most_needed_files_ == 0)
    most_needed_files_ = files - std::min(files, first - segments.index_of(replica_.start()));
  const uint64_t last = std::max(first, segments.index_of(replica_.wanted_end())) + segments_ahead;
  most_needed_files_ = std::min(files, std::max(most_needed_files_, last - first + 1));
}

// H6. Whoever else fills the disk may get the files that it gives back. So it gives none while nobody asks,
// and never those that commits have needed.
void Housekeeper::adjust_to_disk() {
  note_needed_files();
  if (are_pages_growing_.exchange(false) || feed_.progress().is_held_by_archive)
    gives_way_until_ = io::after(time_to_give_way);
  const Result<uint64_t> free_bytes = disk_.free_bytes(directory_);
  if (!free_bytes.ok()) return;
  const Segments& segments = replica_.segments();
  const uint64_t possible = segments.file_count() + *free_bytes / segments.segment_bytes();
  const uint64_t kept =
      io::now() < gives_way_until_ ? std::max(most_needed_files_, segments_ahead + 2) : segments.file_count();
  disk_limit_ = std::max(possible - std::min(possible, segments_left_to_pages), kept);
}

// A keeper whose own pages or archive hold the log back gets no more room, or its log could grow without end.
// Nor does a log that is merely full, and has only a marker to take.
bool Housekeeper::needs_more_than_limit(Lsn needed_end) const {
  const Segments& segments = replica_.segments();
  if (segments.index_of(freeable()) < segments.index_of(replica_.guidance().checkpoint)) return false;
  if (needed_end <= replica_.received() || !replica_.acceptor().has_writer(io::now())) return false;
  const bool awaits_commits =
      !replica_.is_fetching() && needed_end > replica_.received() + epoch_marker().size();
  return !can_hold(freeable(), awaits_commits ? needed_end + room_kept_for_markers : needed_end);
}

void Housekeeper::run() {
  do {
    tidy();
  } while (!replica_.needs_space().wait(io::after(timing_.heartbeat)).is(Code::cancelled));
}

void Housekeeper::tidy() {
  adjust_limit();
  step_began_at_ = io::now();
  Status status = free_old_log();
  if (status.ok()) status = provide_segments();
  step_began_at_.reset();
  if (!status.ok() && !is_disk_full_) {
    spdlog::error("the log cannot grow, so writes will be refused: {}", status);
  }
  if (status.ok() && is_disk_full_) spdlog::info("the log can grow again");
  is_disk_full_ = !status.ok();
}

Lsn Housekeeper::freeable() const {
  const Lsn unneeded =
      std::min({replica_.guidance().checkpoint, feed_.progress().replay_from, replica_.durable()});
  return std::max(unneeded, replica_.start());
}

bool Housekeeper::can_hold(Lsn from, Lsn until) const {
  const Segments& segments = replica_.segments();
  return until <= segments.start_of(segments.index_of(from) + segment_limit_);
}

Lsn Housekeeper::wanted_from() const {
  // The page store may not have heard yet that the start has moved, and would then name the next in line.
  const Lsn wanted = std::clamp(feed_.progress().wanted_from, replica_.start(), freeable());
  const Lsn slowest = replica_.guidance().slowest;
  if (slowest == no_lsn) return replica_.start();  // A new writer does not know how far an absent keeper is.
  return slowest >= replica_.start() ? std::min(wanted, slowest) : wanted;
}

Lsn Housekeeper::oldest_that_fits() {
  const Segments& segments = replica_.segments();
  const Lsn latest = freeable();
  if (possible_starts_.empty() || segments.index_of(latest) > segments.index_of(possible_starts_.back())) {
    possible_starts_.push_back(latest);
  }
  const uint64_t limit = std::min(segment_limit_, disk_limit_);
  const uint64_t headroom = std::max(limit / headroom_divisor, segments_ahead + 1);
  const auto fits = [&](Lsn start) {
    return start >= replica_.start() && !is_disk_full_ &&
           segments.index_of(replica_.wanted_end()) + headroom < segments.index_of(start) + limit;
  };
  while (!possible_starts_.empty() && !fits(possible_starts_.front())) possible_starts_.pop_front();
  if (const Lsn wanted = wanted_from(); fits(wanted)) return wanted;
  return possible_starts_.empty() ? latest : std::min(possible_starts_.front(), latest);
}

Status Housekeeper::free_old_log() {
  Segments& segments = replica_.segments();
  adjust_to_disk();
  const Lsn target = oldest_that_fits();  // H2.
  CHECK(target <= replica_.durable());    // R9.

  const bool is_far_ahead = segments.index_of(replica_.synced()) >=
                            segments.index_of(replica_.saved_end()) + segments_between_saves;
  if (segments.index_of(target) > segments.index_of(replica_.start())) {
    RETURN_IF_ERROR(replica_.free_before(target));
  } else if (is_far_ahead || feed_.is_store_being_seeded() || io::now() >= next_save_at_) {
    next_save_at_ = io::after(time_between_saves);
    RETURN_IF_ERROR(replica_.save_progress());
  }
  return segments.retire_before(segments.index_of(replica_.start()), std::min(segment_limit_, disk_limit_));
}

Status Housekeeper::provide_segments() {
  if (replica_.has_no_log()) return {};  // Those that are left over may take all the room there is.
  Segments& segments = replica_.segments();
  for (;;) {
    const Lsn received = replica_.received();
    const uint64_t missing = segments.index_of(segments.end_of_run(received));
    if (missing > segments.index_of(replica_.wanted_end()) + segments_ahead) return {};
    if (missing >= segments.index_of(replica_.start()) + segment_limit_) return {};
    // The spares may be short of segments that have just been freed.
    RETURN_IF_ERROR(free_old_log());
    RETURN_IF_ERROR(segments.provide(missing, [&] { return skips_zeros(received); }));
    step_began_at_ = io::now();
    replica_.on_new_segment();
  }
}

// Zeros make later syncs cheaper, but are not worth making an append wait. Nor are they worth doubling the
// writes of a keeper that is catching up, whose syncs no commit waits for, or those of a load.
bool Housekeeper::skips_zeros(Lsn received_before) const {
  if (replica_.is_being_rebuilt() || replica_.is_fetching()) return true;
  const Lsn received = replica_.received();
  if (received > replica_.synced() + unsynced_bytes_of_a_load) return true;
  const Lsn provided = replica_.prepared();
  if (replica_.wanted_end() > provided) return true;
  return received != received_before && provided - received < replica_.segments().payload_bytes();
}

void Housekeeper::describe_room(Report& report) const {
  const Segments& segments = replica_.segments();
  report.room = segments.start_of(segments.index_of(freeable()) + segment_limit_);
  const StoreProgress progress = feed_.progress();
  report.shortage = progress.is_held_by_archive ? Shortage::archive : Shortage::log_limit;
  report.prepared = replica_.prepared();
  if (is_disk_full_ && report.prepared < report.room) {
    report.room = report.prepared;
    report.shortage = Shortage::disk;
  }
  report.refuse_from = back_from(report.room, room_kept_for_markers);
  if (progress.wants_spare_room) {
    const uint64_t limit = report.shortage == Shortage::disk ? segments_ahead : segment_limit_;
    const uint64_t limit_bytes = limit * segments.payload_bytes();
    report.refuse_from =
        back_from(report.refuse_from, std::min(limit_bytes / spare_room_divisor, most_spare_room_bytes));
  }

  // Log that no page store can take yet would hold up the reads of the pages that it changes.
  if (progress.can_apply_until < report.refuse_from) {
    report.refuse_from = progress.can_apply_until;
    report.shortage = Shortage::page_store;
  }
  if (does_disk_hang()) report.shortage = Shortage::hung_disk;
}

// It may hang in a sync, in the saving of a promise or a step before that, or in the making of a segment that is waited for.
bool Housekeeper::does_disk_hang() const {
  const auto is_overdue = [](std::optional<io::Instant> since) {
    return since && io::now() > *since + longest_wait_for_disk;
  };
  return is_overdue(replica_.unsynced_since()) || is_overdue(replica_.saving_since()) ||
         is_overdue(replica_.promise_waits_since()) ||
         (is_overdue(step_began_at_) && replica_.wanted_end() > replica_.prepared());
}

}  // namespace spillway::log
