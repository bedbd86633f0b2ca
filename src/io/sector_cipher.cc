#include "io/sector_cipher.h"

#include <openssl/evp.h>

#include <memory>

#include "base/check.h"

namespace spillway::io {
namespace {

const unsigned char* as_input(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

// Making one takes longer than encrypting a block. No task is suspended while it uses its thread's.
EVP_CIPHER_CTX* context_of_this_thread() {
  thread_local const auto context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> made(EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free);
    CHECK(EVP_CipherInit_ex(made.get(), EVP_aes_256_xts(), nullptr, nullptr, nullptr, 1) == 1);
    return made;
  }();
  return context.get();
}

}  // namespace

SectorCipher::SectorCipher(const Digest& key, size_t unit_bytes)
    : keys_(hkdf_sha256("", bytes_of(key), "spillway sectors")), unit_bytes_(unit_bytes) {}

void SectorCipher::transform(bool encrypts, Place place, Bytes input, char* out) const {
  CHECK(input.size() % unit_bytes_ == 0);
  EVP_CIPHER_CTX* const context = context_of_this_thread();
  for (size_t done = 0; done < input.size(); done += unit_bytes_) {
    const std::array<uint64_t, 2> tweak = {place.first_unit + done / unit_bytes_, place.file};
    CHECK(EVP_CipherInit_ex(context, nullptr, nullptr, done == 0 ? as_input(bytes_of(keys_)) : nullptr,
                            as_input(bytes_of(tweak)), encrypts) == 1);
    int size = 0;
    CHECK(EVP_CipherUpdate(context, reinterpret_cast<unsigned char*>(out + done), &size,
                           as_input(input.substr(done)), static_cast<int>(unit_bytes_)) == 1);
  }
}

}  // namespace spillway::io
