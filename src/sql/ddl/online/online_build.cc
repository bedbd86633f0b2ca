#include "sql/ddl/online/online_build.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "io/tasks/priority.h"
#include "io/tasks/sync.h"
#include "sql/catalog/engine_errors.h"
#include "sql/ddl/online/change_recorder.h"
#include "sql/ddl/online/patience.h"
#include "sql/ddl/online/writer_throttle.h"
#include "sql/executor/helper_tasks.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr size_t wanted_ranges = 256;
constexpr size_t ranges_for_a_helper = 4;
constexpr size_t most_helpers = 4;
// Each has only so many fetches under way. Together they need more than the clients whose updates they
// follow.
constexpr size_t parts_of_a_step = 16;
constexpr size_t most_writers_of_a_round = 16;
constexpr size_t samples_of_a_range = 8;
constexpr uint64_t entries_worth_helpers = 256;
constexpr io::Duration pause_between_steps = 5ms;
constexpr io::Duration unnoticed_round = 3ms;

class OnlineBuild {
 public:
  OnlineBuild(Execution& execution, TreeId table, ChangeFeed feed, Derivation& derivation,
              BuildRegistry::Progress& progress)
      : execution_(execution),
        transaction_(execution.transaction()),
        table_(table),
        derivation_(derivation),
        progress_(progress),
        feed_(std::move(feed)),
        throttle_(feed_),
        helpers_(execution) {}

  std::vector<TreeId> run(LockMode final_mode, std::span<const TreeId> replaced,
                          std::span<const ExternalLock> with) {
    while (trees_.size() < derivation_.targets().size()) trees_.push_back(or_fail(transaction_.load_tree()));
    plan_work();
    const Savepoint unlocked = or_fail(transaction_.savepoint());
    const auto wake_session = [this] {
      is_ready_.set();
      is_over_.set();
    };
    helpers_.start([this] { follow(); }, wake_session);
    helpers_.start([this] { build(); }, wake_session);
    while (!try_to_finish(final_mode, replaced, with)) or_fail(transaction_.rollback_to(unlocked));
    helpers_.join();
    helpers_.rethrow_failure();
    or_fail(transaction_.release(unlocked));

    std::vector<TreeId> adopted;
    adopted.reserve(trees_.size());
    for (TreeLoader& tree : trees_) adopted.push_back(or_fail(transaction_.adopt_tree(std::move(tree))));
    return adopted;
  }

 private:
  using Entries = std::vector<Derivation::Entry>;

  // The session's task numbers the times that it holds the table.
  static constexpr uint64_t not_held = 0;
  static constexpr uint64_t finished = UINT64_MAX;

  // ---- The session's task

  void plan_work() {
    feed_.ignore_changes_within(derivation_.unused_bytes());
    split_keys_ = or_fail(feed_.split_keys(wanted_ranges));
    progress_.ranges_total = range_count();
    helper_count_ = std::clamp<size_t>(helpers_.worker_count() / 2, 2, most_helpers);
    if (!derivation_.wants_key_order()) choose_boundaries();
    batch_ = new_batch();
  }

  // A small table is not worth sharing.
  size_t share_count() const {
    return std::clamp<size_t>(range_count() / ranges_for_a_helper, 1, helper_count_);
  }

  void choose_boundaries() {
    if (share_count() == 1 || trees_.empty()) return;
    const std::unique_ptr<Derivation::Mapper> mapper = derivation_.new_mapper();
    Entries entries(trees_.size());
    // Of each target as many, with the first bytes of their keys. That is enough to order most of them.
    constexpr size_t kept_bytes = 64;
    std::vector<std::string> places;
    const size_t stride = 1 + trees_.size() / samples_of_a_range;
    for (size_t index = 0; index < range_count(); index += stride) {
      ChangeFeed::Scan scan = feed_.scan(range(index));
      const std::span<const Cursor::Row> rows = or_fail(scan.next_batch());
      for (const Cursor::Row& row : rows.first(std::min(rows.size(), samples_of_a_range))) {
        mapper->map(row.key, row.value, entries);
        for (size_t target = 0; target < entries.size(); ++target) {
          if (!entries[target].exists) continue;
          const std::vector<std::string>& more = entries[target].more_keys;
          const Bytes key = more.empty() ? entries[target].key : more[places.size() % more.size()];
          places.push_back(EntryBatch::place_of(target, key.substr(0, kept_bytes)));
        }
      }
    }
    std::ranges::sort(places);
    for (size_t part = 1; part < share_count() && !places.empty(); ++part) {
      boundaries_.push_back(places[places.size() * part / share_count()]);
    }
  }

