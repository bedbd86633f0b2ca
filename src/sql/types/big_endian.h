// Integers as PostgreSQL's protocol and binary formats write them: most significant byte first.
#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"

namespace spillway::sql {

// Its own inverse.
template <std::integral T>
T big_endian(T number) {
  return boost::endian::native_to_big(number);
}

template <std::integral T>
T get_big_endian(Decoder& decoder) {
  return big_endian(decoder.get<T>());
}

template <std::integral T>
void append_big_endian(std::string& out, std::type_identity_t<T> number) {
  out.append(bytes_of(big_endian(number)));
}

}  // namespace spillway::sql
