#include "page/compression.h"

#include <lz4.h>

#include "base/check.h"

namespace spillway::page {

bool compress(Bytes plain, size_t most_bytes, Effort effort, std::string& out) {
  CHECK(plain.size() <= LZ4_MAX_INPUT_SIZE && most_bytes <= plain.size());
  // It is too large for a task's stack.
  static constinit thread_local LZ4_stream_t state{};
  const int acceleration = effort == Effort::quick ? 4 : 1;
  const size_t start = out.size();
  out.resize(start + most_bytes);
  const int size =
      LZ4_compress_fast_extState(&state, plain.data(), out.data() + start, static_cast<int>(plain.size()),
                                 static_cast<int>(most_bytes), acceleration);
  out.resize(start + size);
  return size > 0;
}

std::optional<Bytes> expand(Bytes block, std::span<char> room) {
  CHECK(block.size() <= LZ4_MAX_INPUT_SIZE && room.size() <= LZ4_MAX_INPUT_SIZE);
  const int size = LZ4_decompress_safe(block.data(), room.data(), static_cast<int>(block.size()),
                                       static_cast<int>(room.size()));
  return size >= 0 ? std::optional(Bytes(room.data(), size)) : std::nullopt;
}

}  // namespace spillway::page
