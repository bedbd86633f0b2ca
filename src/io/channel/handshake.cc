#include "io/channel/handshake.h"

#include <openssl/crypto.h>

#include <array>

#include "io/crypto.h"

namespace spillway::io {
namespace {

constexpr std::array<char, 8> magic = {'S', 'P', 'I', 'L', 'L', 'W', 'A', 'Y'};
constexpr uint16_t format_version = 1;

using Proof = Digest;

struct Greeting {
  std::array<char, 8> magic;
  uint16_t version;
  Service service;
  uint32_t uses_tls;
  ClusterId cluster;
  std::array<uint64_t, 2> nonce;
};
static_assert(sizeof(Greeting) == 40 && Plain<Greeting>);

enum class Verdict : uint64_t { accepted = 1, wrong_secret = 2, service_not_offered = 3 };

struct Answer {
  Verdict verdict;
  Proof proof;
};
static_assert(sizeof(Answer) == 40 && Plain<Answer>);

// What a proof signs. Naming the prover keeps one end's proof from being played back as the other's.
struct Transcript {
  enum class Prover : uint64_t { client = 1, server = 2 } prover;
  Greeting client;
  Greeting server;
};

Greeting make_greeting(Environment& environment, ClusterId cluster, Service service) {
  return {.magic = magic,
          .version = format_version,
          .service = service,
          .uses_tls = environment.credentials().tls.has_value(),
          .cluster = cluster,
          .nonce = {environment.random(), environment.random()}};
}

template <Plain T>
Result<T> receive(Socket& socket, Deadline deadline) {
  std::array<char, sizeof(T)> bytes{};
  RETURN_IF_ERROR(socket.read_exactly(bytes, deadline));
  return load<T>(bytes.data());
}

// Both ends send first, so that each can say what is wrong with the other.
Result<Greeting> exchange_greetings(Socket& socket, const Greeting& ours, Deadline deadline) {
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
  return theirs;
}

Proof sign(Environment& environment, const Transcript& transcript) {
  return hmac_sha256(environment.credentials().secret, bytes_of(transcript));
}

bool is_signed(Environment& environment, const Transcript& transcript, const Proof& proof) {
  return CRYPTO_memcmp(sign(environment, transcript).data(), proof.data(), proof.size()) == 0;
}

Status secrets_differ() {
  return {Code::not_permitted, "the peer and this node have different cluster secrets"};
}

Status not_offered(Service service) {
  return error(Code::unavailable, "service {} is not running", raw(service));
}

}  // namespace

Status request_service(Environment& environment, std::unique_ptr<Socket>& socket, ClusterId cluster,
                       Service service, Deadline deadline) {
  const Greeting client = make_greeting(environment, cluster, service);
  ASSIGN_OR_RETURN(const Greeting server, exchange_greetings(*socket, client, deadline));
  if (const auto& tls = environment.credentials().tls) {
    RETURN_IF_ERROR(tls->connect(socket, socket->peer().host, deadline));
  }
  RETURN_IF_ERROR(
      socket->write(bytes_of(sign(environment, {Transcript::Prover::client, client, server})), deadline));
  ASSIGN_OR_RETURN(const Answer answer, receive<Answer>(*socket, deadline));
  if (!is_signed(environment, {Transcript::Prover::server, client, server}, answer.proof)) {
    return secrets_differ();
  }
  return answer.verdict == Verdict::accepted ? Status() : not_offered(service);
}

Result<Service> grant_service(Environment& environment, std::unique_ptr<Socket>& socket, ClusterId cluster,
                              absl::FunctionRef<bool(Service)> is_offered, Deadline deadline) {
  const Greeting server = make_greeting(environment, cluster, Service{});
  ASSIGN_OR_RETURN(const Greeting client, exchange_greetings(*socket, server, deadline));
  if (const auto& tls = environment.credentials().tls) RETURN_IF_ERROR(tls->accept(socket, deadline));
  ASSIGN_OR_RETURN(const Proof proof, receive<Proof>(*socket, deadline));
  if (!is_signed(environment, {Transcript::Prover::client, client, server}, proof)) {
    socket->write(bytes_of(Answer{.verdict = Verdict::wrong_secret}), deadline).ignore();
    return secrets_differ();
  }
  const Answer answer{
      .verdict = is_offered(client.service) ? Verdict::accepted : Verdict::service_not_offered,
      .proof = sign(environment, {Transcript::Prover::server, client, server})};
  RETURN_IF_ERROR(socket->write(bytes_of(answer), deadline));
  if (answer.verdict != Verdict::accepted) return not_offered(client.service);
  return client.service;
}

}  // namespace spillway::io
