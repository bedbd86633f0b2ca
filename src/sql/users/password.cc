#include "sql/users/password.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <vector>

#include "base/check.h"

namespace spillway::sql {
namespace {

const unsigned char* as_input(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* as_output(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

std::string to_base64(Bytes bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

bool parse_digest(const std::string& base64, Digest& digest) {
  std::string bytes;
  if (!absl::Base64Unescape(base64, &bytes) || bytes.size() != digest.size()) return false;
  copy_bytes(digest.data(), bytes);
  return true;
}

}  // namespace

PasswordVerifier PasswordVerifier::of(std::string_view password) {
  return of(password, secret_random_bytes(salt_bytes), default_iterations);
}

PasswordVerifier PasswordVerifier::of(std::string_view password, Bytes salt, uint32_t iterations) {
  Digest salted;
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), as_input(salt),
                          static_cast<int>(salt.size()), static_cast<int>(iterations), EVP_sha256(),
                          salted.size(), as_output(salted.data())) == 1);
  return {.iterations = iterations,
          .salt = std::string(salt),
          .stored_key = sha256(bytes_of(hmac_sha256(bytes_of(salted), "Client Key"))),
          .server_key = hmac_sha256(bytes_of(salted), "Server Key")};
}

std::optional<PasswordVerifier> PasswordVerifier::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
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

Digest sha256(Bytes input) {
  Digest digest;
  CHECK(EVP_Digest(input.data(), input.size(), as_output(digest.data()), nullptr, EVP_sha256(), nullptr) ==
        1);
  return digest;
}

Digest hmac_sha256(Bytes key, Bytes input) {
  Digest digest;
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_input(input), input.size(),
             as_output(digest.data()), nullptr) != nullptr);
  return digest;
}

std::string secret_random_bytes(size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(as_output(bytes.data()), static_cast<int>(count)) == 1);
  return bytes;
}

}  // namespace spillway::sql
