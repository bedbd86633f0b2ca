// Encoder and Decoder write and read the little-endian fields of messages and files.
//   D1. A Decoder never reads outside its input. Past the end it yields zeros and empty strings and
//       remembers the failure, so a caller reads all fields and then asks once.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace spillway {

class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  template <Plain T>
  Encoder& put(const T& value) {
    return put_raw(bytes_of(value));
  }
  Encoder& put_raw(Bytes bytes) {
    out_.append(bytes);
    return *this;
  }
  Encoder& put_sized(Bytes bytes) { return put(static_cast<uint32_t>(bytes.size())).put_raw(bytes); }

  template <Plain T>
  Encoder& put_vector(const std::vector<T>& values) {
    return put_sized({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)});
  }

 private:
  std::string& out_;
};

class Decoder {
 public:
  explicit Decoder(Bytes input) : rest_(input) {}

  template <Plain T>
  T get() {
    const Bytes bytes = get_raw(sizeof(T));
    return bytes.empty() ? T{} : load<T>(bytes.data());
  }
  Bytes get_raw(size_t size) {
    if (size > rest_.size()) [[unlikely]] {
      fail();
      return {};
    }
    const Bytes bytes(rest_.data(), size);
    rest_.remove_prefix(size);
    return bytes;
  }
  Bytes get_sized() { return get_raw(get<uint32_t>()); }

  template <Plain T>
  std::vector<T> get_vector() {
    const Bytes bytes = get_sized();
    if (bytes.size() % sizeof(T) != 0) {
      fail();
      return {};
    }
    std::vector<T> values(bytes.size() / sizeof(T));
    copy_bytes(reinterpret_cast<char*>(values.data()), bytes);
    return values;
  }

  Bytes rest() const { return rest_; }
  bool at_end() const { return rest_.empty(); }
  bool ok() const { return !failed_; }
  void fail() {
    failed_ = true;
    rest_ = {};
  }

  // Succeeds if the input was exactly the fields that were read.
  Status finish(std::string_view what) const {
    return ok() && at_end() ? Status() : error(Code::invalid_argument, "malformed {}", what);
  }

 private:
  Bytes rest_;
  bool failed_ = false;
};

}  // namespace spillway
