#include "io/channel/encrypted_socket.h"

#include <gtest/gtest.h>

#include <string>

#include "base/units.h"

namespace spillway::io {
namespace {

// It gives back what was written to it.
struct EchoingSocket final : Socket {
  Result<size_t> read_some(std::span<char> buffer, Deadline) override {
    ++reads;
    const size_t count = written.copy(buffer.data(), buffer.size(), taken);
    taken += count;
    return count;
  }
  Status write(Bytes bytes, Deadline) override {
    written += bytes;
    return {};
  }
  void shutdown() override {}
  void stop_reading() override {}
  bool has_peer_closed() const override { return false; }
  Address peer() const override { return {}; }

  std::string written;
  size_t taken = 0;
  size_t reads = 0;
};

TEST(EncryptedSocket, TakesABacklogInFewReadsHoweverLittleRoomItsReaderOffers) {
  auto plain = std::make_unique<EchoingSocket>();
  const EchoingSocket& wire = *plain;
  const Digest key = sha256("key");
  const auto socket =
      make_encrypted_socket(std::move(plain), {noise::CipherState(key), noise::CipherState(key)});
  std::string sent;
  while (sent.size() < 2 * MiB) sent += std::to_string(sent.size());
  ASSERT_TRUE(socket->write(sent, no_deadline).ok());

  std::string received;
  for (std::string room(16 * KiB, '\0'); received.size() < sent.size();) {
    const Result<size_t> count = socket->read_some(room, no_deadline);
    ASSERT_TRUE(count.ok());
    received.append(room, 0, *count);
  }

  EXPECT_TRUE(received == sent);
  EXPECT_LT(wire.reads, sent.size() / (128 * KiB));
}

}  // namespace
}  // namespace spillway::io
