// WriterThrottle decides which writers are slowed so that a build ends. Any task may call it. A lap of the
// feed, like a round of the build, takes in what was committed during the one before. So the build keeps up
// if they are short, or are getting shorter.
//   WT1. While it keeps up and nothing is in the way of its end, nobody is slowed.
//   WT2. Bulk writers come first. Each is held after its next commit, so all of them come to rest.
//   WT3. Others are made to pause only if the build loses ground several times with no bulk work in sight.
//   WT4. Nobody is slowed for long while the build waits for its lock. It may be waiting for an idle
//        transaction, and even for one whose client is waiting for the commit that is being held.
//   WT5. A long lap is judged while it runs, by whether the feed falls further behind. A feed that lags gets
//        slower the more it lags, so the lap might never end, and the writers would never be slowed.
//   WT6. The log holds the changes of all tables. Ground that is lost mostly by reading those of the others
//        makes nobody pause, since that would not win it back.
//   WT7. Bulk writers are held for much less, but not for that log alone. A lap is long for them by the time
//        that it takes besides, and a setback counts unless next to nothing of it was the table's.
//   WT8. A feed that lags comes to bulk work long after that has ended. So it stays in sight until the laps
//        that take it in are over. Because of WT5, that ends half a minute after its last commit, its fold,
//        or the last step that was mostly of it.
//   WT9. Before anybody is made to pause, the build stops giving way for the CPU. Otherwise thirty reports
//        would leave it a thirtieth of a worker, and would also take all that the paused payments leave.
//  WT10. A lap may take many times as long as the bulk writers took to commit what it takes in. The next is
//        then long for them as many times sooner, or one second of theirs could be minutes of the build's.
#pragma once

#include <atomic>
#include <optional>

#include "base/latch.h"
#include "io/tasks/clock.h"
#include "spillway/online.h"

namespace spillway::sql {

class WriterThrottle {
 public:
  explicit WriterThrottle(ChangeFeed& feed) : feed_(feed) {}

  void begin_lap();
  void note_time_for_others(io::Duration time);  // WT6, WT7.
  void note_step(uint64_t bytes_behind);         // Once its log has been read.
  void note_step_of_bulk_work();                 // WT8. Once it has been taken in.
  void end_lap(io::Duration time);

  // WT9. Each task that has to keep up with the writers calls it before a piece of that work.
  void set_priority_of_this_task() const;

  // From here on only the writers stand between the build and its end.
  void begin_rounds();
  void note_round(io::Duration time, bool is_folding);
  void note_lock_request();
  // The last round took too long, and the table is let go.
  void note_failed_attempt();

 private:
  // A feed that lags reads each row as of a moment long past, and so gets slower the more it lags.
  static constexpr io::Duration longest_lap_beside_bulk_work = std::chrono::seconds(1);

  // Of the laps, of the stretches of long laps, or of the rounds.
  struct Trend {
    io::Duration previous{};
    io::Duration time_for_others{};  // Since it was last judged.
    uint64_t bulk_commits = 0;
    int since_bulk_work = 0;
    int setbacks = 0;  // In a row.
    int setbacks_without_bulk_work = 0;
  };

  // Of a lap.
  struct Stretch {
    io::Instant start;
    uint64_t bytes_behind;
  };

  // These need the latch.
  void hold_bulk_writers();
  void foresee_next_lap(io::Duration time, io::Duration own_time);
  void judge(Trend& trend, io::Duration time);
  void judge(Trend& trend, io::Duration time, bool is_setback);
  bool is_about_to_end() const { return io::now() < about_to_end_until_; }

  ChangeFeed& feed_;
  Latch latch_;
  Trend laps_;
  Trend stretches_;
  Trend rounds_;
  io::Instant lap_start_;
  io::Duration long_lap_ = longest_lap_beside_bulk_work;  // WT10.
  // How long the bulk writers had for what this lap takes in, and from when they have run for the next.
  io::Duration time_of_bulk_writers_{};
  io::Instant bulk_writers_start_ = io::now();
  std::optional<Stretch> stretch_;
  uint64_t steps_of_bulk_work_ = 0;
  bool lap_has_bulk_work_ = false;
  std::atomic<bool> has_priority_ = false;
  bool holds_bulk_writers_ = false;
  io::Duration pause_for_a_row_{};
  io::Deadline blames_bulk_work_until_ = io::Instant::min();
  io::Deadline about_to_end_until_ = io::Instant::min();
  io::Duration wait_for_lock_ = std::chrono::seconds(1);  // WT4.
  std::optional<io::Instant> folding_since_;
};

}  // namespace spillway::sql
