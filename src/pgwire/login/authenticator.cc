#include "pgwire/login/authenticator.h"

#include "pgwire/login/scram.h"
#include "pgwire/wire/failures.h"
#include "sql/users/accounts.h"

namespace spillway::pgwire {
namespace {

namespace sqlstate = sql::sqlstate;

constexpr size_t max_response_bytes = 1024;
constexpr size_t nonce_bytes = 18;

Result<Bytes> ask(Link& link, Authentication step, Bytes challenge, io::Deadline deadline) {
  link.replies().authentication(step, challenge);
  RETURN_IF_ERROR(link.send_replies());
  RETURN_IF_ERROR(link.inbox().receive(link.socket(), max_response_bytes, deadline));
  const Message response = link.inbox().take().value();
  if (response.type != 'p') return error(Code::invalid_argument, "expected a SASL response");
  return response.body;
}

// Iterations slow down guessing, and 128 random bits cannot be guessed at any speed.
bool is_random_key(std::string_view password) {
  return password.size() >= 32 && password.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::optional<sql::PasswordVerifier> valid_password_of(const std::optional<sql::Role>& role) {
  return role ? sql::PasswordVerifier::parse(sql::valid_verifier_of(*role)) : std::nullopt;
}

}  // namespace

Authenticator::Authenticator(const ServerOptions& options)
    : allows_plain_text_(options.allows_plain_text),
      listens_on_loopback_(options.listen.is_loopback()),
      decoy_secret_(options.decoy_secret.empty() ? io::secret_random_bytes(sizeof(io::Digest))
                                                 : options.decoy_secret) {
  if (options.password.empty()) return;
  administrator_password_ = sql::PasswordVerifier::of(options.password);
  if (is_random_key(options.password)) {
    quick_administrator_password_ =
        sql::PasswordVerifier::of(options.password, administrator_password_->salt, 1);
  }
}

sql::Failure Authenticator::authenticate(Link& link, const sql::Engine& engine, const std::string& name,
                                         io::Deadline deadline, sql::User& user) {
  const GatewayLeg* const leg = link.gateway_leg();
  if (!administrator_password_ && leg != nullptr && !leg->is_local) {
    return failure(sqlstate::invalid_authorization_specification,
                   "this server has no password, so it lets in no client of another machine");
  }
  if (demands_tls(link) && link.is_exposed()) {
    if (wrong_passwords_.take(link.socket().peer().host, name)) {
      return failure(sqlstate::invalid_password,
                     R"(password authentication failed for user "{}" over TLS, and this server requires TLS)",
                     name);
    }
    return failure(sqlstate::invalid_authorization_specification, "this server requires TLS");
  }
  if (administrator_password_ && name != sql::administrator_name && !engine.seal().is_settled()) {
    return failure(sqlstate::cannot_connect_now,
                   "only the administrator can log in until etcd or the last keeper answers");
  }
  // Even the administrator is looked up, because the read confirms that this node leads (A3).
  const Result<std::optional<sql::Role>> stored = sql::find_account(engine.database(), engine.seal(), name);
  if (!stored.ok()) {
    return failure(sqlstate::cannot_connect_now, "the database is unavailable: {}",
                   stored.status().message());
  }
  if (!administrator_password_) {
    user = {name, sql::Access::administrator};
    return nullptr;
  }

  const bool is_administrator = name == sql::administrator_name;
  const std::optional<sql::PasswordVerifier> password =
      is_administrator ? administrator_password_ : valid_password_of(*stored);
  if (is_administrator || *stored) user.name = name;
  const Result<std::string> signature =
      demand_proof(link, name, password ? *password : decoy_for(name), deadline);
  if (!signature.ok() && !signature.status().is(Code::not_permitted)) return link_failure(signature.status());
  if (!guesses_.await_turn({link.socket().peer().host, link.gateway_host()}, name, signature.ok()))
    return failure(sqlstate::too_many_connections,
                   "too many wrong passwords from this address; try again later");
  if (!signature.ok()) {
    // Only after its turn, or a guesser could learn the outcome sooner on another connection (GL1).
    if (demands_tls(link)) wrong_passwords_.add(link.socket().peer().host, name);
    return failure(sqlstate::invalid_password, R"(password authentication failed for user "{}")", name);
  }
  link.replies().authentication(Authentication::sasl_final, *signature);
  if (!is_administrator && !(*stored)->can_log_in)
    return failure(sqlstate::invalid_authorization_specification, R"(role "{}" is not permitted to log in)",
                   name);
  engine.upgrade_roles();
  user = is_administrator ? sql::User{name, sql::Access::administrator} : engine.user_of(**stored);
  return nullptr;
}

void Authenticator::question_stranded_caller(Link& link, const std::string& name, StrandedCallers& callers,
                                             io::Deadline deadline) {
  const std::string host = link.socket().peer().host;
  if (!administrator_password_ || (demands_tls(link) && link.is_exposed()) ||
      !callers.note_caller(host, name))
    return;
  const Result<std::string> stored = callers.find_verifier(name);  // Also for the administrator (A2).
  if (!stored.ok()) return;
  const std::optional<sql::PasswordVerifier> password =
      name == sql::administrator_name ? administrator_password_ : sql::PasswordVerifier::parse(*stored);
  const Status proof = demand_proof(link, name, password ? *password : decoy_for(name), deadline).status();
  if (!proof.ok() && !proof.is(Code::not_permitted)) return callers.note_no_answer(host, name);
  // A guesser could tell a right password by the lead's moving.
  if (guesses_.await_turn({host, link.gateway_host()}, name, proof.ok()) && proof.ok()) callers.note_proof();
}

bool Authenticator::demands_tls(const Link& link) const {
  return !allows_plain_text_ && (link.gateway_leg() != nullptr || !listens_on_loopback_);
}

// Its salt is the same at each attempt, and no key hashes to its stored key of zeros.
sql::PasswordVerifier Authenticator::decoy_for(std::string_view name) const {
  const io::Digest salt = io::hmac_sha256(decoy_secret_, name);
  return {.salt = std::string(salt.data(), sql::PasswordVerifier::salt_bytes)};
}

// Gives the signature with which the server answers a right one.
Result<std::string> Authenticator::demand_proof(Link& link, std::string_view name,
                                                const sql::PasswordVerifier& verifier,
                                                io::Deadline deadline) const {
  ScramExchange exchange(verifier, link.certificate_hash(), to_hex(io::secret_random_bytes(nonce_bytes)));
  if (name == sql::administrator_name && quick_administrator_password_) {
    exchange.offer_to_libpq(*quick_administrator_password_);
  }
  std::string offer;
  for (const std::string_view mechanism : exchange.mechanisms()) offer.append(mechanism).push_back('\0');
  offer.push_back('\0');

  ASSIGN_OR_RETURN(const Bytes first, ask(link, Authentication::sasl, offer, deadline));
  SaslInitialRequest request;
  if (!request.decode(first)) return error(Code::invalid_argument, "malformed SASL response");
  ASSIGN_OR_RETURN(const std::string challenge, exchange.answer_first(request.mechanism, request.response));
  ASSIGN_OR_RETURN(const Bytes proof, ask(link, Authentication::sasl_continue, challenge, deadline));
  return exchange.answer_final(proof);
}

}  // namespace spillway::pgwire
