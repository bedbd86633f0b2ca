// The engine's data model: many trees, each an ordered map from byte keys to byte values.
// Keys compare as unsigned bytes, and a prefix sorts before what extends it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace spillway {

using Bytes = std::string_view;

// Names a tree for as long as it exists. The id of a committed tree is never given out again.
enum class TreeId : uint64_t {};

// Exists in every database from its first moment, and cannot be dropped. It is the place to
// record the ids of the other trees.
inline constexpr TreeId first_tree{1};

inline constexpr size_t max_key_bytes = 2000;
inline constexpr size_t max_value_bytes = size_t{16} << 20;

// The keys from `begin` up to, but not including, `end`. The default is every key.
struct KeyRange {
  Bytes begin{};
  std::optional<Bytes> end{};
};

enum class Direction : uint8_t { forward, backward };

// An estimate in two parts, which add up.
struct RangeSize {
  double rows = 0;
  double leaves = 0;  // Those whose rows were not counted.
};

}  // namespace spillway
