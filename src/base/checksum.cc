#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.h"

namespace spillway {

uint32_t crc32c(Bytes bytes, uint32_t so_far) {
  CHECK(bytes.size() <= INT_MAX);
  if (bytes.empty()) return so_far;
  // ISA-L only reads the buffer, though its signature does not say so.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~so_far);
}

}  // namespace spillway
