// Writes and reads the records of backups, and the messages to their servers. It is the log's encoding
// (log/protocol/encoding.h) with lists and times added. A type takes part by listing its fields().
#pragma once

#include <algorithm>
#include <vector>

#include "io/tasks/clock.h"
#include "log/protocol/encoding.h"

namespace spillway::backup {

// The longest is that of the pieces of 64 TiB. An item may take eight times its size in memory.
inline constexpr uint32_t max_list_items = uint32_t{1} << 21;

// For a time that a file or another machine has told: between 1970 and 2116, so that sums and differences
// of such times do not overflow.
inline io::WallTime within_reason(io::WallTime time) {
  return std::clamp(time, io::WallTime(), io::WallTime(io::Duration(INT64_MAX / 2)));
}

template <typename T>
concept IsList = std::is_same_v<T, std::vector<typename T::value_type>>;

template <typename T>
void write_field(Encoder& out, const T& value) {
  if constexpr (log::encoding::Composite<T>) {
    std::apply([&](const auto&... field) { (write_field(out, field), ...); }, T::fields(value));
  } else if constexpr (IsList<T>) {
    out.put(static_cast<uint32_t>(value.size()));
    for (const auto& item : value) write_field(out, item);
  } else if constexpr (std::is_same_v<T, io::WallTime>) {
    out.put(value.time_since_epoch().count());
  } else {
    log::encoding::write(out, value);
  }
}

template <typename T>
void read_field(Decoder& in, T& value) {
  if constexpr (log::encoding::Composite<T>) {
    std::apply([&](auto&... field) { (read_field(in, field), ...); }, T::fields(value));
  } else if constexpr (IsList<T>) {
    // The count may be a lie, so the list grows only as far as the input goes.
    auto count = in.get<uint32_t>();
    if (count > max_list_items) in.fail();
    for (; count > 0 && in.ok(); --count) read_field(in, value.emplace_back());
  } else if constexpr (std::is_same_v<T, io::WallTime>) {
    value = io::WallTime(io::Duration(in.get<int64_t>()));
  } else {
    log::encoding::read(in, value);
  }
}

template <typename... Fields>
std::string encode_fields(const Fields&... fields) {
  std::string bytes;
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

}  // namespace spillway::backup
