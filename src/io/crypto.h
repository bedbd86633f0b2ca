// The few primitives with which nodes and clients prove who they are and hide what they say, on byte
// strings. All of them are OpenSSL's.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"

struct evp_cipher_ctx_st;
struct evp_pkey_st;

namespace spillway::io {

using Digest = std::array<char, 32>;
using LongDigest = std::array<char, 48>;
using PublicKey = std::array<char, 32>;

Digest sha256(Bytes input);
Digest hmac_sha256(Bytes key, Bytes input);
LongDigest hmac_sha384(Bytes key, Bytes input);
Digest pbkdf2_sha256(Bytes password, Bytes salt, uint32_t iterations);
// RFC 5869, for 64 bytes. Whoever needs one key takes the first.
std::array<Digest, 2> hkdf_sha256(Bytes salt, Bytes secret, Bytes purpose);

// From the system, also inside a simulation.
std::string secret_random_bytes(size_t count);

// X25519. Any thread may call it.
class AgreementKey {
 public:
  explicit AgreementKey(const Digest& secret);
  static AgreementKey random();

  PublicKey public_key() const;
  // None if `theirs` is one of the few points that give a result which everybody knows.
  std::optional<Digest> agree_with(const PublicKey& theirs) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
};

// Ed25519. Any thread may call it.
class SigningKey {
 public:
  explicit SigningKey(const Digest& secret);

  PublicKey public_key() const;
  std::string sign(Bytes message) const;
  static bool verify(const PublicKey& signer, Bytes message, Bytes signature);

 private:
  std::shared_ptr<evp_pkey_st> key_;
};

// AES-256-GCM. One key must never seal two messages with the same nonce. One thread at a time may call it.
class AuthenticatedCipher {
 public:
  static constexpr size_t tag_bytes = 16;
  using Nonce = std::array<char, 12>;

  explicit AuthenticatedCipher(const Digest& key);

  // The next seal() or open() reads the key, so it must last until then.
  void set_key(const Digest& key) { new_key_ = key.data(); }

  // Writes plain.size() + tag_bytes.
  void seal(const Nonce& nonce, Bytes associated, Bytes plain, char* out);
  // Writes sealed.size() - tag_bytes, which must not be used if it returns false.
  bool open(const Nonce& nonce, Bytes associated, Bytes sealed, char* out);

 private:
  void transform(bool seals, const Nonce& nonce, Bytes associated, Bytes input, char* out);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
  const char* new_key_ = nullptr;
};

}  // namespace spillway::io
