// The few primitives with which nodes and clients prove who they are, on byte strings.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace spillway::io {

using Digest = std::array<char, 32>;

Digest sha256(Bytes input);
Digest hmac_sha256(Bytes key, Bytes input);
Digest pbkdf2_sha256(Bytes password, Bytes salt, uint32_t iterations);

// From the system, also inside a simulation.
std::string secret_random_bytes(size_t count);

}  // namespace spillway::io
