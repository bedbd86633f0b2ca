// Turns the log's messages and its control record into bytes and back. A type takes part by listing
// its fields(). Whatever decode() returns is well formed: enumerations are in range, and histories,
// lineages and memberships are valid.
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "base/codec.h"
#include "log/protocol/messages.h"

namespace spillway::log {
namespace encoding {

template <typename T>
concept Composite = requires(T value) { T::fields(value); };

template <typename T>
concept Scalar = Plain<T> && !Composite<T> && !std::is_same_v<T, bool>;

void write(Encoder& out, bool value);
void write(Encoder& out, const std::string& value);
void write(Encoder& out, const io::Address& value);
void write(Encoder& out, const EpochHistory& value);
void write(Encoder& out, const Lineage& value);
void write(Encoder& out, const Membership& value);

void read(Decoder& in, bool& value);
void read(Decoder& in, std::string& value);
void read(Decoder& in, io::Address& value);
void read(Decoder& in, EpochHistory& value);
void read(Decoder& in, Lineage& value);
void read(Decoder& in, Membership& value);
void read(Decoder& in, io::Duration& value);
void read(Decoder& in, Epoch& value);
void read(Decoder& in, Lsn& value);

template <typename T>
void write(Encoder& out, const std::vector<T>& values);
template <typename T>
void read(Decoder& in, std::vector<T>& values);

template <Scalar T>
void write(Encoder& out, const T& value) {
  out.put(value);
}

template <Scalar T>
void read(Decoder& in, T& value) {
  value = in.get<T>();
  if constexpr (requires { T::last; }) {
    if (value > T::last) in.fail();
  }
}

template <Composite T>
void write(Encoder& out, const T& value) {
  std::apply([&](const auto&... field) { (write(out, field), ...); }, T::fields(value));
}

template <Composite T>
void read(Decoder& in, T& value) {
  std::apply([&](auto&... field) { (read(in, field), ...); }, T::fields(value));
}

template <typename T>
void write(Encoder& out, const std::vector<T>& values) {
  out.put(static_cast<uint32_t>(values.size()));
  for (const T& value : values) write(out, value);
}

template <typename T>
void read(Decoder& in, std::vector<T>& values) {
  values.clear();
  for (auto left = in.get<uint32_t>(); left > 0 && in.ok(); --left) read(in, values.emplace_back());
}

}  // namespace encoding

template <encoding::Composite T>
std::string encode(const T& value) {
  std::string bytes;
  bytes.reserve(sizeof value);
  Encoder out(bytes);
  encoding::write(out, value);
  return bytes;
}

template <encoding::Composite T>
Result<T> decode(Bytes bytes, std::string_view what) {
  T value;
  Decoder in(bytes);
  encoding::read(in, value);
  RETURN_IF_ERROR(in.finish(what));
  return value;
}

}  // namespace spillway::log
