// Writes and reads what lists its parts in fields(), as compactly as a trunk needs it. A number is a varint, and a
// string or a list follows its length. A Decoder fails on a number that is too large for its field.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "base/ids.h"
#include "base/varint.h"

namespace spillway::pgwire::trunk {

template <typename T>
concept StringField = std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>;

template <typename T>
void put_field(std::string& out, const T& value) {
  if constexpr (StringField<T>) {
    put_varint(out, value.size());
    out += value;
  } else if constexpr (std::is_enum_v<T>) {
    put_field(out, raw(value));
  } else if constexpr (std::is_integral_v<T>) {
    put_varint(out, static_cast<uint64_t>(value));
  } else if constexpr (requires { value.has_value(); }) {
    put_field(out, value.has_value());
    if (value) put_field(out, *value);
  } else if constexpr (requires { value.begin(); }) {
    put_varint(out, value.size());
    for (const auto& element : value) put_field(out, element);
  } else {
    std::apply([&](const auto&... field) { (put_field(out, field), ...); }, T::fields(value));
  }
}

template <typename T>
void get_field(Decoder& in, T& value) {
  if constexpr (StringField<T>) {
    value = in.get_raw(get_varint(in));
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    get_field(in, number);
    value = T{number};
  } else if constexpr (std::is_integral_v<T>) {
    const uint64_t number = get_varint(in);
    value = static_cast<T>(number);
    if (static_cast<uint64_t>(value) != number) in.fail();
  } else if constexpr (requires { value.has_value(); }) {
    bool is_present = false;
    get_field(in, is_present);
    if (is_present) get_field(in, value.emplace());
  } else if constexpr (requires { value.begin(); }) {
    for (uint64_t left = get_varint(in); left > 0 && in.ok(); --left) get_field(in, value.emplace_back());
  } else {
    std::apply([&](auto&... field) { (get_field(in, field), ...); }, T::fields(value));
  }
}

template <typename T>
std::string encode_fields(const T& value) {
  std::string out;
  put_field(out, value);
  return out;
}

// Nothing unless the bytes are exactly one such value.
template <typename T>
std::optional<T> decode_fields(Bytes bytes) {
  Decoder in(bytes);
  T value{};
  get_field(in, value);
  return in.ok() && in.at_end() ? std::optional(std::move(value)) : std::nullopt;
}

}  // namespace spillway::pgwire::trunk
