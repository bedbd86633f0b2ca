// The records that follow a TLS handshake. The input is a list of pieces, most of which are sealed with the
// right key, or no input would get past their tags.
#include "base/check.h"
#include "base/codec.h"
#include "fuzz.h"
#include "io/testing/looped_socket.h"
#include "io/tls_records.h"
#include "io/traffic_key.h"

namespace spillway {

void fuzz(Bytes input) {
  enum class Piece : uint8_t { data, any_type, any_type_then_new_key, unsealed };
  Decoder decoder(input);
  const auto options = decoder.get<uint8_t>();
  const io::LongDigest secret{};
  io::TrafficKey key(secret);
  auto looped = std::make_unique<io::LoopedSocket>();
  std::string sent;
  bool is_only_data = true;
  while (decoder.ok() && !decoder.at_end()) {
    const auto piece = static_cast<Piece>(decoder.get<uint8_t>() % 4);
    const auto type =
        piece == Piece::data ? io::ContentType::application_data : decoder.get<io::ContentType>();
    const Bytes content = decoder.get_raw(decoder.get<uint8_t>());
    is_only_data &= piece == Piece::data;
    if (piece == Piece::unsealed) {
      looped->wire.append(content);
      continue;
    }
    key.seal(type, content, looped->wire);
    if (piece == Piece::any_type_then_new_key) key.update();
    std::string unpadded = std::string(content) + static_cast<char>(type);
    unpadded.resize(unpadded.find_last_not_of('\0') + 1);
    if (unpadded.ends_with(static_cast<char>(io::ContentType::application_data)))
      sent.append(unpadded, 0, unpadded.size() - 1);
  }

  const auto socket = io::make_record_socket(
      std::move(looped),
      {.sending_secret = secret, .receiving_secret = secret, .is_server = (options & 1) != 0},
      (options & 2) != 0 ? io::TlsBuffers::kept : io::TlsBuffers::transient);
  std::vector<char> buffer(1 + options / 4 * 5);
  std::string received;
  for (auto count = socket->read_some(buffer, io::no_deadline); count.ok();
       count = socket->read_some(buffer, io::no_deadline))
    received.append(buffer.data(), *count);
  CHECK(is_only_data ? received == sent : sent.starts_with(received));  // TR2.
  CHECK(!socket->read_some(buffer, io::no_deadline).ok());
}

}  // namespace spillway
