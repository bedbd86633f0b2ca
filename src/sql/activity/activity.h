// Activity is what one session shows of itself to others, and their handle to stop it.
//   AC1. Publishing writes only to the session's own memory, so it costs the same however many sessions there
//        are.
//   AC2. Other threads reach it only through the ActivityRegistry, which it leaves before anything that it
//        refers to is destroyed.
//   AC3. A session is shown as idle before its client has the answer, so whoever has heard from it sees that.
//   AC4. The times that are shown come from the wall clock, since they must agree with now() in SQL. No
//        duration does, since that clock may be set.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/latch.h"
#include "base/page_reads.h"
#include "io/network.h"
#include "spillway/transaction.h"
#include "sql/activity/peer.h"
#include "sql/activity/statement_statistics.h"
#include "sql/parser/fingerprint.h"
#include "sql/settings/settings.h"
#include "sql/types/error.h"

namespace spillway::sql {

class ActivityRegistry;

enum class ActivityState : uint8_t { active, idle, idle_in_transaction, idle_in_failed_transaction };

// As pg_stat_activity spells it.
std::string_view name_of(ActivityState state);

// Waits for locks are in the LockReport.
enum class WaitEvent : uint8_t { none, client_read, client_write, log, sleep, gateway };

struct ActivityReport {
  int32_t backend_id = 0;
  User user;
  std::string database;
  std::string application_name;
  std::optional<io::Address> client;
  io::WallTime session_start;
  std::optional<int64_t> transaction_start;  // As a timestamptz.
  std::optional<io::WallTime> statement_start;
  io::WallTime state_change;
  io::Duration time_in_state{};
  ActivityState state = ActivityState::idle;
  WaitEvent wait = WaitEvent::none;
  std::string query;  // The running one, or else the last.
  QueryId query_id{};
  LockReport locks;
};

class Activity {
 public:
  static constexpr size_t max_query_bytes = 1023;
  // At its end. They need no preloading.
  static constexpr size_t seldom_used_bytes = 3 * sizeof(std::string) + sizeof(User);

  struct Work {
    io::Duration time{};
    PageReads reads;
  };

  // `peer` is null for a session without a client.
  Activity(ActivityRegistry& registry, int32_t backend_id, const Settings& settings, Transaction& transaction,
           Peer* peer);
  Activity(const Activity&) = delete;
  Activity& operator=(const Activity&) = delete;
  ~Activity();

  // ---- For the session's own task

  // A statement's only way to other sessions, so that it counts as a look at their transactions.
  ActivityRegistry& registry() const {
    transaction_.observe_others();
    return registry_;
  }
  const std::string& database() const { return database_; }
  DatabaseOid database_oid() const { return database_oid_; }
  void set_database_oid(DatabaseOid oid) { database_oid_ = oid; }  // By the session, as it logs in.
  void show_query(std::string_view text);
  // The same without reading the text, which for a prepared statement is seldom in the processor's cache.
  // Its owner must take it back before it goes.
  void lend_query(const std::string& text) { lent_query_.store(&text, std::memory_order_release); }
  void take_back_query(const std::string& text);
  // For the audit log, which needs more than is shown: the one statement of the query that is being planned
  // or run. The caller must set it to nothing before the text goes.
  void set_statement(std::string_view text) { statement_ = text; }
  // All of it the first time. A function may catch any number of refusals, and the later ones get only its
  // beginning.
  std::string_view statement_for_refusal(int64_t start);
  void show_settings();
  void show_query_id(QueryId id) { query_id_.store(id, std::memory_order_relaxed); }
  void show_wait(WaitEvent wait) { wait_.store(wait, std::memory_order_relaxed); }
  // With the statement that has just begun. `start` is the transaction's now(), which may be earlier.
  void begin_transaction(int64_t start);
  // Gives the time. Within a pipeline, a statement begins when the one before it ended, which halves the
  // readings of the clock. Whatever else may take time between two statements calls note_pause().
  io::WallTime begin_statement();
  // Before the first statement of a transaction, whose now() must not be earlier than any clock_timestamp().
  void note_new_transaction() {
    if (is_time_derived_) note_pause();
  }
  void note_pause() { pipeline_time_ = {}; }
  // Counts what was done for it beforehand toward the statement that has begun.
  void include(const Work& work) {
    state_began_.store(state_began_.load(std::memory_order_relaxed) - work.time, std::memory_order_relaxed);
    reads_before_statement_ = reads_before_statement_.since(work.reads);
  }
  // Both log the statement if it was slow. One that is fetched in parts ends once for each.
  void end_statement(const Fingerprint& fingerprint, uint64_t rows, bool is_first_part = true);
  void fail_statement(SqlState state);
  void count_record(bool begins_batch);
  void become_idle(ActivityState state);

