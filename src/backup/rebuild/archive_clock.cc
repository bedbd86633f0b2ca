#include "backup/rebuild/archive_clock.h"

namespace spillway::backup {

// The label's time covers what lies between the backup and the first tick, unless the log had no ticks then.
ArchiveClock::ArchiveClock(const BackupLabel& backup)
    : time_(backup.as_of()),
      latest_(backup.cluster_time.wall()),
      undated_from_(backup.cluster_time == page::ClusterTime() ? backup.position : max_lsn) {}

void ArchiveClock::advance(const ArchiveExcerpt& excerpt) {
  if (excerpt.has_agreed_tick()) {
    time_ = excerpt.agreed_time.wall();
    latest_ = std::max(latest_, excerpt.latest_agreed_time);
    undated_from_ = max_lsn;
  }
  if (excerpt.undated_from != no_lsn) undated_from_ = std::min(undated_from_, excerpt.undated_from);
}

// A writer marks a step that it sees. One between two writers looks like an outage, until it is undone.
// Example: the only machine starts with its clock a month ahead, and is put right an hour later. Any time of
// the next days then seems to lie in that "outage". But since then, less wall time has passed than running
// time.
bool ArchiveClock::was_set_around(io::WallTime chosen, const page::Tick& next, page::ClusterTime last) const {
  constexpr io::Duration longest_gap_in_ticks = std::chrono::seconds(1);
  constexpr int drift_divisor = 10;  // The most by which the leases let monotonic clocks differ in rate.
  if (next.follows_step || time_ < latest_) return true;
  if (next.time.wall() < chosen + longest_gap_in_ticks || last < next.time) return false;
  const io::Duration running = last.running() - next.time.running();
  return last.wall() - next.time.wall() < running - running / drift_divisor - longest_gap_in_ticks;
}

}  // namespace spillway::backup
