// The server's side of one SCRAM-SHA-256 exchange (RFC 5802), with no I/O.
//   S1. It succeeds only if the client proves that it knows the password behind the verifier.
//   S2. Over TLS the proof can be bound to the server's certificate, and a client that was misled
//       into thinking otherwise is refused.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "sql/users/password.h"

namespace spillway::pgwire {

class ScramExchange {
 public:
  // `certificate_hash` is empty without TLS. `nonce` is printable, unpredictable and used once.
  ScramExchange(sql::PasswordVerifier verifier, std::string certificate_hash, std::string nonce);

  // Has libpq prove the password against `verifier` instead, which may have fewer iterations than
  // the 4,096 on which other clients insist. libpq is known by the empty name in its first message.
  void offer_to_libpq(sql::PasswordVerifier verifier) { for_libpq_ = std::move(verifier); }

  std::vector<std::string_view> mechanisms() const;

  // Each returns the server's next message. A malformed message is invalid_argument; a wrong proof
  // is not_permitted.
  Result<std::string> answer_first(std::string_view mechanism, std::string_view message);
  Result<std::string> answer_final(std::string_view message);

 private:
  Status choose_binding(std::string_view mechanism, std::string_view flag);

  sql::PasswordVerifier verifier_;
  std::optional<sql::PasswordVerifier> for_libpq_;
  std::string certificate_hash_;
  std::string nonce_;
  std::string binding_;     // What the client must repeat, and sign, in its final message.
  std::string transcript_;  // The RFC's AuthMessage, so far.
};

}  // namespace spillway::pgwire
