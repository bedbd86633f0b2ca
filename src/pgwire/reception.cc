#include "pgwire/reception.h"

#include <spdlog/spdlog.h>

#include "io/tasks/task.h"
#include "pgwire/wire/failures.h"
#include "sql/catalog/revocations.h"
#include "sql/types/utf8.h"

namespace spillway::pgwire {
namespace {

namespace sqlstate = sql::sqlstate;

// The stack, small buffers and session of one client, as measured in journal/postgres-protocol.md.
constexpr size_t connection_bytes = 28 * KiB;

sql::Failure apply(const Startup& startup, sql::Settings& settings) {
  try {
    sql::check_utf8(startup.user);
    sql::check_utf8(startup.database);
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

Reception::Reception(ServerOptions options, std::optional<io::TlsContext> tls_acceptor, size_t workers)
    : options_(std::move(options)),
      tls_(std::move(tls_acceptor)),
      authenticator_(options_, tls()),
      large_message_budget_(options_.large_message_budget_bytes),
      sessions_(options_.max_connections),
      turnstiles_(workers) {}

void Reception::receive(std::unique_ptr<io::Socket> socket, sql::Engine* engine) {
  Link link(std::move(socket), large_message_budget_, options_);
  const sql::Failure refusal = admit(link, engine);
  if (!refusal) return;
  (refusal->state == sqlstate::invalid_password ? wrong_passwords_ : other_refusals_).add();
  log_refusal(link.socket().peer(), *refusal);
  link.replies().report(Severity::fatal, *refusal);
  link.send_replies().ignore();
}

sql::Failure Reception::admit(Link& link, sql::Engine* engine) {
  const io::Deadline deadline = io::after(options_.login_timeout);
  std::optional<io::Lobby::Stay> stay(std::in_place, lobby_, link.socket());
  const auto greeting = read_startup(link, tls(), deadline);
  if (!greeting.ok()) return link_failure(greeting.status());
  if (const auto* key = std::get_if<CancelKey>(&*greeting)) {
    sessions_.cancel(*key);
    return nullptr;
  }
  if (engine == nullptr) return failure(sqlstate::cannot_connect_now, "this node is a standby");

  const auto& startup = std::get<Startup>(*greeting);
  // Before the account is read (U1).
  const sql::Revocations::Watch hang_up(engine->revocations(), startup.user,
                                        [&] { link.socket().shutdown(); });
  sql::User user;
  if (sql::Failure refusal =
          authenticator_.authenticate(link, engine->database(), startup.user, deadline, user)) {
    return refusal;
  }
  stay.reset();
  link.replies().authentication(Authentication::ok);
  sql::Settings settings(std::move(user), startup.database);
  if (sql::Failure refusal = apply(startup, settings)) return refusal;
  return serve(link, *engine, std::move(settings));
}

sql::Failure Reception::serve(Link& link, sql::Engine& engine, sql::Settings settings) {
  MemoryShare memory;
  if (!memory.try_resize(connection_bytes, MemoryNeed::vital)) {
    return failure(sqlstate::too_many_connections, "there is no memory left for another client");
  }
  const sql::User user = settings.user();
  const std::optional<CancelKey> key = sessions_.enter(user.access);
  if (!key) {
    return failure(sqlstate::too_many_connections, "too many clients: the limit is {}",
                   options_.max_connections);
  }
  logins_.add();
  Connection connection(link, turnstiles_[io::worker_index()], engine, std::move(settings), *key);
  sessions_.route_cancels(*key, connection);
  // Hanging up does not stop what has been received already.
  const sql::Revocations::Watch terminate(engine.revocations(), user.name, [&] { connection.terminate(); });
  connection.serve();
  sessions_.leave(*key);
  return nullptr;
}

// Says nothing that the client sent, since a password is easily typed in place of a name.
void Reception::log_refusal(const io::Address& peer, const sql::SqlError& refusal) {
  const bool wrong_password = refusal.state == sqlstate::invalid_password;
  if (!wrong_password && refusal.state != sqlstate::too_many_connections) return;
  if (!warnings_.allows()) return;
  spdlog::warn(
      "refused the client at {}: {}", peer,
      wrong_password ? "wrong user or password" : "too many connections; raise max-connections or pool them");
}

void Reception::report(MetricsVisitor& visitor) const {
  visitor.gauge("client_connections", "Clients that are logged in.", static_cast<double>(sessions_.size()));
  visitor.counter("client_logins_total", "Clients that were let in.", logins_.value());
  constexpr std::string_view help = "Clients that were turned away.";
  visitor.counter("client_refusals_total", help, wrong_passwords_.value(), {{"reason", "password"}});
  visitor.counter("client_refusals_total", help, other_refusals_.value(), {{"reason", "other"}});
}

}  // namespace spillway::pgwire
