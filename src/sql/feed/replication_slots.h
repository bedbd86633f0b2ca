// ReplicationSlots knows how far each consumer of the change feed has come, and keeps the FeedLog for them.
// It stores both in the FeedRecord, by transactions of its own. Any task may call it.
//   RP1. Changes are stored whenever a slot exists that is not lost, also by a new primary from its first
//        commit on.
//   RP2. A segment is in the record before a change is in it, and leaves it before its tree is emptied.
//   RP3. A consumer is told only positions that no later primary gives out again: the end of a durable
//        transaction, or a recorded end.
//   RP4. The log has a limit. Beyond it the oldest changes go, and a slot that needed them is lost.
//   RP5. A slot that cannot give every change after its position is lost, and nothing undoes that.
//   RP6. A slot is made, lost or dropped in the record first, and only then in memory. So no failover takes
//        back what anybody has seen.
//   RP7. A new timeline may be that of an old copy, whose positions were given out for other commits. So
//        until a slot is streamed again, a consumer that has come beyond the timeline's start is refused.
//   RP8. Nothing is added to the feed before what open() has found is recorded. From a later end, the next
//        primary would not come to the same verdict.
//   RP9. A stream from a snapshot's position skips no commit that the snapshot lacks. Some commits store
//        nothing (FL6), so each new slot and each new publication begins beyond their positions. A consumer
//        that asks to start at one of those is refused.
//   RP10. Positions keep pace with the write-ahead log, since monitors and connectors expect any write to move them.
//         Each tidy() skips what the log has grown by more than the feed. Skipped bytes count towards no limit.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "io/tasks/sync.h"
#include "spillway/database.h"
#include "spillway/transaction.h"
#include "sql/catalog/publication.h"
#include "sql/feed/disk_room.h"
#include "sql/feed/feed_log.h"
#include "sql/feed/feed_record.h"

namespace spillway::sql {

// Its methods throw SqlError.
class ReplicationSlots {
 public:
  // Before any other call. It succeeds even if nothing can be written.
  void open(Database& database);
  FeedLog& log() { return log_; }
  FeedLog& log_for_commit() {
    if (has_unrecorded_verdict_) [[unlikely]]
      record_verdict();
    return log_;
  }
  DiskRoom& disk_room() { return disk_room_; }
  FeedPosition recorded_end() const { return recorded_end_; }
  bool has_record() const { return has_record_; }
  // Without what was skipped (RP10). Within one segment, that is known only for the whole.
  uint64_t stored_bytes_after(FeedPosition position) const;
  // So that a slot which is made before the next commit starts at the position that snapshots show.
  void prepare_start();

  // It fails at once in an outage, where waiting for a refusal would take seconds.
  void require_reachable_log() const;
  // `at_start` runs at the standstill where the slot begins (FeedLog::try_at_standstill()).
  FeedPosition create(ReplicationSlot slot, absl::FunctionRef<void()> at_start);
  // These fail with 42704 if there is none, and with 55006 if it has another claim.
  ReplicationSlot claim(std::string_view name, const ReplicationSlot::Claim& claim);
  void drop(std::string_view name, int32_t backend_id);
  // Fails with 55000 unless the slot has all that a consumer at this position has yet to confirm. A segment's
  // tree that was locked before the call still has its changes.
  void require_changes_after(std::string_view name, FeedPosition position) const;
  // The same before a stream begins there, and it applies RP7 and RP9.
  void admit_consumer(const ReplicationSlot& slot, FeedPosition position,
                      std::span<const Publication* const> publications);
  // It is recorded by the next tidy(). A lost slot stays where it is.
  void confirm(std::string_view name, FeedPosition position);
  // Nothing once the stream has ended.
  void show_stream(std::string_view name, const std::optional<StreamProgress>& progress);
  std::vector<ReplicationSlot> all() const;

  // RP9. The guard must last until the transaction that makes the publication has ended.
  void note_new(const Publication& publication, const FeedLog::StrictOmissions& guard);
  // Writers from before the drop of a publication may still be open, and a new slot has to wait for them.
  void note_dropped(const Publication& publication);
  // It has the tables of all those of the database.
  Publication dropped_publications(ObjectId database) const;

  // For a repair that changes published rows behind the feed's back. It loses the slots of the database and
  // calls `commit`, and no slot is made in between.
  void lose_by_repair(ObjectId database, absl::FunctionRef<void()> commit);
  // Empties a damaged tree, and loses the slots that need it. False if it is none of the feed's.
  bool give_up_tree(TreeId tree);

  // Every second or so. It records what has been confirmed, and drops the changes that nobody needs.
  void tidy(uint64_t limit_bytes, absl::FunctionRef<bool(ObjectId)> database_exists);
  // That of the last tidy(). Zero before the first.
  uint64_t limit_bytes() const { return limit_bytes_; }
  // How long the slot would last if its consumer confirmed nothing more, at the rate of the last minute or so.
  // Nothing if it is lost, or hardly anything is being stored.
  std::optional<uint64_t> seconds_left(const ReplicationSlot& slot) const;

 private:
  ReplicationSlot::Loss loss_since(const FeedRecord& record, const spillway::log::Lineage& lineage) const;
  std::unique_lock<io::Mutex> take_turn();
  // RP6. Memory follows the record once that is durable.
  void record(absl::FunctionRef<void(FeedRecord&)> change);
  // The same, but changes go on being stored even if no slot wants them.
  void write_record(absl::FunctionRef<void(FeedRecord&)> change);
  void record_verdict();
  void await_unstored_commits(const FeedLog::StrictOmissions& guard) const;
  void require_complete_from(FeedPosition position, const Publication& publication) const;
  // Whether a transaction that has only omissions ends there, as far as that is still known.
  bool may_follow_omissions(FeedPosition position) const;
  void adopt_slots(const std::vector<ReplicationSlot>& recorded);
  uint64_t end_of_write_ahead_log() const;
  void keep_pace();
  void measure_rate();
  void begin_segment_if_due();
  void begin_segment();
  void make_empty(TreeId tree);

  Database* database_ = nullptr;
  spillway::log::TimelineId history_{};
  spillway::log::TimelineId timeline_{};
  std::string unproven_release_;
  std::atomic<bool> has_unrecorded_verdict_ = false;  // RP8.
  FeedLog log_;
  DiskRoom disk_room_;
  std::atomic<bool> has_record_ = false;
  std::atomic<FeedPosition> recorded_end_{};
  std::atomic<uint64_t> limit_bytes_ = 0;
  std::atomic<double> stored_bytes_a_second_ = 0;

  // Held while the record is written, and for all that must be recorded. It guards the next five.
  io::Mutex changing_;
  std::string recorded_;
  struct {
    FeedPosition until = FeedPosition::endless;
    io::Instant at;
    double bytes = 0;  // Both sums fade.
    double seconds = 0;
  } measured_;
  // All that may hold a segment. They are made once and used in turn, since a transaction cannot write to a
  // tree that is newer than its snapshot.
  std::vector<TreeId> trees_;
  std::set<TreeId> empty_trees_;  // As far as that is known.
  uint64_t lead_bytes_ =
      0;  // RP10. The feed's end less the log's, when they were last level. It may wrap around.

  mutable std::mutex mutex_;
  std::map<std::string, ReplicationSlot, std::less<>> slots_;
  std::map<ObjectId, Publication> dropped_;
  std::map<ObjectId, FeedPosition> unstored_before_;  // As in the record. It changes only under both mutexes.
  std::map<TreeId, uint64_t> skipped_bytes_;          // Likewise, but the record may be behind.
};

}  // namespace spillway::sql
