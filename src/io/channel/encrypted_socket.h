// Carries a stream as Noise transport messages, each after two bytes of its length. It keeps the guarantees
// of io/network.h. A channel writes a whole turn's messages at once, so they share one tag. The cipher moves
// the bytes between the caller's buffer and the socket's, so nothing is copied beside that.
#pragma once

#include <memory>

#include "io/channel/noise.h"
#include "io/network.h"

namespace spillway::io {

std::unique_ptr<Socket> make_encrypted_socket(std::unique_ptr<Socket> plain, noise::Session session);

}  // namespace spillway::io
