// Turns messages and stored records into bytes and back. A type takes part by listing its fields(), which are
// written in that order, without tags. One with a layout or limits of its own overloads write_field() and
// read_field() in this namespace, beside its declaration or as log/protocol/encoding.h does.
//   F1. Whatever decode_fields() returns is well formed: enumerations with a `last` are in range, and no sum of
//       two positions, epochs or durations overflows.
#pragma once

#include <chrono>
#include <string>
#include <tuple>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace spillway {

// The longest is that of the pieces of a backup of 64 TiB. An item may take eight times its size in memory.
inline constexpr uint32_t max_list_items = uint32_t{1} << 21;
// Far beyond any real position or epoch.
inline constexpr uint64_t greatest_field_number = uint64_t{1} << 59;

template <typename T>
concept HasFields = requires(T value) { T::fields(value); };

template <typename T>
concept ScalarField = Plain<T> && !HasFields<T> && !std::is_same_v<T, bool>;

inline void write_field(Encoder& out, std::same_as<bool> auto value) { out.put(static_cast<uint8_t>(value)); }
inline void write_field(Encoder& out, const std::string& value) { out.put_sized(value); }

inline void read_field(Decoder& in, bool& value) { value = in.get<uint8_t>() != 0; }
inline void read_field(Decoder& in, std::string& value) { value = in.get_sized(); }

inline void read_field(Decoder& in, std::chrono::nanoseconds& value) {
  value = in.get<std::chrono::nanoseconds>();
  if (value < std::chrono::nanoseconds::zero() || value > std::chrono::hours(1)) in.fail();
}

template <ScalarField T>
void write_field(Encoder& out, const T& value) {
  out.put(value);
}

template <ScalarField T>
void read_field(Decoder& in, T& value) {
  value = in.get<T>();
  if constexpr (requires { T::last; }) {
    if (value > T::last) in.fail();
  }
  if constexpr (std::is_same_v<T, Epoch> || std::is_same_v<T, Lsn>) {
    if (raw(value) > greatest_field_number) in.fail();
  }
}

template <HasFields T>
void write_field(Encoder& out, const T& value) {
  std::apply([&](const auto&... field) { (write_field(out, field), ...); }, T::fields(value));
}

template <HasFields T>
void read_field(Decoder& in, T& value) {
  std::apply([&](auto&... field) { (read_field(in, field), ...); }, T::fields(value));
}

template <typename Item>
void write_field(Encoder& out, const std::vector<Item>& items) {
  out.put(static_cast<uint32_t>(items.size()));
  for (const Item& item : items) write_field(out, item);
}

// The count may be a lie, so the list grows only as far as the input goes.
template <typename Item>
void read_field(Decoder& in, std::vector<Item>& items) {
  auto count = in.get<uint32_t>();
  if (count > max_list_items) in.fail();
  for (; count > 0 && in.ok(); --count) read_field(in, items.emplace_back());
}

template <typename... Fields>
std::string encode_fields(const Fields&... fields) {
  std::string bytes;
  bytes.reserve((sizeof fields + ... + 0));
  Encoder out(bytes);
  (write_field(out, fields), ...);
  return bytes;
}

template <typename T>
Result<T> decode_fields(Bytes bytes, std::string_view what) {
  T value{};
  Decoder in(bytes);
  read_field(in, value);
  RETURN_IF_ERROR(in.finish(what));
  return value;
}

}  // namespace spillway
