// Noise_KK_25519_AESGCM_SHA256, from revision 34 of the Noise Protocol Framework, whose names it keeps. It
// does no I/O. KK is the pattern for two parties that know each other's static keys beforehand:
//   -> e, es, ss
//   <- e, ee, se
// The first message proves little: the responder's own private key is enough to make one in anybody's
// name, and all memory nodes have the same key. The initiator is proved by its first transport message.
#pragma once

#include <optional>
#include <string>

#include "io/crypto.h"

namespace spillway::io::noise {

inline constexpr size_t max_message_bytes = 65535;
inline constexpr size_t tag_bytes = AuthenticatedCipher::tag_bytes;

// One direction of a session. Messages must be opened in the order in which they were sealed.
class CipherState {
 public:
  // Keeps one key to 4 GiB, far below what AES-GCM can bear. Both ends count, so they need not agree on it.
  static constexpr uint64_t messages_per_key = 1 << 16;

  explicit CipherState(const Digest& key) : cipher_(key) {}

  // As in AuthenticatedCipher.
  void seal(Bytes plain, char* out, Bytes associated = {});
  bool open(Bytes sealed, char* out, Bytes associated = {});

 private:
  void count_message();

  AuthenticatedCipher cipher_;
  uint64_t nonce_ = 0;
};

struct Session {
  CipherState sending;
  CipherState receiving;
};

// The initiator writes and then reads, and the responder reads and then writes. After a failure it is
// useless.
class HandshakeState {
 public:
  enum class Side : uint8_t { initiator, responder };

  // The handshake fails unless both sides give the same prologue.
  HandshakeState(Side side, Bytes prologue, AgreementKey ours, const PublicKey& theirs);

  std::optional<std::string> write_message(Bytes payload);
  std::optional<std::string> read_message(Bytes message);
  Session split() const;

 private:
  void mix_hash(Bytes data);
  std::optional<CipherState> mix_keys();

  const Side side_;
  const AgreementKey static_key_;
  const PublicKey remote_static_key_;
  std::optional<AgreementKey> ephemeral_key_;
  std::optional<PublicKey> remote_ephemeral_key_;
  Digest hash_{};
  Digest chaining_key_{};
};

}  // namespace spillway::io::noise
