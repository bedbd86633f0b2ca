// SectorCipher is AES-256-XTS, which encrypts a sector in its place. Any thread may call it.
//   SC1. Each 16 bytes depend only on their own content and place. So a write that is torn between two sectors,
//        or made again with more in it, leaves each sector as it was in one of the writes.
//   SC2. It authenticates nothing. The checksums that lie within what it encrypts find damage, as without it.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "io/crypto.h"

namespace spillway::io {

class SectorCipher {
 public:
  // Where some units lie. No two places under one key should have the same two numbers.
  struct Place {
    uint64_t file = 0;
    uint64_t first_unit = 0;
  };

  SectorCipher(const Digest& key, size_t unit_bytes);

  // Both take whole units. The input and `out` may be the same.
  void encrypt(Place place, Bytes plain, char* out) const { transform(true, place, plain, out); }
  void decrypt(Place place, Bytes encrypted, char* out) const { transform(false, place, encrypted, out); }

 private:
  void transform(bool encrypts, Place place, Bytes input, char* out) const;

  std::array<Digest, 2> keys_;
  size_t unit_bytes_;
};

}  // namespace spillway::io
