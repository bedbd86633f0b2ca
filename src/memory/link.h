// Link is the primary's connection to one memory node, made again whenever it breaks. Any thread
// may call it; its own tasks share one worker.
//   K1. Operations reach the node in the order in which they were submitted, unless they are deferred.
//   K2. Of every operation that it accepts, the listener hears either an answer or that none will
//       come. When the node turns late, it hears of every fetch that is still open (R4).
//   K3. Its tasks go before the clients of their worker. All other workers wait for it, and a fetch would
//       otherwise pass through that one worker's queue three times (journal/links-go-first.md).
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "base/metrics.h"
#include "io/channel/channel.h"
#include "io/tasks/sync.h"
#include "log/protocol/lineage.h"
#include "memory/health_monitor.h"
#include "memory/listener.h"
#include "memory/member.h"
#include "memory/outbox.h"

namespace spillway::memory {

// A guest reads the copies that the owner of the nodes keeps there (S7 in service.h).
enum class Tenure : uint8_t { owner, guest };

// What all the links of one primary have in common.
struct LinkContext {
  io::Environment& environment;
  Listener& listener;
  const ClusterId cluster;
  const Epoch epoch;
  const log::Lineage lineage;
  const Tenure tenure;

  std::atomic<io::Duration> typical_round_trip{};
  std::atomic<double> typical_stalled_share = 0;
  // A link sends at most once in this time, because a message costs far more than its bytes.
  std::atomic<io::Duration> send_interval{};
  // These two are for a guest (guest_throttle.h).
  std::atomic<bool> has_scanned = false;
  std::atomic<bool> holds_scans_back = true;

  Counter health_changes;
  std::atomic<uint64_t> layout_changes = 0;
  Counter requests;

  Counter sent_bytes;
  Counter received_bytes;
  Histogram round_trips;
};

class Link {
 public:
  // `holder` names the node for as long as it has the pages of that incarnation.
  Link(LinkContext& context, Holder holder, std::optional<Incarnation> incarnation, size_t worker);

  void stop() { tasks_.cancel_and_join(); }

  // Nothing makes it hang up and idle.
  void set_address(const std::optional<io::Address>& address);
  Status wait_for_first_attempt(io::Deadline deadline) { return attempted_.wait(deadline); }
  void set_limits(const Outbox::Limits& limits) { outbox_.set_limits(limits); }

  // Never waits. False if the node is down or too far behind.
  bool submit(const Operation& operation);
  bool defer(const Operation& fetch) { return outbox_.defer(fetch); }
  const Outbox& outbox() const { return outbox_; }
  Status flush(io::Deadline deadline) { return outbox_.flush(deadline); }

  Health health() const { return health_; }
  Holder holder() const { return holder_; }
  // Whether it is connected, and has not been silent, or far slower than the others, for seconds on end. One
  // that keeps its pages may also be disconnected for that long.
  bool is_steady() const { return is_steady_; }
  bool is_silent() const { return is_silent_; }                            // See MemberStatus.
  std::optional<Incarnation> incarnation() const { return incarnation_; }  // Only after stop().
  // The sum of its penalties for outages (memory/flap_damper.h).
  double penalties() const { return penalties_; }
  // A flapping node counts as late and unsteady, however it answers.
  void set_flapping(bool is_flapping);
  // How many times it has been connected.
  uint64_t connections() const { return connections_; }
  std::optional<io::Address> address() const;
  Occupancy occupancy() const { return {held_pages_, capacity_pages_, touched_slots_, is_leaving_}; }
  io::Duration round_trip() const { return round_trip_; }
  double stalled_share() const { return stalled_share_; }
  size_t backlog_bytes() const { return outbox_.backlog_bytes(); }

 private:
  void keep_connected();
  Status connect_and_serve(const io::Address& address);
  Status greet(io::Channel& channel, io::Deadline deadline);
  void abandon_requests();
  void abandon_deferred_fetches();

  Status send_requests(io::Channel& channel);
  io::Deadline next_send_time() const;
  io::Deadline next_beat() const;
  void take_requests(io::Instant now);
  void write_requests(io::Channel& channel);
  void judge_health(io::Instant now);

  Status receive_replies(io::Channel& channel);
  Status deliver(const io::Message& reply, const Request& request);
  void note_occupancy(const Occupancy& occupancy);
  void set_health(Health health);
  void set_steady(bool is_steady);

  LinkContext& context_;

  // Read for every miss, and seldom written.
  std::atomic<Health> health_ = Health::down;
  std::atomic<Holder> holder_;
  std::atomic<bool> is_steady_ = false;

  alignas(cache_line_bytes) io::Wakeup has_work_;
  Outbox outbox_{has_work_};

  mutable Latch address_latch_;
  std::optional<io::Address> address_;
  std::atomic<bool> address_changed_ = false;
  io::Event attempted_;
  std::atomic<uint64_t> connections_ = 0;
  std::atomic<double> penalties_ = 0;
  std::atomic<bool> is_flapping_ = false;
  std::atomic<bool> is_silent_ = true;
  std::atomic<uint64_t> held_pages_ = 0;
  std::atomic<uint64_t> capacity_pages_ = 0;
  std::atomic<uint64_t> touched_slots_ = 0;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<io::Duration> round_trip_{};
  std::atomic<double> stalled_share_ = 0;

  // Only for the link's own tasks.
  std::optional<Incarnation> incarnation_;
  bool keeps_pages_ = false;
  HealthMonitor monitor_;
  std::deque<Request> unanswered_;
  size_t unwritten_ = 0;  // How many at the back of unanswered_ the channel had no room for.
  std::vector<Request> taken_;
  std::vector<Request> spent_;
  io::Instant last_sent_;
  io::Instant last_heard_;
  io::Instant last_in_time_;
  std::optional<io::Instant> late_since_;
  io::Instant watched_until_;

  io::TaskGroup tasks_;
};

}  // namespace spillway::memory
