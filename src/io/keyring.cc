// `derive(secret, purpose)` is HKDF-SHA-256 with the salt `spillway`, for 32 bytes. A role's *seed* is
// `derive(master secret, the role's name)`. Its X25519 key is `derive(seed, "agreement")`, and its Ed25519
// key, which signs values in etcd, is `derive(seed, "signing")`. A role's file is one line:
// `spillway-role-1`, the role, its seed, and then each role's name and its two public keys, in base64.
#include "io/keyring.h"

#include <absl/strings/escaping.h>

#include <map>
#include <sstream>

#include "base/check.h"
#include "base/formats.h"
#include "base/ids.h"

namespace spillway::io {
namespace {

constexpr std::string_view format_name = "spillway-role-";
constexpr std::string_view format_and_version = "spillway-role-1";
static_assert(formats::role_file.version == 1);

Digest derive_key(Bytes secret, std::string_view purpose) {
  return hkdf_sha256("spillway", secret, purpose).front();
}

template <Plain T>
Result<T> decode(const std::string& text) {
  std::string bytes;
  if (absl::Base64Unescape(text, &bytes) && bytes.size() == sizeof(T)) return load<T>(bytes.data());
  return error(Code::invalid_argument, "a key is missing or cut short");
}

}  // namespace

Keyring::Keyring(Principal principal, const Digest& seed)
    : principal_(principal),
      seed_(seed),
      agreement_key_(secret_for("agreement")),
      signing_key_(secret_for("signing")) {}

Keyring Keyring::derive(Bytes master_secret, Principal principal) {
  const auto private_keys_of = [&](Principal owner) {
    return Keyring(owner, derive_key(master_secret, name_of(owner)));
  };
  Keyring keyring = private_keys_of(principal);
  for (const Principal each : all_principals) {
    keyring.public_keys_[raw(each)] = private_keys_of(each).own_public_keys();
  }
  return keyring;
}

std::string Keyring::to_text() const {
  std::string text =
      fmt::format("{} {} {}", format_and_version, name_of(principal_), to_base64(bytes_of(seed_)));
  for (const Principal each : all_principals) {
    if (knows(each)) text += fmt::format(" {} {}", name_of(each), to_base64(bytes_of(keys_of(each))));
  }
  return text;
}

Result<Keyring> Keyring::parse(std::string_view text) {
  std::istringstream words{std::string(text)};
  std::string format;
  std::string role;
  std::string seed_text;
  words >> format >> role >> seed_text;
  const std::optional<Principal> principal = principal_named(role);
  if (format != format_and_version || !principal) {
    return error(Code::invalid_argument, "this version knows no such format or role");
  }
  std::map<std::string, std::string, std::less<>> listed;  // A later version may list more roles.
  while (words >> role) words >> listed[role];

  ASSIGN_OR_RETURN(const Digest seed, decode<Digest>(seed_text));
  Keyring keyring(*principal, seed);
  for (const Principal each : all_principals) {
    if (each == Principal::gateway && !listed.contains(name_of(each))) continue;
    ASSIGN_OR_RETURN(keyring.public_keys_[raw(each)], decode<PublicKeys>(listed[std::string(name_of(each))]));
  }
  if (keyring.public_keys_[raw(*principal)] != keyring.own_public_keys()) {
    return error(Code::invalid_argument, "its private key is not that of the role {}", name_of(*principal));
  }
  return keyring;
}

bool Keyring::is_meant_by(std::string_view text) { return text.starts_with(format_name); }

bool Keyring::knows(Principal principal) const { return public_keys_.at(raw(principal)).has_value(); }

const Keyring::PublicKeys& Keyring::keys_of(Principal principal) const {
  const std::optional<PublicKeys>& keys = public_keys_.at(raw(principal));
  CHECK(keys.has_value());
  return *keys;
}

const PublicKey& Keyring::agreement_key_of(Principal principal) const { return keys_of(principal).agreement; }

const PublicKey& Keyring::signing_key_of(Principal principal) const { return keys_of(principal).signing; }

bool Keyring::is_signed_by(Principal signer, Bytes message, Bytes signature) const {
  return knows(signer) && SigningKey::verify(signing_key_of(signer), message, signature);
}

Digest Keyring::secret_for(std::string_view purpose) const { return derive_key(bytes_of(seed_), purpose); }

}  // namespace spillway::io
