#include "log/keeper/housekeeper.h"

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace spillway::log {
namespace {

constexpr uint64_t segments_ahead = 2;
// Together these bound what a recovery has to scan.
constexpr uint64_t segments_between_saves = 8;
constexpr io::Duration time_between_saves = std::chrono::seconds(1);

}  // namespace

Housekeeper::Housekeeper(const KeeperOptions& options, Replica& replica, const Feed& feed)
    : timing_(options.timing),
      replica_(replica),
      feed_(feed),
      segment_limit_(std::max(options.limit_bytes / replica.segments().segment_bytes(), segments_ahead + 1)) {
}

void Housekeeper::run() {
  do {
    tidy();
  } while (!replica_.needs_space().wait(io::after(timing_.heartbeat)).is(Code::cancelled));
}

void Housekeeper::tidy() {
  Status status = free_old_log();
  if (status.ok()) status = provide_segments();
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

Status Housekeeper::free_old_log() {
  Segments& segments = replica_.segments();
  const Lsn slowest = replica_.guidance().slowest;
  const bool has_plenty =
      !is_disk_full_ && replica_.wanted_end() - replica_.start() < capacity_bytes() / 4 * 3;
  const Lsn target = has_plenty && slowest >= replica_.start() ? std::min(freeable(), slowest) : freeable();

  CHECK(target <= replica_.durable());  // R9.

  const bool is_far_ahead = segments.index_of(replica_.synced()) >=
                            segments.index_of(replica_.saved_end()) + segments_between_saves;
  if (segments.index_of(target) > segments.index_of(replica_.start())) {
    RETURN_IF_ERROR(replica_.free_before(target));
  } else if (is_far_ahead || feed_.is_store_being_seeded() || io::now() >= next_save_at_) {
    next_save_at_ = io::after(time_between_saves);
    RETURN_IF_ERROR(replica_.save_progress());
  }
  return segments.retire_before(segments.index_of(replica_.start()), segment_limit_);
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
    replica_.progress().notify();
  }
}

// Zeros make later syncs cheaper, but are not worth making an append wait. Nor are they worth doubling the
// writes of a keeper that is catching up, whose syncs no commit waits for.
bool Housekeeper::skips_zeros(Lsn received_before) const {
  if (replica_.is_being_rebuilt() || replica_.is_fetching()) return true;
  const Lsn received = replica_.received();
  const Lsn provided = replica_.segments().end_of_run(received);
  if (replica_.wanted_end() > provided) return true;
  return received != received_before && provided - received < replica_.segments().payload_bytes();
}

void Housekeeper::describe_room(Report& report) const {
  const Segments& segments = replica_.segments();
  report.room = segments.start_of(segments.index_of(freeable()) + segment_limit_);
  report.shortage = feed_.progress().is_held_by_archive ? Shortage::archive : Shortage::log_limit;
  if (const Lsn provided = segments.end_of_run(replica_.received());
      is_disk_full_ && provided < report.room) {
    report.room = provided;
    report.shortage = Shortage::disk;
  }
  report.refuse_from = back_from(report.room, room_kept_for_markers);

  // Log that no page store can take yet would hold up the reads of the pages that it changes.
  const Lsn can_apply_until = feed_.progress().can_apply_until;
  if (can_apply_until < report.refuse_from) {
    report.refuse_from = can_apply_until;
    report.shortage = Shortage::page_store;
  }
}

}  // namespace spillway::log
