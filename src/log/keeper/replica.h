// Replica is a keeper's durable state, and every step that changes it: the Acceptor decides, the
// control file records, and the log follows. Only the tasks of one worker may call it.
//   D1. start() <= durable() <= synced() <= received(), and all lie between groups.
//   D2. Nothing is added to the log except for the writer that it follows at that very moment.
//   D3. One step at a time changes the control file, and has it on disk before it returns.
#pragma once

#include <functional>
#include <optional>

#include "io/tasks/signal.h"
#include "log/keeper/catch_up_pace.h"
#include "log/keeper/control_file.h"
#include "log/keeper/log_file.h"
#include "log/keeper/options.h"
#include "log/keeper/seat_file.h"

namespace spillway::log {

class Replica {
 public:
  // What its writer has told it. See Append.
  struct Guidance {
    Lsn durable{};
    Lsn checkpoint{};
    Lsn slowest{};
    Lsn fetch_until{};
    Lsn wanted_end{};
  };

  // The state of a keeper that holds nothing. With no members, it has lost its disk.
  static ControlState empty_state(const KeeperOptions& options, Members members);

  Replica(io::Environment& environment, const KeeperOptions& options, ControlFile control, SeatFile seat,
          ControlState state);
  Status recover();
  // Right after that. It gives the vote only if the disk is as the predecessor has left it.
  void inherit(const KeeperBequest& bequest);
  // The last call, when nothing else can change it any more. Nothing unless it has a vote that it can vouch for.
  std::optional<KeeperBequest> bequeath();
  // Called after each step that may have changed start(), prepared(), the standing or the membership.
  void on_step(std::function<void()> observer) { on_step_ = std::move(observer); }

  const Acceptor& acceptor() const { return acceptor_; }
  bool is_being_rebuilt() const { return acceptor_.standing() == Standing::incomplete; }
  // It has lost its control file, and no writer has been found since. Any segments are left over from before.
  bool has_no_log() const { return is_being_rebuilt() && acceptor_.adopted() == Epoch{}; }
  bool is_fetching() const { return guidance_.fetch_until > received(); }
  const CatchUpPace& pace() const { return pace_; }
  const Guidance& guidance() const { return guidance_; }
  Segments& segments() { return segments_; }
  const Segments& segments() const { return segments_; }
  Lsn start() const { return saved_.start; }
  Lsn durable() const { return std::min(guidance_.durable, synced()); }
  Lsn told_durable() const { return std::max(guidance_.durable, saved_.told_durable); }  // RL5.
  Lsn synced() const { return log_.synced(); }
  Lsn received() const { return log_.received(); }
  Lsn prepared() const { return segments_.end_of_run(received()); }
  page::ClusterTime time() const { return time_; }  // Of the latest tick that it has held.

  // For the writer's requests. They fail as fenced if it has been superseded.
  Status promise(const Vote& vote);
  Status adopt(const Elected& elected);
  Status heed(const Append& append);
  Status skip(const Skip& skip);
  Status admit(const Admit& admit);
  void trust_disk();
  void on_hang_up(Epoch epoch) { acceptor_.on_hang_up(epoch, io::now()); }
  void on_resign(const Resign& resign) { acceptor_.on_resign(resign); }

  // Adds whole, checked groups, less any that it has already. Waits for room on the disk, and
  // for its turn if it is far behind.
  Status append(Epoch epoch, Lsn start, Bytes groups, io::Deadline deadline);
  Status wait_for_unsynced();
  Status sync();
  // How far appends and commits that are waiting need segments.
  Lsn wanted_end() const { return std::max(wanted_end_, received()); }
  void on_new_segment() { finish_step(); }
  // Since when synced() has stood still behind received().
  std::optional<io::Instant> unsynced_since() const;
  std::optional<io::Instant> saving_since() const { return saving_since_; }  // The control file.
  std::optional<io::Instant> promise_waits_since() const {
    return promise_waits_since_;
  }  // For another step.

  // Adds synced log to `out`, up to `until` or the first damage, which it notes. Returns how far it got.
  Lsn read(Lsn from, Lsn until, std::string& out);
  // The same for log that may yet be cut. It notes no damage, and yields nothing if a writer comes meanwhile.
  std::string read_held(Lsn from, Lsn until);
  LogFile::Loan lend(Lsn from, Lsn until) const { return log_.lend(from, until); }
  std::optional<Lsn> damage() const { return damage_; }
  void set_damage(std::optional<Lsn> position) { damage_ = position; }
  Status patch(Epoch adopted, Lsn from, Bytes bytes);
  // Cuts off what is not known to be durable, and gives up the vote.
  Status abandon_tail();

  // Moves the start up to a durable position, which may even lie beyond the end.
  Status free_before(Lsn position);
  // Shortens the next recovery, and lets it tell damage to the latest write from a torn one.
  Status save_progress();
  // Reads the control and seat files from the disk. If that fails, they have been written anew.
  Status check_control_file();
  // The same for the log that is in memory, of which no reader would notice damage before a restart.
  Status check_cached_log();
  Lsn saved_durable() const { return saved_.durable; }
  Lsn saved_end() const { return saved_.base; }

  io::Signal& progress() { return progress_; }        // synced(), durable(), start() or the segments changed.
  io::Signal& needs_space() { return needs_space_; }  // wanted_end() has reached another segment.
  io::Signal& needs_peers() { return needs_peers_; }  // There is damage, or something to fetch.

 private:
  Status check_follows(Epoch epoch) const;
  ControlState current_state() const;
  KeeperBequest::Holdings holdings() const;
  Status save(ControlState state);
  Status begin_epoch(const Elected& elected);
  void recover_time();
  void admit_on_trust();
  void finish_step();

  io::Environment& environment_;
  ControlFile control_;
  SeatFile seat_;
  ControlState saved_;
  Acceptor acceptor_;
  Segments segments_;
  LogFile log_;
  Guidance guidance_;
  CatchUpPace pace_;
  Lsn wanted_end_{};
  page::ClusterTime time_;
  io::Instant unsynced_since_;
  std::optional<io::Instant> saving_since_;
  std::optional<io::Instant> promise_waits_since_;
  std::optional<Lsn> damage_;

  io::Mutex stepping_;
  std::function<void()> on_step_ = [] {};
  io::Signal progress_;
  io::Signal needs_sync_;
  io::Signal needs_space_;
  io::Signal needs_peers_;
};

}  // namespace spillway::log