  // ---- For any thread

  int32_t backend_id() const { return backend_id_; }
  std::optional<io::Address> client() const;
  const User& user() const { return user_; }
  ActivityReport report() const;
  // Zero unless a statement is running.
  io::Duration active_for(io::Instant now) const;
  std::optional<io::Instant> transaction_began() const;
  // When it last began or ended a statement, or `now` while one runs. A stream of changes is no such work.
  io::Instant last_work(io::Instant now) const;
  LockReport locks() const;
  // Their backend ids. Zero stands for work of the database's own.
  std::vector<int32_t> blockers() const;

  // False if a gateway could have the request run again, since there is no room among the Stops.
  bool cancel();
  // The engine forgets a cancel request at each step of a statement. This lasts for the client's whole
  // request.
  bool has_cancel_request() const { return has_cancel_request_; }
  void forget_cancel_request() { has_cancel_request_.store(false, std::memory_order_relaxed); }
  // Fails the running statement and every later one, and wakes the session if it waits for its client.
  // A gateway that has not heard of this may resume the session.
  void terminate();
  // The same, but it is noted among the Stops. False as for cancel().
  bool terminate_for_good();
  bool is_terminated() const { return is_terminated_.load(); }
  // Terminates a session whose client has gone, and cuts off one that was terminated a while ago.
  void end_if_abandoned();
  // For one task, which calls it now and then. It terminates a session whose client had gone at the last call
  // already, in the same transaction. So what a client has sent before it left has a moment to commit.
  void end_if_transaction_is_abandoned();
  // Terminates a session that blocks others, if it has been idle in its transaction for its
  // idle_blocker_timeout, and since before `blocked_after`. True if this call has done so.
  bool end_if_idle_blocker(io::Instant blocked_after);
  // What a session that was terminated tells its client.
  SqlError termination_error() const;
  Peer* peer() const { return peer_; }

 private:
  void interrupt();
  void read_clocks();
  void advance_clocks();
  void log_as_slow(io::Duration time, std::string_view outcome, std::string_view text);

  // What a payment touches comes first, and is kept close together.
  alignas(cache_line_bytes) std::atomic<ActivityState> state_ = ActivityState::idle;
  std::atomic<WaitEvent> wait_ = WaitEvent::client_read;
  std::atomic<bool> is_terminated_ = false;
  std::atomic<bool> has_cancel_request_ = false;
  bool is_in_statement_ = false;
  bool is_time_derived_ = false;  // pipeline_time_ was not read from the wall clock.
  mutable Latch latch_;  // Guards query_, application_name_, and the life of what lent_query_ points to.
  std::atomic<QueryId> query_id_{};
  std::atomic<int64_t> transaction_start_ = 0;  // Zero outside of one.
  std::atomic<io::WallTime> statement_start_{};
  std::atomic<io::WallTime> state_change_;
  io::WallTime pipeline_time_;  // Zero if the clock must be read.
  io::Instant pipeline_instant_;
  std::atomic<io::Instant> transaction_began_ = io::Instant::max();  // That, outside of one.
  std::atomic<io::Instant> state_began_ = io::now();  // While it is active, that is the statement's start.
  ActivityRegistry& registry_;
  const Settings& settings_;

  PageReads reads_before_statement_;
  std::atomic<const std::string*> lent_query_ = nullptr;  // If it is there, it counts instead of query_.
  uint64_t shown_settings_version_ = 0;
  io::Duration slow_statement_time_{};
  const UserId user_id_;
  const int32_t backend_id_;

  Transaction& transaction_;
  Peer* const peer_;
  std::atomic<io::Instant> terminated_at_ = io::no_deadline;
  std::atomic<std::chrono::milliseconds> idle_blocker_timeout_{};
  std::atomic<bool> was_idle_blocker_ = false;
  std::optional<io::Instant> abandoned_transaction_;  // When that began.
  std::string query_;
  std::string_view statement_;
  std::pair<const char*, int64_t> last_refused_;  // That statement's text, and its start.
  std::string application_name_;
  const User user_;
  const std::string database_;
  DatabaseOid database_oid_{};
  const io::WallTime session_start_;
};

// As a value of type timestamptz.
int64_t timestamp_of(io::WallTime time);
// For the log: `session 7 (user "ledger", application "psql")`.
std::string describe_session(const ActivityReport& session);

}  // namespace spillway::sql
