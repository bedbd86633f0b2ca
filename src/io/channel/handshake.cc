// Both ends first send a greeting of 40 bytes. Numbers are little-endian.
//
//   Bytes  Field
//   8      SPILLWAY
//   2      Format version, 6. The two must be equal
//   2      The service that the caller wants (log, pages, memory, control, ...); 0 from the server
//   1      1 if this end uses TLS. The two must be equal
//   1      1 if this end has a secret. The two must be equal
//   1      Its role: 0 database, 1 storage, 2 memory, 3 administrator, 4 backup, 5 gateway
//   1      1 if it wants encryption: the server's address or its own is beyond loopback, or it was told to
//   8      Cluster id. The two must be equal
//   8      A random number
//   8      From a caller with a secret, its ticket (see below). Otherwise random too
//
// A caller with a ticket never makes way for one without. The ticket is the first 8 bytes of an HMAC-SHA256
// of the greeting, in which the server's port stands in its place. The key is the public key of the caller's
// role in Noise, which every role's file holds and which is never sent. A ticket can be replayed by
// whoever has seen it, so it gives no right. A caller whose connection ends before the verdict tries up to 8
// times.
#include "io/channel/handshake.h"

#include <array>

#include "io/channel/encrypted_socket.h"
#include "io/channel/noise.h"
#include "io/detour.h"

namespace spillway::io {
namespace {

using Side = noise::HandshakeState::Side;

constexpr std::array<char, 8> magic = {'S', 'P', 'I', 'L', 'L', 'W', 'A', 'Y'};
constexpr uint16_t format_version = 8;
constexpr size_t max_step_bytes = 512;
constexpr int most_attempts = 8;

struct Greeting {
  std::array<char, 8> magic;
  uint16_t version;
  Service service;
  uint8_t uses_tls;
  uint8_t has_secret;
  Principal principal;
  uint8_t wants_encryption;
  ClusterId cluster;
  uint64_t nonce;
  uint64_t ticket;  // Just random, from a server or without a secret.
};
static_assert(sizeof(Greeting) == 40 && Plain<Greeting>);

struct Greetings {
  Greeting caller;
  Greeting server;
};

enum class Verdict : uint8_t { accepted = 1, service_not_offered, no_right, wrong_address };

// `server` is the address of the listening end, as this end knows it.
Greeting make_greeting(Environment& environment, ClusterId cluster, Service service, const Address& server) {
  const Credentials& credentials = environment.credentials();
  return {.magic = magic,
          .version = format_version,
          .service = service,
          .uses_tls = credentials.tls.has_value(),
          .has_secret = credentials.keyring.has_value(),
          .principal = credentials.keyring ? credentials.keyring->principal() : Principal{},
          .wants_encryption = credentials.encrypts_on_loopback || !server.is_loopback(),
          .cluster = cluster,
          .nonce = environment.random(),
          .ticket = environment.random()};
}

// The public keys of the roles are in the file of every role, and are never sent.
uint64_t ticket_for(const Keyring& keyring, Greeting caller, const Address& server) {
  caller.ticket = server.port;
  return load<uint64_t>(
      hmac_sha256(bytes_of(keyring.agreement_key_of(caller.principal)), bytes_of(caller)).data());
}

template <Plain T>
Result<T> receive(Socket& socket, Deadline deadline) {
  std::array<char, sizeof(T)> bytes{};
  RETURN_IF_ERROR(socket.read_exactly(bytes, deadline));
  return load<T>(bytes.data());
}

// Both ends send first, so that each can say what is wrong with the other.
Result<Greeting> exchange_greetings(const Credentials& credentials, Socket& socket, const Greeting& ours,
                                    Deadline deadline) {
  RETURN_IF_ERROR(socket.write(bytes_of(ours), deadline));
  ASSIGN_OR_RETURN(const Greeting theirs, receive<Greeting>(socket, deadline));
  if (theirs.magic != magic) return error(Code::invalid_argument, "the peer is not a Spillway node");
  if (theirs.version != ours.version) {
    return error(Code::invalid_argument, "the peer speaks format {}, this node {}", theirs.version,
                 ours.version);
  }
  if (theirs.cluster != ours.cluster) {
    return error(Code::not_permitted, "the peer is in cluster {:016x}, this node in {:016x}",
                 raw(theirs.cluster), raw(ours.cluster));
  }
  if (theirs.uses_tls != ours.uses_tls) {
    return error(Code::not_permitted, "only {} is set up for TLS",
                 ours.uses_tls != 0 ? "this node" : "the peer");
  }
  if (theirs.has_secret != ours.has_secret) {
    return error(Code::not_permitted, "only {} has a --secret-file",
                 ours.has_secret != 0 ? "this node" : "the peer");
  }
  if (raw(theirs.principal) >= all_principals.size()) {
    return error(Code::not_permitted, "the peer has a role that this version does not know");
  }
  if (credentials.keyring && !credentials.keyring->knows(theirs.principal)) {
    return error(
        Code::not_permitted,
        "the --secret-file of this node is older than the role {}; make it again with `spillway credentials`",
        name_of(theirs.principal));
  }
  return theirs;
}

Status send_step(Socket& socket, Bytes step, Deadline deadline) {
  return socket.write(std::string(bytes_of(static_cast<uint16_t>(step.size()))).append(step), deadline);
}

Result<std::string> receive_step(Socket& socket, Deadline deadline) {
  ASSIGN_OR_RETURN(const uint16_t size, receive<uint16_t>(socket, deadline));
  if (size > max_step_bytes) return error(Code::invalid_argument, "the peer's handshake is malformed");
  std::string step(size, '\0');
  RETURN_IF_ERROR(socket.read_exactly(step, deadline));
  return step;
}

Status secrets_differ() {
  return {Code::not_permitted, "the peer and this node have different cluster secrets"};
}

// One end of the steps after the greetings: the address that was called, the verdict, and the confirmation.
class Exchange {
 public:
  Exchange(const Credentials& credentials, Side side, const Greetings& greetings,
           std::unique_ptr<Socket>& socket, Deadline deadline)
      : side_(side),
        encrypts_(greetings.caller.wants_encryption != 0 || greetings.server.wants_encryption != 0),
        socket_(socket),
        deadline_(deadline) {
    if (!credentials.keyring) return;
    const Principal peer = (side == Side::initiator ? greetings.server : greetings.caller).principal;
    noise_.emplace(side, bytes_of(greetings), credentials.keyring->agreement_key(),
                   credentials.keyring->agreement_key_of(peer));
  }

