#include "io/crypto.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <utility>

#include "base/check.h"

namespace spillway::io {
namespace {

const unsigned char* as_input(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* as_output(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

using Key = std::shared_ptr<EVP_PKEY>;
using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

constexpr size_t signature_bytes = 64;

Key own(EVP_PKEY* key) {
  CHECK(key != nullptr);
  return {key, EVP_PKEY_free};
}

Key private_key_from(int algorithm, const Digest& secret) {
  return own(EVP_PKEY_new_raw_private_key(algorithm, nullptr, as_input(bytes_of(secret)), secret.size()));
}

Key public_key_from(int algorithm, const PublicKey& key) {
  return own(EVP_PKEY_new_raw_public_key(algorithm, nullptr, as_input(bytes_of(key)), key.size()));
}

PublicKey public_half_of(const Key& pair) {
  PublicKey key;
  size_t size = key.size();
  CHECK(EVP_PKEY_get_raw_public_key(pair.get(), as_output(key.data()), &size) == 1);
  return key;
}

// A failure leaves its reason in this thread's queue, where TLS would take it for one of its own.
bool succeeded(int result) {
  if (result != 1) ERR_clear_error();
  return result == 1;
}

template <typename Output>
Output hmac(const EVP_MD* hash, Bytes key, Bytes input) {
  Output digest;
  CHECK(HMAC(hash, key.data(), static_cast<int>(key.size()), as_input(input), input.size(),
             as_output(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace

Digest sha256(Bytes input) {
  Digest digest;
  CHECK(EVP_Digest(input.data(), input.size(), as_output(digest.data()), nullptr, EVP_sha256(), nullptr) ==
        1);
  return digest;
}

Digest hmac_sha256(Bytes key, Bytes input) { return hmac<Digest>(EVP_sha256(), key, input); }

LongDigest hmac_sha384(Bytes key, Bytes input) { return hmac<LongDigest>(EVP_sha384(), key, input); }

Digest pbkdf2_sha256(Bytes password, Bytes salt, uint32_t iterations) {
  Digest salted;
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), as_input(salt),
                          static_cast<int>(salt.size()), static_cast<int>(iterations), EVP_sha256(),
                          salted.size(), as_output(salted.data())) == 1);
  return salted;
}

std::array<Digest, 2> hkdf_sha256(Bytes salt, Bytes secret, Bytes purpose) {
  const Digest key = hmac_sha256(salt, secret);
  const Digest first = hmac_sha256(bytes_of(key), std::string(purpose) + '\1');
  return {first, hmac_sha256(bytes_of(key), std::string(bytes_of(first)).append(purpose) + '\2')};
}

std::string secret_random_bytes(size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(as_output(bytes.data()), static_cast<int>(count)) == 1);
  return bytes;
}

AgreementKey::AgreementKey(const Digest& secret) : key_(private_key_from(EVP_PKEY_X25519, secret)) {}

AgreementKey AgreementKey::random() {
  return AgreementKey(load<Digest>(secret_random_bytes(sizeof(Digest)).data()));
}

PublicKey AgreementKey::public_key() const { return public_half_of(key_); }

std::optional<Digest> AgreementKey::agree_with(const PublicKey& theirs) const {
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new(key_.get(), nullptr), EVP_PKEY_CTX_free);
  CHECK(context != nullptr && EVP_PKEY_derive_init(context.get()) == 1);
  Digest shared;
  size_t size = shared.size();
  if (!succeeded(EVP_PKEY_derive_set_peer(context.get(), public_key_from(EVP_PKEY_X25519, theirs).get())) ||
      !succeeded(EVP_PKEY_derive(context.get(), as_output(shared.data()), &size))) {
    return std::nullopt;
  }
  return shared;
}

SigningKey::SigningKey(const Digest& secret) : key_(private_key_from(EVP_PKEY_ED25519, secret)) {}

PublicKey SigningKey::public_key() const { return public_half_of(key_); }

std::string SigningKey::sign(Bytes message) const {
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string signature(signature_bytes, '\0');
  size_t size = signature.size();
  CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) == 1);
  CHECK(EVP_DigestSign(context.get(), as_output(signature.data()), &size, as_input(message),
                       message.size()) == 1);
  return signature;
}

bool SigningKey::verify(const PublicKey& signer, Bytes message, Bytes signature) {
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const Key key = public_key_from(EVP_PKEY_ED25519, signer);
  CHECK(EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  return succeeded(EVP_DigestVerify(context.get(), as_input(signature), signature.size(), as_input(message),
                                    message.size()));
}

AuthenticatedCipher::AuthenticatedCipher(const Digest& key)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, as_input(bytes_of(key)), nullptr, 1) ==
        1);
}

void AuthenticatedCipher::seal(const Nonce& nonce, Bytes associated, Bytes plain, char* out) {
  transform(true, nonce, associated, plain, out);
  int size = 0;
  CHECK(EVP_CipherFinal_ex(context_.get(), as_output(out), &size) == 1);
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, out + plain.size()) == 1);
}

bool AuthenticatedCipher::open(const Nonce& nonce, Bytes associated, Bytes sealed, char* out) {
  if (sealed.size() < tag_bytes) return false;
  const Bytes content = sealed.substr(0, sealed.size() - tag_bytes);
  auto tag = load<std::array<char, tag_bytes>>(sealed.data() + content.size());
  transform(false, nonce, associated, content, out);
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag.data()) == 1);
  int size = 0;
  return succeeded(EVP_CipherFinal_ex(context_.get(), as_output(out), &size));
}

void AuthenticatedCipher::transform(bool seals, const Nonce& nonce, Bytes associated, Bytes input,
                                    char* out) {
  const auto* const key = reinterpret_cast<const unsigned char*>(std::exchange(new_key_, nullptr));
  CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key, as_input(bytes_of(nonce)), seals) == 1);
  const auto update = [this](Bytes bytes, char* to) {
    int size = 0;
    CHECK(bytes.empty() || EVP_CipherUpdate(context_.get(), as_output(to), &size, as_input(bytes),
                                            static_cast<int>(bytes.size())) == 1);
  };
  update(associated, nullptr);
  update(input, out);
}

}  // namespace spillway::io
