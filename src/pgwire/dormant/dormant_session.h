// DormantSession is all that the primary keeps of a gateway's client that is idle. It has no task, stack, buffer or
// executor (journal/dormant-sessions.md). It belongs to its stream's worker, but for the methods of DormantActivity.
//   DS1. No client can tell that its session was dormant. One that holds anything which this cannot, stays awake.
//   DS2. It is made while its Connection still lives, and lives until the next one does. Each passes on to the
//        other whether it was stopped meanwhile. So no list of sessions, signal or revocation misses it.
//   DS3. It keeps its place among the Sessions, and its trunk's successor waits for it (TR1).
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "pgwire/dormant/shared_state.h"
#include "pgwire/login/sessions.h"
#include "pgwire/trunk/recorder.h"
#include "sql/activity/dormant_activity.h"
#include "sql/catalog/revocations.h"

namespace spillway::pgwire {

class WakeQueue;
struct WakeLane;

class DormantSession final : public sql::DormantActivity, private trunk::Stream::Sleeper {
 public:
  // A list of one, which owns it.
  using Handle = std::list<DormantSession>;

  // Both the connection and the recorder are at rest. At `deadline` the session has been idle for too long.
  DormantSession(WakeQueue& queue, WakeLane& lane, Sessions& sessions, CancelKey key, Connection& connection,
                 trunk::Recorder& recorder, io::Deadline deadline);
  ~DormantSession();

  // Once the Connection has gone, and the queue has this.
  void take_stream(std::unique_ptr<io::Socket> socket);

  // These wake it, in this order. The first gives null if nobody is left to serve.
  std::unique_ptr<io::Socket> give_stream();
  const sql::Settings& settings() const { return settings_->settings; }
  CancelKey key() const { return key_; }
  std::unique_ptr<trunk::Recorder> wake(Link& link, Connection& connection);
  io::Duration idle_time() const { return io::now() - idle_since_; }

  int32_t backend_id() const override { return key_.backend_id; }
  const sql::User& user() const override { return settings().user(); }
  const std::string& database() const override { return settings().database(); }
  sql::ActivityReport report() const override;
  bool cancel() override;
  bool terminate_for_good() override;
  bool is_terminated() const override { return is_terminated_; }

 private:
  friend class WakeQueue;

  void on_arrival() override;
  void on_acknowledged() override { memento_.unheard.reset(); }
  void on_detached() override;
  void terminate();
  sql::Engine& engine() const;

  WakeQueue& queue_;
  WakeLane& lane_;
  Sessions* sessions_;  // Null once it has handed its place on.
  const CancelKey key_;
  trunk::Stream& stream_;
  std::unique_ptr<io::Socket> own_stream_;
  const std::shared_ptr<const SharedSettings> settings_;
  const std::shared_ptr<const SharedStatements> statements_;
  const sql::SequenceValues sequences_;
  trunk::Recorder::Memento memento_;
  MemoryReservation unseen_memory_;
  const io::Deadline deadline_;

  io::WallTime session_start_;
  std::optional<io::WallTime> statement_start_;
  io::WallTime state_change_;
  io::Instant idle_since_;
  sql::QueryId query_id_{};
  std::string query_;

  const bool has_reported_settings_;
  std::atomic<bool> has_request_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_terminated_ = false;

  // These are the queue's, under its latch.
  bool is_called_ = false;
  Handle* list_ = nullptr;
  Handle::iterator position_;

  std::optional<sql::Revocations::Watch> watch_;
};

}  // namespace spillway::pgwire
