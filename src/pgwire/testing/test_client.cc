#include "pgwire/testing/test_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/testing/status_matchers.h"
#include "io/crypto.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::pgwire {
namespace {

using sql::append_big_endian;
using sql::get_big_endian;

constexpr uint32_t cancel_request_code = 80877102;

std::string terminated(std::string_view text) { return std::string(text) + '\0'; }

std::string with_length(Bytes body) {
  std::string packet;
  append_big_endian<uint32_t>(packet, body.size() + sizeof(uint32_t));
  return packet.append(body);
}

std::string_view error_field(Bytes body, char code) {
  while (body.front() != code) body.remove_prefix(body.find('\0') + 1);
  return body.substr(1, body.find('\0') - 1);
}

std::string row_values(Bytes body) {
  Decoder decoder(body);
  std::vector<std::string_view> values(get_big_endian<uint16_t>(decoder));
  for (std::string_view& value : values) {
    const auto size = get_big_endian<int32_t>(decoder);
    value = size < 0 ? "NULL" : decoder.get_raw(size);
  }
  return fmt::to_string(fmt::join(values, ","));
}

// The challenge is "r=nonce,s=salt,i=iterations".
std::string prove(std::string_view password, std::string_view greeting, const std::string& challenge) {
  const std::vector<std::string> fields = absl::StrSplit(challenge, ',');
  std::string salt;
  CHECK(absl::Base64Unescape(fields.at(1).substr(2), &salt));
  const io::Digest stretched = io::pbkdf2_sha256(password, salt, std::stoi(fields.at(2).substr(2)));
  const io::Digest key = io::hmac_sha256(bytes_of(stretched), "Client Key");
  const std::string answer = "c=biws," + fields[0];
  io::Digest proof = io::hmac_sha256(bytes_of(io::sha256(bytes_of(key))),
                                     fmt::format("{},{},{}", greeting, challenge, answer));
  std::ranges::transform(proof, key, proof.begin(), std::bit_xor<char>());
  return answer + ",p=" + to_base64(bytes_of(proof));
}

}  // namespace

std::string frame(char type, Bytes body) { return type + with_length(body); }

std::string startup_packet(std::string_view value, std::string_view parameter) {
  std::string body;
  append_big_endian<uint32_t>(body, 3 << 16);
  return with_length(body + terminated("user") + terminated("spillway") + terminated(parameter) +
                     terminated(value) + '\0');
}

std::string query_message(std::string_view text) { return frame('Q', terminated(text)); }

std::string parse_message(std::string_view statement, std::string_view text) {
  return frame('P', terminated(statement) + terminated(text) + std::string(2, '\0'));
}

std::string bind_message(std::string_view portal, std::string_view statement,
                         const std::vector<std::string>& parameters) {
  std::string body = terminated(portal) + terminated(statement);
  append_big_endian<uint16_t>(body, 0);
  append_big_endian<uint16_t>(body, parameters.size());
  for (const std::string& parameter : parameters) {
    append_big_endian<uint32_t>(body, parameter.size());
    body += parameter;
  }
  append_big_endian<uint16_t>(body, 0);
  return frame('B', body);
}

std::string execute_message(std::string_view portal, int32_t max_rows) {
  std::string body = terminated(portal);
  append_big_endian<int32_t>(body, max_rows);
  return frame('E', body);
}

TestClient::TestClient(io::Environment& environment, const io::Address& server)
    : socket_(must(environment.network().connect(server, io::no_deadline))) {}

// The server may hang up before it has read everything. Then replies() tells.
void TestClient::send(Bytes bytes) { socket_->write(bytes, io::no_deadline).ignore(); }

Result<std::string> TestClient::next_message(io::Duration patience) {
  std::string header(5, '\0');
  RETURN_IF_ERROR(socket_->read_exactly(header, io::after(patience)));
  std::string body(big_endian(load<uint32_t>(&header[1])) - sizeof(uint32_t), '\0');
  RETURN_IF_ERROR(socket_->read_exactly(body, io::after(patience)));
  return header.front() + std::move(body);
}

std::string TestClient::replies(io::Duration patience) {
  std::vector<std::string> summaries;
  for (char type = 0; type != 'Z';) {
    const Result<std::string> message = next_message(patience);
    if (!message.ok()) {
      summaries.emplace_back(message.status().is(Code::timed_out) ? "silence" : "closed");
      break;
    }
    type = message->front();
    summaries.push_back(summarise(type, Bytes(*message).substr(1)));
  }
  return fmt::to_string(fmt::join(summaries, " "));
}

std::string TestClient::drain() {
  std::string all;
  std::string piece(4096, '\0');
  while (true) {
    const Result<size_t> size = socket_->read_some(piece, io::after(std::chrono::seconds(1)));
    if (!size.ok()) return all;
    all.append(piece, 0, *size);
  }
}

std::string TestClient::summarise(char type, Bytes body) {
  if (type == 'K') cancel_key_ = body;
  if (type == 'E' || type == 'N') {
    return fmt::format("{}({} {})", type, error_field(body, 'S'), error_field(body, 'C'));
  }
  if (type == 'D') return fmt::format("D({})", row_values(body));
  if (type == 'C' || type == 'Z' || type == 'S') {
    return fmt::format("{}({})", type, body.substr(0, body.find('\0')));
  }
  return {type};
}

std::string TestClient::log_in(std::string_view value, std::string_view parameter) {
  send(startup_packet(value, parameter));
  const std::string answer = replies();
  return answer.ends_with("Z(I)") ? "ready" : answer;
}

std::string TestClient::log_in_with(std::string_view password, Bytes packet, io::Duration patience) {
  constexpr std::string_view greeting = "n=,r=nonce";
  constexpr size_t bytes_before_a_challenge = 5;
  std::string first = terminated("SCRAM-SHA-256");
  append_big_endian<uint32_t>(first, greeting.size() + 3);
  send(packet);
  for (const bool is_challenge : {false, true}) {
    const Result<std::string> request = next_message(patience);
    if (!request.ok()) return "closed";
    if (!request->starts_with('R')) return summarise(request->front(), Bytes(*request).substr(1));
    send(frame('p', is_challenge ? prove(password, greeting, request->substr(bytes_before_a_challenge))
                                 : fmt::format("{}n,,{}", first, greeting)));
  }
  const std::string answer = replies(patience);
  return answer.ends_with("Z(I)") ? "ready" : answer;
}

std::string TestClient::query(std::string_view text) {
  send(query_message(text));
  return replies();
}

std::string TestClient::cancel_packet() const {
  std::string body;
  append_big_endian<uint32_t>(body, cancel_request_code);
  return with_length(body + cancel_key_);
}

}  // namespace spillway::pgwire