  Status send(Bytes payload) {
    const std::optional<std::string> step = noise_ ? noise_->write_message(payload) : std::string(payload);
    return step ? send_step(*socket_, *step, deadline_) : secrets_differ();
  }

  Result<std::string> receive() {
    ASSIGN_OR_RETURN(const std::string step, receive_step(*socket_, deadline_));
    if (!noise_) return step;
    if (std::optional<std::string> payload = noise_->read_message(step)) return *std::move(payload);
    // An empty step lets the caller say what is wrong, and gives a stranger nothing to work on.
    if (side_ == Side::responder) send_step(*socket_, {}, deadline_).ignore();
    return secrets_differ();
  }

  // The caller sends an empty transport message. Only that proves it (see noise.h), and on loopback no other
  // follows.
  Status confirm() {
    if (!noise_) return {};
    noise::Session session = noise_->split();
    std::array<char, noise::tag_bytes> tag{};
    if (side_ == Side::initiator) {
      session.sending.seal({}, tag.data());
      RETURN_IF_ERROR(send_step(*socket_, bytes_of(tag), deadline_));
    } else {
      ASSIGN_OR_RETURN(const std::string step, receive_step(*socket_, deadline_));
      if (step.size() != tag.size() || !session.receiving.open(step, tag.data())) return secrets_differ();
    }
    if (encrypts_) socket_ = make_encrypted_socket(std::move(socket_), std::move(session));
    return {};
  }

