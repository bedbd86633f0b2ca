#include "io/crypto.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/check.h"

namespace spillway::io {
namespace {

const unsigned char* as_input(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* as_output(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

}  // namespace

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

Digest pbkdf2_sha256(Bytes password, Bytes salt, uint32_t iterations) {
  Digest salted;
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), as_input(salt),
                          static_cast<int>(salt.size()), static_cast<int>(iterations), EVP_sha256(),
                          salted.size(), as_output(salted.data())) == 1);
  return salted;
}

std::string secret_random_bytes(size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(as_output(bytes.data()), static_cast<int>(count)) == 1);
  return bytes;
}

}  // namespace spillway::io
