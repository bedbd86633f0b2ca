// Byte strings. They compare as unsigned bytes, which is the order of keys everywhere.
#pragma once

#include <bit>
#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace spillway {

static_assert(std::endian::native == std::endian::little, "stored layouts are little-endian");

using Bytes = std::string_view;

// A type that may be copied to a socket or a disk as it is: it has no padding.
template <typename T>
concept Plain = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T> &&
                !std::is_pointer_v<T> && !std::is_same_v<T, Bytes>;

template <Plain T>
Bytes bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Reads and writes at any alignment.
template <Plain T>
T load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <Plain T>
void store(char* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

// Most significant byte first, so that unsigned numbers sort as their bytes do. Its own inverse.
template <std::integral T>
T big_endian(T number) {
  return boost::endian::native_to_big(number);
}

// Returns the end of the copy. Unlike memcpy, it accepts an empty source without an address.
inline char* copy_bytes(char* to, Bytes from) {
  if (!from.empty()) std::memcpy(to, from.data(), from.size());
  return to + from.size();
}

// Makes `prefix` the first key after all that begin with it. False if there is none.
bool advance_past_prefix(std::string& prefix);

// For messages about keys and damaged data.
std::string to_hex(Bytes bytes);
std::string to_base64(Bytes bytes);

}  // namespace spillway
