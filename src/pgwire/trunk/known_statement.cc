#include "pgwire/trunk/known_statement.h"

#include "base/codec.h"

namespace spillway::pgwire::trunk {

std::string Adoption::encode() const {
  std::string message(1, message_type);
  const auto length = static_cast<uint32_t>(sizeof(uint32_t) + name.size() + 1 + token.size());
  Encoder(message).put(big_endian(length)).put_raw(name).put('\0').put_raw(token);
  return message;
}

std::optional<Adoption> Adoption::decode(Bytes body) {
  const size_t end = body.find('\0');
  if (end == 0 || end == Bytes::npos) return std::nullopt;
  return Adoption{body.substr(0, end), body.substr(end + 1)};
}

}  // namespace spillway::pgwire::trunk
