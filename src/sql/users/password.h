// What is kept of a password: a SCRAM-SHA-256 verifier (RFC 5802 and 7677). It lets the server
// check a client's proof, but does not let whoever steals it log in.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "io/crypto.h"

namespace spillway::sql {

struct PasswordVerifier {
  // The RFC's minimum and PostgreSQL's choice. Clients pay for them at each login; the server never does.
  static constexpr uint32_t default_iterations = 4096;
  static constexpr size_t salt_bytes = 16;

  // With a new random salt.
  static PasswordVerifier of(std::string_view password);
  static PasswordVerifier of(std::string_view password, Bytes salt, uint32_t iterations);

  // PostgreSQL's form, "SCRAM-SHA-256$iterations:salt$stored:server", which psql's \password sends.
  static std::optional<PasswordVerifier> parse(std::string_view text);
  std::string to_string() const;

  uint32_t iterations = default_iterations;
  std::string salt;
  io::Digest stored_key{};
  io::Digest server_key{};
};

}  // namespace spillway::sql
