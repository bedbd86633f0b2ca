#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace spillway {

// CRC-32C. Pass an earlier result as `so_far` to go on over more bytes.
uint32_t crc32c(Bytes bytes, uint32_t so_far = 0);

}  // namespace spillway
