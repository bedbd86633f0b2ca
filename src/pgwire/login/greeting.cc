#include "pgwire/login/greeting.h"

#include <array>

#include "sql/types/codecs/big_endian.h"

namespace spillway::pgwire {
namespace {

constexpr size_t max_packet_bytes = 10'000;
constexpr uint32_t cancel_code = 80877102;
constexpr uint32_t tls_code = 80877103;
constexpr uint32_t gss_code = 80877104;

// These packets have a length but no type.
Result<std::string> read_packet(io::Socket& socket, io::Deadline deadline) {
  std::string packet(sizeof(uint32_t), '\0');
  RETURN_IF_ERROR(socket.read_exactly(packet, deadline));
  const size_t size = big_endian(load<uint32_t>(packet.data()));
  if (size < 2 * sizeof(uint32_t) || size > max_packet_bytes) {
    return error(Code::invalid_argument, "invalid length of startup packet");
  }
  packet.resize(size);
  RETURN_IF_ERROR(socket.read_exactly(std::span(packet).subspan(sizeof(uint32_t)), deadline));
  return packet;
}

Result<CancelKey> decode_cancel_key(Decoder& decoder) {
  const CancelKey key{sql::get_big_endian<int32_t>(decoder), sql::get_big_endian<int32_t>(decoder)};
  RETURN_IF_ERROR(decoder.finish("cancel request"));
  return key;
}

}  // namespace

std::optional<CancelKey> read_cancel_request(io::Socket& socket, io::Deadline deadline) {
  std::array<char, 4 * sizeof(uint32_t)> packet{};
  if (!socket.read_exactly(packet, deadline).ok()) return std::nullopt;
  Decoder decoder(Bytes(packet.data(), packet.size()));
  const auto size = sql::get_big_endian<uint32_t>(decoder);
  const auto code = sql::get_big_endian<uint32_t>(decoder);
  if (size != packet.size() || code != cancel_code) return std::nullopt;
  return *decode_cancel_key(decoder);
}

Result<Greeting> read_greeting(io::Socket& plain, Encryption encrypt, io::Deadline deadline) {
  io::Socket* socket = &plain;
  // libpq may ask for GSSAPI, then for TLS, before it introduces itself.
  for (int packets = 0; packets < 3; ++packets) {
    ASSIGN_OR_RETURN(std::string packet, read_packet(*socket, deadline));
    Decoder decoder(Bytes(packet).substr(sizeof(uint32_t)));
    const auto code = sql::get_big_endian<uint32_t>(decoder);
    if (code == cancel_code) {
      ASSIGN_OR_RETURN(const CancelKey key, decode_cancel_key(decoder));
      return Greeting(key);
    }
    if (code != tls_code && code != gss_code) return Greeting(std::move(packet));
    const bool agreed = code == tls_code && encrypt && socket == &plain;
    RETURN_IF_ERROR(socket->write(agreed ? "S" : "N", deadline));
    if (agreed) {
      ASSIGN_OR_RETURN(socket, (*encrypt)());
    }
  }
  return error(Code::invalid_argument, "too many requests for encryption");
}

}  // namespace spillway::pgwire
