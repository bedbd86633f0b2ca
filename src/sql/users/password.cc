#include "sql/users/password.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <stringprep.h>

#include <algorithm>
#include <vector>

namespace spillway::sql {
namespace {

bool parse_digest(const std::string& base64, io::Digest& digest) {
  std::string bytes;
  if (!absl::Base64Unescape(base64, &bytes) || bytes.size() != digest.size()) return false;
  copy_bytes(digest.data(), bytes);
  return true;
}

// Unlike the RFC, libpq looks for what is prohibited before it normalizes.
std::vector<Stringprep_profile> steps_of_libpq() {
  std::vector<Stringprep_profile> steps;
  for (const Stringprep_profile* step = stringprep_saslprep; step->operation != 0; ++step) {
    if (step->operation != STRINGPREP_NFKC) steps.push_back(*step);
  }
  steps.push_back({.operation = STRINGPREP_NFKC});
  steps.emplace_back();
  return steps;
}

// SASLprep (RFC 4013). As in libpq, a password that it prohibits is taken as it is.
std::string as_clients_prepare_it(std::string_view password) {
  std::string given(password);
  if (std::ranges::none_of(given, [](char c) { return (c & 0x80) != 0; })) return given;
  static const std::vector<Stringprep_profile> steps = steps_of_libpq();
  constexpr size_t most_growth = 11;  // Of UTF-8, under NFKC.
  std::string prepared = given;
  prepared.resize(most_growth * given.size() + 1);
  if (stringprep(prepared.data(), prepared.size(), STRINGPREP_NO_UNASSIGNED, steps.data()) != STRINGPREP_OK)
    return given;
  prepared.resize(prepared.find('\0'));
  return prepared.empty() ? given : prepared;
}

}  // namespace

PasswordVerifier PasswordVerifier::of(std::string_view password) {
  return of(password, io::secret_random_bytes(salt_bytes), default_iterations);
}

PasswordVerifier PasswordVerifier::of(std::string_view password, Bytes salt, uint32_t iterations) {
  const io::Digest salted = io::pbkdf2_sha256(as_clients_prepare_it(password), salt, iterations);
  return {.iterations = iterations,
          .salt = std::string(salt),
          .stored_key = io::sha256(bytes_of(io::hmac_sha256(bytes_of(salted), "Client Key"))),
          .server_key = io::hmac_sha256(bytes_of(salted), "Server Key")};
}

std::optional<PasswordVerifier> PasswordVerifier::parse(std::string_view text) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(text), absl::MaxSplits(absl::ByAnyChar("$:"), 5));
  PasswordVerifier verifier;
  const bool valid =
      parts.size() == 5 && parts[0] == "SCRAM-SHA-256" && absl::SimpleAtoi(parts[1], &verifier.iterations) &&
      verifier.iterations > 0 && absl::Base64Unescape(parts[2], &verifier.salt) && !verifier.salt.empty() &&
      parse_digest(parts[3], verifier.stored_key) && parse_digest(parts[4], verifier.server_key);
  return valid ? std::optional(std::move(verifier)) : std::nullopt;
}

std::string PasswordVerifier::to_string() const {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", iterations, to_base64(salt),
                     to_base64(bytes_of(stored_key)), to_base64(bytes_of(server_key)));
}

}  // namespace spillway::sql
