// DeferredAnswers holds the replies to a connection's finished requests while they wait for the log, so that
// the connection can run on (N9, journal/no-wait-at-a-sync.md). Its own task and the AcknowledgementQueue use it.
//   DA1. Answers leave in their order, each once its session has confirmed it, and before any later reply.
//   DA2. If one is refused, so are all that are unanswered, since they have run on top of it. Each still gets
//        its ReadyForQuery. A transaction block among them is lost, not ended, or its remaining statements
//        would each commit alone.
//   DA3. What depends on nothing keeps its replies even then. Drivers take a BEGIN or a lone Sync for granted.
//        A block looks sound until one of its requests has had the error (TL1 in transaction_loss.h).
//   DA4. The connection stops to wait once they are many, large or old. That bounds its memory (M1), and how
//        many commits an outage leaves in doubt.
#pragma once

#include <absl/container/inlined_vector.h>

#include "pgwire/queries/acknowledgement_queue.h"
#include "pgwire/queries/prepared.h"
#include "pgwire/wire/transport.h"
#include "sql/session/session.h"

namespace spillway::pgwire {

class DeferredAnswers {
 public:
  // What a refusal has taken from the client.
  struct Losses {
    bool settings = false;  // A report of changed ones.
    bool block = false;     // An open one, in which it has seen no error.
  };

  DeferredAnswers(Transport& transport, AcknowledgementQueue& queue) : transport_(transport), queue_(queue) {}
  DeferredAnswers(const DeferredAnswers&) = delete;
  DeferredAnswers& operator=(const DeferredAnswers&) = delete;
  ~DeferredAnswers() { AcknowledgementQueue::remove(entry_); }
  void attach(sql::Session& session, Prepared& prepared) {
    session_ = &session;
    prepared_ = &prepared;
  }

  // Takes the transport's replies, which end with a ReadyForQuery.
  void add(sql::Dependency dependency, bool reports_settings);
  Bytes replies() const { return replies_.bytes(); }
  bool empty() const { return requests_.empty(); }
  bool has_backlog() const { return transport_.has_backlog(); }
  bool is_full() const;  // DA4.
  // Whether a refusal could take back a request that ran now, and leave the connection open.
  bool may_be_refused() const;
  // How far the log must be durable for all of them, and for the first.
  LogPosition awaited_position() const;
  LogPosition first_awaited_position() const;
  // Its connection has more requests to run (AQ4).
  bool expects_more() const { return !awaits_client_; }
  // It has none after all, or only the beginning of one.
  void release() {
    if (!empty()) queue_.add(entry_);
  }
  // While this is set, the session is shown as idle just before its last answer leaves (AC3).
  void set_awaits_client(bool awaits) { awaits_client_ = awaits; }

  // It never waits.
  void send_confirmed();
  // Waits for the log, but not for the client. After a failure, call one of the next two.
  [[nodiscard]] sql::Failure confirm_all();
  Losses refuse_all(const sql::SqlError& refusal, const sql::Encoding* encoding);
  void drop_all();

  void preload_for_sending() const;
  void release_buffers();

 private:
  struct Request {
    sql::DeferredAnswer answer;
    Prepared::Mark closings;
    uint32_t bytes;
    bool reports_settings;
  };

  void send_first(size_t count);

  AcknowledgementQueue::Entry entry_{*this};  // It is preloaded together with what follows it.
  Transport& transport_;
  AcknowledgementQueue& queue_;
  sql::Session* session_ = nullptr;
  Prepared* prepared_ = nullptr;
  Replies replies_;
  absl::InlinedVector<Request, 1> requests_;
  io::Instant last_progress_;
  bool awaits_client_ = false;
};

}  // namespace spillway::pgwire
