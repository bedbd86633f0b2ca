// Integers as PostgreSQL's protocol and binary formats write them: most significant byte first.
#pragma once

#include <concepts>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "sql/types/error.h"

namespace spillway::sql {

template <std::integral T>
T get_big_endian(Decoder& decoder) {
  return big_endian(decoder.get<T>());
}

template <std::integral T>
void append_big_endian(std::string& out, std::type_identity_t<T> number) {
  out.append(bytes_of(big_endian(number)));
}

// Reads the binary form of a value, and fails as PostgreSQL does if it is too short or too long.
class NetworkReader {
 public:
  explicit NetworkReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(size_t count) {
    if (count > rest_.size()) fail(sqlstate::protocol_violation, "insufficient data left in message");
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return taken;
  }

  template <typename Integer>
  Integer read() {
    return big_endian(load<Integer>(take(sizeof(Integer)).data()));
  }

  void expect_end() const {
    if (!rest_.empty()) fail(sqlstate::invalid_binary_representation, "incorrect binary data format");
  }

 private:
  std::string_view rest_;
};

}  // namespace spillway::sql