  // On failure the table may be locked, and must be let go.
  bool try_to_finish(LockMode mode, std::span<const TreeId> replaced, std::span<const ExternalLock> with) {
    CHECK(mode >= LockMode::sole_writer);  // OB2.
    // Unbounded: the throttle sees to it that the build catches up. An interrupt fails a helper, which sets
    // this.
    require(is_ready_.wait(io::no_deadline));
    progress_.phase = BuildPhase::waiting_for_lock;
    throttle_.note_lock_request();
    require(transaction_.lock_tree_before_dropping(table_, mode, replaced, with));

    uint64_t hold = ++holds_;
    hold_ = hold;
    next_round_.wake();
    const io::Duration limit = std::max(next_hold_limit_, 2 * patience_.for_a_round());
    const Status waited = is_over_.wait(io::after(limit));
    require(waited.is(Code::timed_out) ? Status() : waited);
    is_ready_.reset();
    if (!hold_.compare_exchange_strong(hold, not_held)) return true;
    helpers_.rethrow_failure();  // It may have set the event that has just been reset.
    // The last round always has the commits of those for whom the lock waited. If the log is slow, then it is
    // too long every time, and each attempt holds the writers up in vain (OB1). A large commit is another
    // matter: a few of them in a row must not make payments wait for the whole of a fold.
    if (or_fail(feed_.is_busy())) {
      patience_.note_setback();
    } else {
      next_hold_limit_ = 2 * limit;
    }
    throttle_.note_failed_attempt();
    progress_.phase = BuildPhase::catching_up;
    return false;
  }

  // A helper's failure shows here as a cancellation (HT1).
  void require(const Status& status) {
    helpers_.rethrow_failure();
    or_fail(status);
  }

  // ---- The task that follows the log

  void follow() {
    while (is_over_.wait(io::after(pause_between_steps)).is(Code::timed_out)) {
      // Otherwise a round is taking a lap. Another right after it would only keep the next round waiting.
      if (const std::unique_lock held(feed_mutex_, std::try_to_lock); held) take_in_changes();
    }
  }

  // One lap: up to the moment of the call. The caller holds the mutex.
  void take_in_changes() {
    throttle_.begin_lap();
    const io::Instant start = io::now();
    for (ChangeFeed::Step step{}; !step.reaches_present; feed_.end_step()) {
      throttle_.set_priority_of_this_task();
      const io::Instant step_start = io::now();
      step = or_fail(feed_.begin_step(parts_of_a_step));
      throttle_.note_time_for_others(
          std::chrono::duration_cast<io::Duration>((io::now() - step_start) * step.share_of_others));
      throttle_.note_step(step.bytes_behind);
      ++step_;
      while (recorders_.size() < step.parts) recorders_.emplace_back(derivation_);
      const auto record = [this](size_t part) {
        throttle_.set_priority_of_this_task();
        recorders_[part].record(feed_.changes(part), step_, *batch_);
      };
      step.parts == 1 ? record(0) : helpers_.run_all(step.parts, record);
      if (step.is_bulk_work) throttle_.note_step_of_bulk_work();
    }
    throttle_.end_lap(io::now() - start);
  }

  // ---- The task that builds, and its helpers

  void build() {
    progress_.phase = BuildPhase::scanning;
    const bool is_ordered = derivation_.wants_key_order();
    helpers_.run_all(is_ordered ? 1 : share_count(), [this](size_t /*scanner*/) { scan(); });
    if (is_ordered) choose_boundaries();  // Samples would have come out of order.
    progress_.phase = BuildPhase::loading;
    io::Duration previous = run_round(EntryBatch::Trees::empty);
    throttle_.begin_rounds();
    progress_.phase = BuildPhase::catching_up;
    while (true) {
      next_round_.reset();
      uint64_t hold = hold_;
      const io::Duration time = run_round(EntryBatch::Trees::filled);
      // The end of a fold would be waited for with the table locked, if the table is then dropped.
      const bool is_busy = or_fail(feed_.is_busy());
      if (hold != not_held && !is_busy && hold_.compare_exchange_strong(hold, finished))
        return is_over_.set();

      throttle_.note_round(time, is_busy);
      const bool is_short = time <= patience_.for_a_round();
      lacks_writers_ |= !is_short && time > previous / 3;
      // Payments wait for the last round, so it is put off for as long as each is far shorter than the one
      // before.
      const bool is_shrinking = time > unnoticed_round && time < previous / 2;
      if (is_short && !is_busy && !is_shrinking) is_ready_.set();
      if (!is_short && !is_busy && time >= previous) patience_.note_setback();
      patience_.note_round(time, is_busy);
      previous = time;
      if (is_short && !is_shrinking) next_round_.wait(io::after(pause_between_steps)).ignore();
    }
  }

