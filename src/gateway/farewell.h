// The only replies that a gateway makes itself. Each ends its connection.
#pragma once

#include <cstdint>
#include <string>

#include "gateway/shared.h"

namespace spillway::gateway {

enum class Farewell : uint8_t {
  too_many_clients,
  login_interrupted,
  no_primary,
  session_lost,
  stopping,
};

enum class ClientState : uint8_t {
  logging_in,
  logged_in,
  in_doubt,  // A primary may have been given a request which is not answered.
};

std::string spell(Farewell farewell, ClientState client = ClientState::logging_in);
std::string spell_protocol_violation(std::string_view reason);

// For a client that has no stream.
void turn_away(Shared& shared, io::Socket& socket, Bytes last_message);

}  // namespace spillway::gateway
