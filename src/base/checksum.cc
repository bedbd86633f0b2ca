#include "base/checksum.h"

#include <isa-l/crc.h>

#if defined(__x86_64__)
#include <nmmintrin.h>
#endif

#include <climits>
#include <utility>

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

#if defined(__x86_64__)
// Below this, as for a payment's redo or a row's proof, ISA-L takes twice as long as the plain instruction.
constexpr size_t bytes_worth_folding = 256;

[[gnu::target("sse4.2")]] uint32_t crc32c_of_few(Bytes bytes, uint32_t so_far) {
  const char* next = bytes.data();
  uint64_t wide = ~so_far;
  for (size_t words = bytes.size() / 8; words > 0; --words, next += 8)
    wide = _mm_crc32_u64(wide, load<uint64_t>(next));
  auto state = static_cast<uint32_t>(wide);
  if ((bytes.size() & 4) != 0) state = _mm_crc32_u32(state, load<uint32_t>(std::exchange(next, next + 4)));
  if ((bytes.size() & 2) != 0) state = _mm_crc32_u16(state, load<uint16_t>(std::exchange(next, next + 2)));
  if ((bytes.size() & 1) != 0) state = _mm_crc32_u8(state, load<uint8_t>(next));
  return ~state;
}
#endif

}  // namespace

uint32_t crc32c(Bytes bytes, uint32_t so_far) {
  CHECK(bytes.size() <= INT_MAX);
  if (bytes.empty()) return so_far;
#if defined(__x86_64__)
  if (bytes.size() < bytes_worth_folding && __builtin_cpu_supports("sse4.2"))
    return crc32c_of_few(bytes, so_far);
#endif
  // ISA-L only reads the buffer, though its signature does not say so.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const uint32_t checksum = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~so_far);
  clear_upper_vector_state();
  return checksum;
}

}  // namespace spillway
