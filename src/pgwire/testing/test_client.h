// TestClient speaks the protocol message by message, for tests that must control every byte.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/environment.h"

namespace spillway::pgwire {

std::string frame(char type, Bytes body = {});
std::string startup_packet(std::string_view value = "", std::string_view parameter = "options");
std::string query_message(std::string_view text);
std::string parse_message(std::string_view statement, std::string_view text);
std::string bind_message(std::string_view portal, std::string_view statement,
                         const std::vector<std::string>& parameters = {});
std::string execute_message(std::string_view portal = "", int32_t max_rows = 0);
inline std::string run_message(std::string_view text) {
  return parse_message("", text) + bind_message("", "") + execute_message();
}

class TestClient {
 public:
  // Only connects.
  TestClient(io::Environment& environment, const io::Address& server);
  explicit TestClient(std::unique_ptr<io::Socket> socket) : socket_(std::move(socket)) {}

  void send(Bytes bytes);
  // Its type, and then its body.
  Result<std::string> next_message(io::Duration patience);
  // The replies up to the next ReadyForQuery, in short: "T D(1,a) C(SELECT 1) Z(I)", "E(ERROR 42601)".
  // It ends in "closed" if the connection does, and in "silence" after `patience` without a byte.
  std::string replies(io::Duration patience = std::chrono::seconds(1));
  std::string summarise(char type, Bytes body);  // One of those.
  // Every byte until the server hangs up or falls silent.
  std::string drain();

  std::string log_in(std::string_view value = "", std::string_view parameter = "options");
  // The same, with SCRAM.
  std::string log_in_with(std::string_view password, Bytes packet, io::Duration patience);
  std::string query(std::string_view text);
  // What to send, on another connection, to cancel this one's statement.
  std::string cancel_packet() const;

 private:
  std::unique_ptr<io::Socket> socket_;
  std::string cancel_key_;
};

}  // namespace spillway::pgwire
