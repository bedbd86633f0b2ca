// Reception takes a new socket through startup and login, and then serves it to the end. Any
// thread may call it.
//   RE1. Nothing that a session keeps is charged to the strangers. They would pay for it, and for the holes
//        around it, for as long as the session lasts.
//   RE2. A few strangers always have a place, however little memory is left.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/memory_account.h"
#include "base/metrics.h"
#include "io/lobby.h"
#include "io/log_throttle.h"
#include "pgwire/login/authenticator.h"
#include "pgwire/login/login_pacer.h"
#include "pgwire/login/startup.h"
#include "pgwire/login/user_memories.h"
#include "pgwire/queries/acknowledgement_queue.h"
#include "pgwire/queries/admission.h"
#include "pgwire/sessions.h"
#include "pgwire/trunk/continuation.h"
#include "pgwire/wire/link.h"
#include "txn/api/fetch_queue.h"

namespace spillway::pgwire {

class Reception {
 public:
  Reception(ServerOptions options, std::optional<io::TlsContext> tls, io::Environment& environment);

  // Call it before receive() is called for a socket. False if there is no room for that.
  bool wait_for_place(absl::FunctionRef<bool()> lacks_sockets);
  // Returns when the client is gone. With a null engine, as on a standby, it is turned away.
  // It calls `note_identified` once the client is known or refused.
  void receive(std::unique_ptr<io::Socket> socket, sql::Engine* engine,
               absl::FunctionRef<void()> note_identified);
  // The same for a client that a gateway has brought from another connection.
  void resume(std::unique_ptr<trunk::Stream> stream, trunk::ResumeRequest request, sql::Engine& engine);
  void cancel(CancelKey key) { sessions_.cancel(key); }
  // For a caller that has hung up before its login began.
  void see_off(io::Socket& socket);
  // A task of each worker runs each of these for as long as that engine has clients, and is cancelled with them.
  void acknowledge_commits(sql::Engine& engine);
  void fetch_pages(sql::Engine& engine);
  void give_back_spare_memory() { admissions_[io::worker_index()].give_back_spare_memory(); }

  // Whether transactions queue for the worker of the task that asks.
  bool is_worker_overloaded() const { return admissions_[io::worker_index()].turnstile().is_overloaded(); }
  uint64_t refused_transactions() const;
  uint64_t abandoned_transactions() const;
  void report(MetricsVisitor& visitor) const;

 private:
  struct Login;

  void make_room_among_strangers();
  // Leaves `login` empty if the client only wanted to cancel.
  sql::Failure identify(Link& link, sql::Engine* engine, std::optional<Login>& login);
  void let_in(Link& link, sql::Engine& engine, std::optional<Login>& login);
  sql::Failure admit(Link& link, sql::Engine& engine, const MemoryAccount& account,
                     std::optional<Login>& login);
  void turn_away(Link& link, sql::SqlError refusal, const std::string& user);
  sql::Failure serve(Link& link, sql::Engine& engine, sql::Settings settings,
                     std::unique_ptr<trunk::Continuation> continuation);
  std::optional<CancelKey> enter(const sql::User& user, sql::Engine& engine,
                                 const trunk::Continuation* continuation);
  void log_refusal(const sql::Peer& peer, const sql::SqlError& refusal, const std::string& user);
  const io::TlsContext* tls() const { return tls_ ? &*tls_ : nullptr; }

  io::WorkerSet& workers_;
  const ServerOptions options_;
  const std::optional<io::TlsContext> tls_;
  Authenticator authenticator_;
  MemoryBudget large_message_budget_;
  const std::shared_ptr<UserMemory> memory_of_strangers_ = std::make_shared<UserMemory>(MemoryRank::stranger);
  UserMemories memory_of_users_;
  io::Lobby lobby_;
  LoginPacer pacer_{lobby_};
  const MemoryAccount::Handle account_of_newcomer_ = MemoryAccount::open(memory_of_strangers_);
  Sessions sessions_;
  // Each worker has one of each.
  std::deque<Admission> admissions_;
  std::vector<AcknowledgementQueue> acknowledgements_;
  std::vector<txn::FetchQueue> fetches_;

  Counter authentications_;
  Counter logins_;
  Counter resumptions_;
  Counter failed_resumptions_;
  Counter wrong_passwords_;
  Counter other_refusals_;
  io::LogThrottle warnings_{std::chrono::seconds(1)};
};

}  // namespace spillway::pgwire
