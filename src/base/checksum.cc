#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.h"

namespace spillway {
namespace {

// With AVX-512, ISA-L 2.30 returns with the upper halves of the vector registers in use. The SSE code that
// follows then loses some 300 ns (journal/redo-proves-its-result.md).
void clear_upper_vector_state() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

uint32_t crc32c(Bytes bytes, uint32_t so_far) {
  CHECK(bytes.size() <= INT_MAX);
  if (bytes.empty()) return so_far;
  // ISA-L only reads the buffer, though its signature does not say so.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const uint32_t checksum = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~so_far);
  clear_upper_vector_state();
  return checksum;
}

}  // namespace spillway
