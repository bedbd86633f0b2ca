// Integers as the binary forms of values hold them: most significant byte first.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <string>
#include <string_view>

#include "sql/types/error.h"

namespace spillway::sql {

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
    Integer number;
    std::memcpy(&number, take(sizeof(number)).data(), sizeof(number));
    return boost::endian::big_to_native(number);
  }

  void expect_end() const {
    if (!rest_.empty()) fail(sqlstate::invalid_binary_representation, "incorrect binary data format");
  }

 private:
  std::string_view rest_;
};

template <typename Integer>
void append_network(std::type_identity_t<Integer> number, std::string& out) {
  const Integer swapped = boost::endian::native_to_big(number);
  out.append(reinterpret_cast<const char*>(&swapped), sizeof(swapped));
}

}  // namespace spillway::sql
