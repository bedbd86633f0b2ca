// ReplicationSlots knows how far each consumer of the change feed has come, and keeps the FeedLog for them.
// It stores both in one record of the catalog's tree, by transactions of its own. Any task may call it.
//   RP1. Changes are stored whenever a slot exists, also by a new primary from its first commit on.
//   RP2. A segment is in the record before a change is in it.
//   RP3. A consumer is told only positions that no later primary gives out again: the end of a durable
//        transaction, or recorded_end().
//   RP4. The log has a limit. Beyond it the oldest changes go, and a slot that needed them is lost.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "io/tasks/sync.h"
#include "spillway/database.h"
#include "spillway/transaction.h"
#include "sql/feed/feed_log.h"

namespace spillway::sql {

struct ReplicationSlot {
  // The id of the session that uses the slot. Nobody else may, for as long as that keeps the pointer.
  using Claim = std::shared_ptr<const int32_t>;

  std::string name;
  ObjectId database{};
  bool is_temporary = false;  // It goes with its claim.
  FeedPosition confirmed{};
  Claim::weak_type claim = {};
};

// Its methods throw SqlError.
class ReplicationSlots {
 public:
  // Before any other call. It writes nothing.
  void open(Database& database);
  FeedLog& log() { return log_; }
  FeedPosition recorded_end() const { return recorded_end_; }

  // `at_start` runs at the standstill where the slot begins (FeedLog::try_at_standstill()).
  FeedPosition create(ReplicationSlot slot, absl::FunctionRef<void()> at_start);
  // These fail with 42704 if there is none, and with 55006 if it has another claim.
  ReplicationSlot claim(std::string_view name, const ReplicationSlot::Claim& claim);
  void drop(std::string_view name, int32_t backend_id);
  // It is recorded by the next tidy().
  void confirm(std::string_view name, FeedPosition position);
  std::vector<ReplicationSlot> all() const;

  // Every second or so. It records what has been confirmed, and drops the changes that nobody needs.
  void tidy(uint64_t limit_bytes, absl::FunctionRef<bool(ObjectId)> database_exists);
  // That of the last tidy(). Zero before the first.
  uint64_t limit_bytes() const { return limit_bytes_; }

 private:
  ReplicationSlot& find_unclaimed(std::string_view name, int32_t backend_id);
  void remove_if(absl::FunctionRef<bool(const ReplicationSlot&)> goes);
  std::string encode(TreeId next_segment, FeedPosition end) const;
  // `work` runs first, in the same transaction.
  void record(absl::FunctionRef<void(Transaction&)> work = [](Transaction&) {}, TreeId next_segment = {});
  void begin_segment();

  Database* database_ = nullptr;
  FeedLog log_;
  std::atomic<FeedPosition> recorded_end_{};
  std::atomic<uint64_t> limit_bytes_ = 0;

  io::Mutex
      changing_;  // Held while the record is written, and for all that must be recorded. It guards these two.
  std::string recorded_;
  // All that may hold a segment. They are made once and used in turn, since a transaction cannot write to a
  // tree that is newer than its snapshot.
  std::vector<TreeId> trees_;

  mutable std::mutex mutex_;
  std::map<std::string, ReplicationSlot, std::less<>> slots_;
};

}  // namespace spillway::sql
