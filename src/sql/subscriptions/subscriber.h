// Subscriber serves one revision of one subscription: it copies the tables, follows the stream, and starts again
// after any failure. One task uses it.
//   SU1. The publisher is told only of a position that is stored and durable here. So its slot is never ahead of us,
//        and one that is has given changes to somebody else.
//   SU2. A transaction that cannot be applied is tried again and again. All before it are applied, and none after it.
#pragma once

#include "sql/subscriptions/applier.h"
#include "sql/subscriptions/receiver.h"

namespace spillway::sql {

class Subscriber {
 public:
  Subscriber(Engine& engine, ObjectId id, uint64_t revision)
      : engine_(engine), id_(id), revision_(revision) {}

  // Returns when the task is cancelled, or the subscription has been changed.
  void run();

 private:
  std::shared_ptr<const Subscription> present_definition() const;
  void attempt(const Subscription& subscription);
  SourcePosition find_start(const Subscription& subscription, ReplicaSession& session, Publisher& publisher);
  void follow(const Subscription& subscription, ReplicaSession& session);
  void apply(Bytes messages, Applier& applier, ReplicaSession& session, StreamReceiver& receiver);
  void confirm(const Applier& applier, ReplicaSession& session, StreamReceiver& receiver);
  // True if it should try again at once.
  bool note_failure(const Subscription& subscription, const SqlError& error);
  void disable(const Subscription& subscription);
  void show(absl::FunctionRef<void(SubscriptionProgress&)> change) const;

  Engine& engine_;
  const ObjectId id_;
  const uint64_t revision_;
  SourcePosition confirmed_{};
  io::Instant confirmed_at_;
  // Up to this commit, which has failed, each transaction is committed by itself (SU2).
  SourcePosition culprit_{};
  bool has_new_culprit_ = false;  // Then the last attempt may have rolled back transactions before it.
  std::string last_error_;
};

}  // namespace spillway::sql