  void scan() {
    const io::UnitOfWork gives_way;
    const std::unique_ptr<Derivation::Mapper> mapper = derivation_.new_mapper();
    Entries entries(trees_.size());
    EntryBatch::Inlet inlet(*batch_);
    for (size_t index = next_range_++; index < range_count(); index = next_range_++) {
      ChangeFeed::Scan scan = feed_.scan(range(index));
      for (auto rows = or_fail(scan.next_batch()); !rows.empty(); rows = or_fail(scan.next_batch())) {
        for (const Cursor::Row& row : rows) {
          mapper->map(row.key, row.value, entries);
          for (size_t target = 0; target < entries.size(); ++target) {
            if (entries[target].exists) inlet.add(EntryBatch::scanned, target, row.key, entries[target]);
          }
        }
      }
      ++progress_.ranges_done;
    }
    inlet.flush();
  }

  // Brings the trees up to the moment of the call. Returns how long that took.
  io::Duration run_round(EntryBatch::Trees state) {
    const io::Instant start = io::now();
    std::unique_lock held(feed_mutex_);
    take_in_changes();
    const std::unique_ptr<EntryBatch> batch = std::exchange(batch_, new_batch());
    held.unlock();

    progress_.entries_total += batch->size();
    const auto write = [&](size_t writer) {
      // The later rounds grow with the payments, and would never end if they gave way to those.
      std::optional<io::UnitOfWork> gives_way;
      if (state == EntryBatch::Trees::empty) {
        gives_way.emplace();
      } else {
        throttle_.set_priority_of_this_task();
      }

      batch->write(writer % batch->partition_count(), trees_, state, progress_.entries_done);
    };
    if (batch->size() >= entries_worth_helpers) {
      helpers_.run_all(writer_count(*batch), write);
    } else {
      for (size_t partition = 0; partition < batch->partition_count(); ++partition) write(partition);
    }
    return io::now() - start;
  }

  // A round with fewer entries than the trees have leaves misses on nearly each of them. A writer then mostly
  // waits, and a few could not keep up with the thousands of clients whose rows they follow. While the rounds
  // shrink quickly one for each partition will do, and fills the leaves better.
  size_t writer_count(const EntryBatch& batch) const {
    const size_t wanted = lacks_writers_ ? batch.size() / EntryBatch::keys_in_a_turn : 0;
    return std::max(std::min(wanted, most_writers_of_a_round), batch.partition_count());
  }

  size_t range_count() const { return split_keys_.size() + 1; }
  KeyRange range(size_t index) const {
    return {index == 0 ? Bytes() : split_keys_[index - 1],
            index == split_keys_.size() ? std::nullopt : std::optional<Bytes>(split_keys_[index])};
  }
  std::unique_ptr<EntryBatch> new_batch() const {
    return std::make_unique<EntryBatch>(execution_, derivation_, boundaries_);
  }

  Execution& execution_;
  Transaction& transaction_;
  const TreeId table_;
  Derivation& derivation_;
  BuildRegistry::Progress& progress_;

  ChangeFeed feed_;
  WriterThrottle throttle_;
  std::vector<TreeLoader> trees_;
  std::vector<std::string> split_keys_;
  std::atomic<size_t> next_range_ = 0;
  size_t helper_count_ = 1;
  EntryBatch::Boundaries boundaries_;

  io::Mutex feed_mutex_;               // Guards the steps of the feed, and the next three.
  std::unique_ptr<EntryBatch> batch_;  // It is not replaced before the scan has ended.
  EntryBatch::Step step_ = EntryBatch::scanned;
  std::vector<ChangeRecorder> recorders_;

  bool lacks_writers_ = false;
  Patience patience_;
  io::Duration next_hold_limit_{};
  uint64_t holds_ = 0;
  // A round is the last if this had the same number before it and after it (OB2).
  std::atomic<uint64_t> hold_ = not_held;
  io::Event is_ready_;  // The rounds have become short.
  io::Event is_over_;
  io::Wakeup next_round_;

  HelperTasks helpers_;
};

}  // namespace

std::vector<TreeId> build_online(Execution& execution, TreeId table, ChangeFeed feed, Derivation& derivation,
                                 LockMode final_mode, std::span<const TreeId> replaced,
                                 std::span<const ExternalLock> with, BuildRegistry::Progress& progress) {
  return OnlineBuild(execution, table, std::move(feed), derivation, progress).run(final_mode, replaced, with);
}

}  // namespace spillway::sql