 private:
  const Side side_;
  const bool encrypts_;
  std::unique_ptr<Socket>& socket_;
  const Deadline deadline_;
  std::optional<noise::HandshakeState> noise_;
};

std::optional<Principal> principal_in(const Greeting& greeting) {
  return greeting.has_secret != 0 ? std::optional(greeting.principal) : std::nullopt;
}

// One end may have been given a name, and the other its number.
bool is_same_place(Network& network, const std::string& called, const Address& listening, Deadline deadline) {
  const Result<Address> address = Address::parse(called);
  if (!address.ok() || address->port != listening.port) return false;
  if (*address == listening) return true;
  const Result<Address> theirs = network.look_up(*address, deadline);
  const Result<Address> ours = network.look_up(listening, deadline);
  return theirs.ok() && ours.ok() && *theirs == *ours;
}

// Both ends put a verdict into the same words.
Status explain(Verdict verdict, const Greeting& caller) {
  const std::optional<ServiceRule> rule = rule_for(caller.service);
  switch (verdict) {
    case Verdict::accepted:
      return {};
    case Verdict::service_not_offered:
      return error(Code::unavailable, "service {} is not running", raw(caller.service));
    case Verdict::wrong_address:
      return {Code::not_permitted,
              "the node listens at another address than was called, so something relays the connection"};
    case Verdict::no_right:
      if (rule) RETURN_IF_ERROR(check_right(principal_in(caller), rule->opened_by));
      break;
  }
  return {Code::not_permitted, "the node refuses these credentials"};
}

Status request(Environment& environment, std::unique_ptr<Socket>& socket, const Address& called,
               ClusterId cluster, Service service, Deadline deadline, bool& has_verdict) {
  socket->resend_early();
  Greetings greetings{.caller = make_greeting(environment, cluster, service, called)};
  if (const auto& keyring = environment.credentials().keyring)
    greetings.caller.ticket = ticket_for(*keyring, greetings.caller, called);
  ASSIGN_OR_RETURN(greetings.server,
                   exchange_greetings(environment.credentials(), *socket, greetings.caller, deadline));
  if (const auto& tls = environment.credentials().tls)
    RETURN_IF_ERROR(tls->connect(socket, called.host, deadline));
  Exchange exchange(environment.credentials(), Side::initiator, greetings, socket, deadline);
  RETURN_IF_ERROR(exchange.send(called.to_string()));
  ASSIGN_OR_RETURN(const std::string verdict, exchange.receive());
  has_verdict = true;
  if (verdict.size() != sizeof(Verdict))
    return error(Code::invalid_argument, "the peer's handshake is malformed");
  RETURN_IF_ERROR(explain(load<Verdict>(verdict.data()), greetings.caller));

  // A memory node that was taken over would gladly play a keeper, and be sent the log.
  const std::optional<ServiceRule> rule = rule_for(service);
  const std::optional<Principal> server = principal_in(greetings.server);
  if (server && (!rule || *server != rule->server)) {
    return error(Code::not_permitted, "{} credentials give no right to offer service {}", name_of(*server),
                 raw(service));
  }
  return exchange.confirm();
}

Result<std::unique_ptr<Socket>> call_directly(Environment& environment, const Address& address,
                                              ClusterId cluster, Service service, Deadline deadline) {
  for (int attempt = 1;; ++attempt) {
    ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, environment.network().connect(address, deadline));
    bool has_verdict = false;
    const Status status = request(environment, socket, address, cluster, service, deadline, has_verdict);
    if (status.ok()) return socket;
    if (has_verdict || !status.is(Code::unavailable) || attempt == most_attempts)
      return status.with_context(address.to_string());
  }
}

}  // namespace

Result<std::unique_ptr<Socket>> call_service(Environment& environment, const Address& address,
                                             ClusterId cluster, Service service, Deadline deadline) {
  const auto direct = [&](Deadline limit) {
    return call_directly(environment, address, cluster, service, limit);
  };
  if (service != Service::log_peer && service != Service::page_peer && service != Service::fleet)
    return direct(deadline);
  return environment.network().detour().reach(
      address, deadline, direct, [&](std::unique_ptr<Socket>& tunnel) {
        return request_service(environment, tunnel, address, cluster, service, deadline);
      });
}

Status request_service(Environment& environment, std::unique_ptr<Socket>& socket, const Address& called,
                       ClusterId cluster, Service service, Deadline deadline) {
  bool has_verdict = false;
  return request(environment, socket, called, cluster, service, deadline, has_verdict);
}

Result<Caller> grant_service(Environment& environment, std::unique_ptr<Socket>& socket,
                             const Address& listening, ClusterId cluster,
                             absl::FunctionRef<bool(Service)> is_offered,
                             absl::FunctionRef<void(bool has_ticket)> on_greeting, Deadline deadline) {
  socket->resend_early();
  Greetings greetings{.server = make_greeting(environment, cluster, Service{}, listening)};
  ASSIGN_OR_RETURN(greetings.caller,
                   exchange_greetings(environment.credentials(), *socket, greetings.server, deadline));
  const std::optional<Keyring>& keyring = environment.credentials().keyring;
  on_greeting(keyring && greetings.caller.ticket == ticket_for(*keyring, greetings.caller, listening));
  if (const auto& tls = environment.credentials().tls) RETURN_IF_ERROR(tls->accept(socket, deadline));
  Exchange exchange(environment.credentials(), Side::responder, greetings, socket, deadline);
  ASSIGN_OR_RETURN(const std::string called, exchange.receive());

  const Caller caller{greetings.caller.service, principal_in(greetings.caller)};
  const std::optional<ServiceRule> rule = rule_for(caller.service);
  Verdict verdict = Verdict::accepted;
  if (!rule || !is_offered(caller.service)) {
    verdict = Verdict::service_not_offered;
  } else if (!check_right(caller.principal, rule->opened_by).ok()) {
    verdict = Verdict::no_right;
  } else if (caller.principal && !is_same_place(environment.network(), called, listening, deadline)) {
    verdict = Verdict::wrong_address;
  }
  RETURN_IF_ERROR(exchange.send(bytes_of(verdict)));
  RETURN_IF_ERROR(explain(verdict, greetings.caller));
  RETURN_IF_ERROR(exchange.confirm());
  return caller;
}

}  // namespace spillway::io
