// A socket that reads what was written to it, and never waits.
#pragma once

#include "io/byte_queue.h"
#include "io/network.h"

namespace spillway::io {

struct LoopedSocket final : Socket {
  Result<size_t> read_some(std::span<char> buffer, Deadline /*deadline*/) override {
    if (wire.empty()) return Status(Code::unavailable, "there is no more");
    return wire.take(buffer);
  }
  Status write(Bytes bytes, Deadline /*deadline*/) override {
    wire.append(bytes);
    return {};
  }
  void shutdown() override {}
  void stop_reading() override {}
  bool has_peer_closed() const override { return false; }
  Address peer() const override { return {}; }

  ByteQueue wire;
};

}  // namespace spillway::io
