#include "io/channel/noise.h"

#include "base/check.h"

namespace spillway::io::noise {
namespace {

constexpr std::string_view protocol_name = "Noise_KK_25519_AESGCM_SHA256";
static_assert(protocol_name.size() <= sizeof(Digest));

AuthenticatedCipher::Nonce encode_nonce(uint64_t number) {
  AuthenticatedCipher::Nonce nonce{};
  store(nonce.data() + 4, big_endian(number));
  return nonce;
}

}  // namespace

void CipherState::seal(Bytes plain, char* out, Bytes associated) {
  CHECK(plain.size() + tag_bytes <= max_message_bytes);
  cipher_.seal(encode_nonce(nonce_), associated, plain, out);
  count_message();
}

bool CipherState::open(Bytes sealed, char* out, Bytes associated) {
  if (!cipher_.open(encode_nonce(nonce_), associated, sealed, out)) return false;
  count_message();
  return true;
}

// The new key is made by the framework's REKEY.
void CipherState::count_message() {
  if (++nonce_ % messages_per_key != 0) return;
  std::array<char, sizeof(Digest) + tag_bytes> sealed;
  cipher_.seal(encode_nonce(UINT64_MAX), {}, bytes_of(Digest{}), sealed.data());
  cipher_ = AuthenticatedCipher(load<Digest>(sealed.data()));
}

HandshakeState::HandshakeState(Side side, Bytes prologue, AgreementKey ours, const PublicKey& theirs)
    : side_(side), static_key_(std::move(ours)), remote_static_key_(theirs) {
  copy_bytes(hash_.data(), protocol_name);
  chaining_key_ = hash_;
  mix_hash(prologue);
  const PublicKey own = static_key_.public_key();
  mix_hash(bytes_of(side == Side::initiator ? own : theirs));
  mix_hash(bytes_of(side == Side::initiator ? theirs : own));
}

std::optional<std::string> HandshakeState::write_message(Bytes payload) {
  CHECK(!ephemeral_key_ && remote_ephemeral_key_.has_value() == (side_ == Side::responder));
  std::string message(bytes_of(ephemeral_key_.emplace(AgreementKey::random()).public_key()));
  mix_hash(message);
  std::optional<CipherState> cipher = mix_keys();
  if (!cipher) return std::nullopt;
  std::string sealed(payload.size() + tag_bytes, '\0');
  cipher->seal(payload, sealed.data(), bytes_of(hash_));
  mix_hash(sealed);
  return message + sealed;
}

std::optional<std::string> HandshakeState::read_message(Bytes message) {
  CHECK(!remote_ephemeral_key_ && ephemeral_key_.has_value() == (side_ == Side::initiator));
  if (message.size() < sizeof(PublicKey) + tag_bytes) return std::nullopt;
  mix_hash(bytes_of(remote_ephemeral_key_.emplace(load<PublicKey>(message.data()))));
  std::optional<CipherState> cipher = mix_keys();
  const Bytes sealed = message.substr(sizeof(PublicKey));
  std::string payload(sealed.size() - tag_bytes, '\0');
  if (!cipher || !cipher->open(sealed, payload.data(), bytes_of(hash_))) return std::nullopt;
  mix_hash(sealed);
  return payload;
}

Session HandshakeState::split() const {
  CHECK(ephemeral_key_ && remote_ephemeral_key_);
  const auto [of_initiator, of_responder] = hkdf_sha256(bytes_of(chaining_key_), {}, {});
  if (side_ == Side::initiator) return {CipherState(of_initiator), CipherState(of_responder)};
  return {CipherState(of_responder), CipherState(of_initiator)};
}

void HandshakeState::mix_hash(Bytes data) { hash_ = sha256(std::string(bytes_of(hash_)).append(data)); }

// The two agreements of the current message. Returns the key for its payload.
std::optional<CipherState> HandshakeState::mix_keys() {
  const auto ours_ephemeral = [this] { return ephemeral_key_->agree_with(remote_static_key_); };
  const auto theirs_ephemeral = [this] { return static_key_.agree_with(*remote_ephemeral_key_); };
  const bool is_initiator = side_ == Side::initiator;
  std::array<std::optional<Digest>, 2> agreements;
  if (!ephemeral_key_ || !remote_ephemeral_key_) {
    agreements = {is_initiator ? ours_ephemeral() : theirs_ephemeral(),  // es
                  static_key_.agree_with(remote_static_key_)};           // ss
  } else {
    agreements = {ephemeral_key_->agree_with(*remote_ephemeral_key_),     // ee
                  is_initiator ? theirs_ephemeral() : ours_ephemeral()};  // se
  }
  std::array<Digest, 2> keys{};
  for (const std::optional<Digest>& agreement : agreements) {
    if (!agreement) return std::nullopt;
    keys = hkdf_sha256(bytes_of(chaining_key_), bytes_of(*agreement), {});
    chaining_key_ = keys[0];
  }
  return CipherState(keys[1]);
}

}  // namespace spillway::io::noise
