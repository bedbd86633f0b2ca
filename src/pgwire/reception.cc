#include "pgwire/reception.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "io/tasks/priority.h"
#include "io/tasks/task.h"
#include "pgwire/queries/connection_loop.h"
#include "pgwire/trunk/farewell.h"
#include "pgwire/trunk/recorder.h"
#include "pgwire/trunk/trunk.h"
#include "pgwire/wire/failures.h"
#include "spillway/database.h"
#include "sql/activity/audit_log.h"
#include "sql/catalog/revocations.h"
#include "sql/catalog/setting_defaults.h"
#include "sql/parser/identifiers.h"
#include "sql/types/name.h"
#include "sql/types/utf8.h"

namespace spillway::pgwire {
namespace {

namespace sqlstate = sql::sqlstate;

// What the heap does not see of a login: the usual part of its stack.
constexpr size_t stack_bytes = 16 * KiB;

constexpr size_t fewest_places_for_strangers = 32;

MemoryRank rank_of(sql::Access access) {
  switch (access) {
    case sql::Access::read_only:
      return MemoryRank::reader;
    case sql::Access::read_write:
      return MemoryRank::writer;
    case sql::Access::administrator:
      return MemoryRank::administrator;
  }
  UNREACHABLE();
}

bool is_unusually_large(const Startup& startup) {
  size_t bytes = startup.user.size() + startup.database.size();
  for (const auto& setting : startup.settings)
    bytes += sizeof setting + setting.first.size() + setting.second.size();
  return bytes > 2 * KiB;
}

sql::Revocations::Watch hang_up_if_revoked(Link& link, sql::Engine& engine, const std::string& user) {
  return {engine.revocations(), user, [&link] { link.socket().shutdown(); }};
}

// Null for a client that has come directly.
trunk::Stream* stream_of(Link& link) {
  return link.gateway_leg() == nullptr ? nullptr : static_cast<trunk::Stream*>(&link.socket());
}

sql::Failure unavailable(const Status& reason) {
  return failure(sqlstate::cannot_connect_now, "the database is unavailable: {}", reason.message());
}

sql::Failure unknown_database(std::string_view name) {
  sql::Failure refusal = failure(sqlstate::invalid_catalog_name, R"(database "{}" does not exist)", name);
  refusal->hint = fmt::format(
      R"(Connect to the database "spillway". There the administrator can run CREATE DATABASE {0} for an empty database, )"
      "or CREATE DATABASE {0} ALIAS_OF spillway to reach the tables of that one by this name.",
      sql::quote_identifier(name));
  return refusal;
}

sql::Failure apply(const Startup& startup, sql::Settings& settings) {
  try {
    sql::check_utf8(startup.user);
    sql::check_utf8(startup.database);
    if (startup.is_for_replication) settings.allow_replication_commands();
    for (const auto& [name, value] : startup.settings) {
      sql::check_utf8(value);
      settings.set_initial(name, value);
    }
  } catch (const sql::SqlError& error) {
    return std::make_unique<sql::SqlError>(error);
  }
  return nullptr;
}

}  // namespace

Reception::Reception(ServerOptions options, std::optional<io::TlsContext> tls_acceptor,
                     io::Environment& environment)
    : workers_(environment),
      options_(std::move(options)),
      tls_(std::move(tls_acceptor)),
      authenticator_(options_),
      large_message_budget_(options_.large_message_budget_bytes),
      sessions_(environment, options_.max_connections),
      acknowledgements_(environment.worker_count()),
      fetches_(environment.worker_count()) {
  while (admissions_.size() < environment.worker_count())
    admissions_.emplace_back(environment.worker_count());
}

bool Reception::wait_for_place(absl::FunctionRef<bool()> lacks_sockets) {
  pacer_.wait_for_place([&] {
    const size_t under_way = pacer_.under_way();
    // Those whose tasks have yet to start are charged nothing so far.
    const size_t newcomers = 1 + under_way - std::min(under_way, lobby_.size());
    return lacks_sockets() || (under_way >= fewest_places_for_strangers &&
                               !account_of_newcomer_->has_small_room(newcomers * 2 * stack_bytes));
  });
  if (!lacks_sockets() || lobby_.evict_oldest()) return true;
  pacer_.note_end(false);
  return false;
}

// What a client has said and proved as a stranger.
struct Reception::Login {
  // Before the account is read (U1).
  Login(Startup said, Link& link, sql::Engine& engine)
      : startup(std::move(said)), hang_up(hang_up_if_revoked(link, engine, startup.user)) {}

