// LZ4's blocks, for redo, for the stores' files and for long values. Any thread may call these, and none suspends.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"

namespace spillway::page {

// The quick one takes about half the time on rows, and its blocks are a few percent larger.
enum class Effort : bool { quick, usual };

// Appends a block to `out`, unless that would take more than `most_bytes`. `plain` must not lie in `out`.
[[nodiscard]] bool compress(Bytes plain, size_t most_bytes, Effort effort, std::string& out);

// The start of `room` that it has filled. Nothing if `block`, which may be any bytes, is no block or does not fit.
std::optional<Bytes> expand(Bytes block, std::span<char> room);

}  // namespace spillway::page