  const Startup startup;
  const sql::Revocations::Watch hang_up;
  sql::User user;
  std::unique_ptr<trunk::Continuation> continuation;  // Of a session that is resumed.
};

void Reception::receive(std::unique_ptr<io::Socket> socket, sql::Engine* engine,
                        absl::FunctionRef<void()> note_identified) {
  std::optional<Link> link;
  std::optional<Login> login;
  {
    const MemoryAccount::Handle account = MemoryAccount::open(memory_of_strangers_);
    const ChargedTo stranger(account.get());
    MemoryReservation unseen_memory;
    unseen_memory.resize(stack_bytes + (tls_ ? io::openssl_session_bytes : 0));
    make_room_among_strangers();
    link.emplace(workers_, std::move(socket), large_message_budget_, options_);
    if (const auto* stream = dynamic_cast<trunk::Stream*>(&link->socket()))
      link->set_gateway_leg(stream->origin.leg);
    const sql::Failure refusal = identify(*link, engine, login);
    pacer_.note_end(login && !refusal);
    note_identified();
    if (refusal) return turn_away(*link, *refusal, login ? login->user.name : "");
  }
  if (login) let_in(*link, *engine, login);
}

void Reception::resume(std::unique_ptr<trunk::Stream> socket, trunk::ResumeRequest request,
                       sql::Engine& engine) {
  trunk::Stream& stream = *socket;
  Link link(workers_, std::move(socket), large_message_budget_, options_);
  link.set_gateway_leg(stream.origin.leg);
  auto continuation = std::make_unique<trunk::Continuation>();
  const sql::Failure farewell = trunk::catch_up(stream, std::exchange(request, {}), *continuation);
  const absl::Cleanup forget_absence = [&, id = continuation->ticket.key.backend_id] {
    if (!stream.may_resume()) engine.sessions().absent().remove(id);
  };
  trunk::write_owed_replies(continuation->standing, link.replies());
  if (farewell) return turn_away(link, *farewell, "");

  const trunk::Ticket& ticket = continuation->ticket;
  Startup startup{.user = ticket.user.name, .database = ticket.database};
  for (const auto& [name, value] : ticket.startup_settings) startup.settings.emplace_back(name, value);
  std::optional<Login> login(std::in_place, std::move(startup), link, engine);
  if (const sql::Failure refusal = trunk::check_user(ticket, stream.trunk().term()))
    return turn_away(link, *refusal, ticket.user.name);
  login->user = ticket.user;
  login->continuation = std::move(continuation);
  let_in(link, engine, login);
}

void Reception::let_in(Link& link, sql::Engine& engine, std::optional<Login>& login) {
  authentications_.add();
  const MemoryAccount::Handle account =
      MemoryAccount::open(memory_of_users_.of(login->user.name, rank_of(login->user.access)));
  const ChargedTo connection(account.get());
  const std::string name = login->user.name;
  if (const sql::Failure refusal = admit(link, engine, *account, login)) turn_away(link, *refusal, name);
}

void Reception::see_off(io::Socket& socket) {
  if (const std::optional<CancelKey> key = read_cancel_request(socket, io::after(std::chrono::seconds(1))))
    sessions_.cancel(*key);
}

void Reception::fetch_pages(sql::Engine& engine) {
  const size_t worker = io::worker_index();
  admissions_[worker].turnstile().set_room_in_cache(txn::FetchQueue::room_in_cache_of(engine.database()) /
                                                    fetches_.size());
  fetches_[worker].run(engine.database());
}

void Reception::acknowledge_commits(sql::Engine& engine) {
  acknowledgements_[io::worker_index()].run(engine.database());
}

// Turning the newcomer away instead would let strangers keep the administrator out.
void Reception::make_room_among_strangers() {
  if (!has_memory_for(0, MemoryNeed::vital)) lobby_.evict_oldest(fewest_places_for_strangers);
}

sql::Failure Reception::identify(Link& link, sql::Engine* engine, std::optional<Login>& login) {
  const io::Deadline deadline = io::after(options_.login_timeout);
  const io::Lobby::Stay stay(lobby_, link.socket());
  // Anyone can ask for handshakes, and those of TLS take as long as ten payments.
  const io::BackgroundScope background;
  auto greeting = read_startup(link, link.gateway_leg() == nullptr ? tls() : nullptr, deadline);
  if (!greeting.ok()) return link_failure(greeting.status());
  if (const auto* key = std::get_if<CancelKey>(&*greeting)) {
    sessions_.cancel(*key);
    io::end_tls(link.socket(), deadline).ignore();  // Otherwise libpq takes the request to have failed.
    return nullptr;
  }
  if (engine == nullptr) {
    if (options_.stranded_callers)
      authenticator_.question_stranded_caller(link, std::get<Startup>(*greeting).user,
                                              *options_.stranded_callers, deadline);
    return failure(sqlstate::cannot_connect_now, "{}", options_.reason_when_closed);
  }
  // Before the watch, which would take an earlier change of the user for a new one.
  if (const Status fresh = engine->catch_up(); !fresh.ok())
    return failure(sqlstate::cannot_connect_now, "{}", fresh.message());

  login.emplace(std::get<Startup>(std::move(*greeting)), link, *engine);
  // It has grown by what it has said. An ordinary client must not do this, since it may be the oldest itself.
  if (is_unusually_large(login->startup)) make_room_among_strangers();
  return authenticator_.authenticate(link, *engine, login->startup.user, deadline, login->user);
}

sql::Failure Reception::admit(Link& link, sql::Engine& engine, const MemoryAccount& account,
                              std::optional<Login>& login) {
  std::unique_ptr<trunk::Continuation> continuation = std::move(login->continuation);
  std::optional<io::BackgroundScope> background;
  if (!continuation) background.emplace();  // One that is resumed may have payments waiting.
  MemoryReservation unseen_memory;
  unseen_memory.resize(link.unseen_bytes());
  link.renew_buffers();
  if (!continuation) link.replies().authentication(Authentication::ok);
  const Startup& startup = login->startup;
  const sql::Revocations::Watch hang_up = hang_up_if_revoked(link, engine, startup.user);
  // As CREATE DATABASE has cut it.
  const std::string database(sql::truncated_name(startup.database));
  const bool is_known = engine.has_database(database);  // Reading the defaults confirms this too (R6).
  sql::Settings settings(login->user, database);
  const Result<sql::SettingDefaults> defaults =
      continuation ? trunk::to_settings(continuation->ticket.defaults)
                   : sql::find_defaults(engine.database(), startup.user, database);
  if (!defaults.ok()) return unavailable(defaults.status());
  settings.set_user_defaults(*defaults);
  // A default that names a role which the user has lost must not lock it out.
  const bool has_lost_role = !engine.may_begin_with_role_of(settings);
  if (has_lost_role && !continuation) settings.set_initial("role", "none");
  if (sql::Failure refusal = apply(startup, settings)) return refusal;
  if (!engine.may_begin_with_role_of(settings)) {
    return failure(sqlstate::insufficient_privilege, R"(permission denied to set role "{}")",
                   settings.current_user());
  }
  if (!is_known) return unknown_database(database);
  if (!engine.may_connect(login->user, database))
    return failure(sqlstate::insufficient_privilege, R"(permission denied for database "{}")", database);
  if (trunk::Stream* const stream = stream_of(link); stream != nullptr && !continuation) {
    if (stream->is_detached()) return nullptr;
    Result<trunk::Ticket> ticket = trunk::issue_ticket(*stream, login->user, stream->trunk().term());
    if (!ticket.ok()) return unavailable(ticket.status());
    ticket->database = database;
    ticket->defaults = trunk::to_named_values(*defaults);
    if (has_lost_role) ticket->defaults.push_back({"role", "none"});
    for (const auto& [name, value] : startup.settings) ticket->startup_settings.push_back({name, value});
    continuation = std::make_unique<trunk::Continuation>(*std::move(ticket));
  }
  login.reset();  // RE1
  if (!account.has_room_to_begin()) {
    const bool is_resumed = continuation && continuation->is_resumed;  // Then its gateway tries again.
    return failure(is_resumed ? sqlstate::cannot_connect_now : sqlstate::too_many_connections,
                   R"(there is no memory left for another client of user "{}")", settings.user().name);
  }
  background.reset();
  return serve(link, engine, std::move(settings), std::move(continuation));
}

void Reception::turn_away(Link& link, sql::SqlError refusal, const std::string& user) {
  if (trunk::Stream* const stream = stream_of(link); stream != nullptr && stream->is_resumed()) {
    if (refusal.state == sqlstate::cannot_connect_now) return stream->detach();  // Its gateway tries again.
    failed_resumptions_.add();
  }
  (refusal.state == sqlstate::invalid_password ? wrong_passwords_ : other_refusals_).add();
  log_refusal(link, refusal, user);
  if (const trunk::Stream* const stream = stream_of(link)) trunk::answer_last_commit(*stream, link, refusal);
  link.replies().report(Severity::fatal, refusal);
  link.send_replies().ignore();
}

std::optional<CancelKey> Reception::enter(const sql::User& user, sql::Engine& engine,
                                          const trunk::Continuation* continuation) {
  if (continuation == nullptr) return sessions_.enter(user);
  return continuation->is_resumed ? sessions_.enter_again(user, continuation->ticket.key)
                                  : sessions_.enter_through_gateway(user, engine);
}

sql::Failure Reception::serve(Link& link, sql::Engine& engine, sql::Settings settings,
                              std::unique_ptr<trunk::Continuation> continuation) {
  trunk::Stream* const stream = stream_of(link);
  // Its trunk's successor has not waited for it (TR1). From here to the Recorder the task does not suspend.
  if (stream != nullptr && stream->is_detached()) return nullptr;
  const sql::User user = settings.user();
  const std::optional<CancelKey> key = enter(user, engine, continuation.get());
  if (!key) {
    return failure(sqlstate::too_many_connections,
                   "too many clients: the limit is {}, of which a read-only user may have half{}",
                   options_.max_connections,
                   user.connection_limit < 0
                       ? ""
                       : fmt::format(R"(, and role "{}" {})", user.name, user.connection_limit));
  }
  (continuation && continuation->is_resumed ? resumptions_ : logins_).add();
  Connection connection(link, acknowledgements_[io::worker_index()], engine, std::move(settings), *key);
  sessions_.route_cancels(*key, connection);
  // Hanging up does not stop what has been received already.
  const sql::Revocations::Watch terminate(engine.revocations(), user.name,
                                          [&] { connection.session().terminate(); });
  std::unique_ptr<trunk::Recorder> recorder;
  sql::Failure refusal;
  if (stream != nullptr) {
    continuation->ticket.key = *key;
    recorder = std::make_unique<trunk::Recorder>(*stream, link, connection, *continuation);
    if (continuation->is_resumed) refusal = recorder->heed_stops(*continuation);
    if (continuation->is_resumed && !refusal) refusal = recorder->restore(*continuation);
    if (continuation->is_resumed && !refusal) link.replies().clear();  // The connection writes what is owed.
    continuation.reset();
  }
  if (!refusal)
    ConnectionLoop(link, admissions_[io::worker_index()], connection).run(fetches_[io::worker_index()]);
  sessions_.leave(*key, user);
  return refusal;
}

// It names only a user that exists, since a password is easily typed in place of a name. A stranger can cause
// wrong passwords only as fast as the GuessLimiter lets it.
void Reception::log_refusal(const sql::Peer& peer, const sql::SqlError& refusal, const std::string& user) {
  const bool wrong_password = refusal.state == sqlstate::invalid_password;
  const bool lacks_right = refusal.state == sqlstate::insufficient_privilege ||
                           (refusal.state == sqlstate::invalid_authorization_specification && !user.empty());
  if (wrong_password || lacks_right) {
    sql::log_refused_login(peer, user, refusal.state,
                           wrong_password ? "wrong user or password" : "no right to connect");
  } else if (refusal.state == sqlstate::too_many_connections && warnings_.allows()) {
    spdlog::warn(
        "refused the client at {}: too many connections or wrong passwords; raise max-connections or pool "
        "them",
        peer.address());
  }
}

uint64_t Reception::refused_transactions() const {
  uint64_t count = 0;
  for (const Admission& admission : admissions_) count += admission.turnstile().refused.value();
  return count;
}

uint64_t Reception::abandoned_transactions() const {
  uint64_t count = 0;
  for (const Admission& admission : admissions_) count += admission.turnstile().abandoned.value();
  return count;
}

void Reception::report(MetricsVisitor& visitor) const {
  visitor.gauge("client_connections", "Clients that are logged in.", static_cast<double>(sessions_.size()));
  visitor.counter("client_authentications_total", "Clients that proved who they are, let in or not.",
                  authentications_.value());
  visitor.counter("client_logins_total", "Clients that were let in.", logins_.value());
  constexpr std::string_view of_resumptions =
      "Sessions that gateways have brought from another primary or link.";
  visitor.counter("client_resumptions_total", of_resumptions, resumptions_.value(), {{"result", "resumed"}});
  visitor.counter("client_resumptions_total", of_resumptions, failed_resumptions_.value(),
                  {{"result", "closed"}});
  constexpr std::string_view help = "Clients that were turned away.";
  visitor.counter("client_refusals_total", help, wrong_passwords_.value(), {{"reason", "password"}});
  visitor.counter("client_refusals_total", help, other_refusals_.value(), {{"reason", "other"}});
  visitor.counter("queue_timeouts_total", "Transactions that were refused because they got no turn in time.",
                  refused_transactions());
  visitor.counter("queue_hangups_total", "Transactions whose clients hung up while they waited for a turn.",
                  abandoned_transactions());
  uint64_t shortages = 0;
  uint64_t waits = 0;
  for (const Admission& admission : admissions_) {
    shortages += admission.stack_shortages.value();
    waits += admission.waits_for_memory.value();
  }
  visitor.counter("memory_waits_total", "Requests that waited for memory before they ran.", waits);
  visitor.counter("stack_pool_shortages_total",
                  "Requests that found no stack to borrow, which slows every worker.", shortages);
}

}  // namespace spillway::pgwire
