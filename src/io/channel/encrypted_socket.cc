#include "io/channel/encrypted_socket.h"

#include "base/units.h"
#include "io/byte_queue.h"
#include "io/layered_socket.h"

namespace spillway::io {
namespace {

using RecordSize = uint16_t;

constexpr size_t max_content_bytes = noise::max_message_bytes - noise::tag_bytes;
// Small enough to be in the core's cache still when the kernel copies it.
constexpr size_t max_transfer_bytes = 256 * KiB;

class EncryptedSocket final : public LayeredSocket {
 public:
  EncryptedSocket(std::unique_ptr<Socket> plain, noise::Session session)
      : LayeredSocket(std::move(plain)), session_(std::move(session)) {}

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    while (true) {
      ASSIGN_OR_RETURN(const size_t count, take_buffered(buffer));
      if (count > 0) return count;
      const std::span<char> space = received_.reserve(
          std::min(std::max(buffer.size(), read_ahead_bytes_), max_transfer_bytes) + 4 * KiB);
      ASSIGN_OR_RETURN(const size_t received, plain().read_some(space, deadline));
      received_.commit(received);
      // A busy worker gets to one read in a turn, so short reads would let a link fall behind. The reader
      // cannot tell that it should offer more room, since whole records seldom fill it.
      if (received == space.size()) read_ahead_bytes_ = 2 * received;
    }
  }

  Status write(Bytes bytes, Deadline deadline) override {
    while (!bytes.empty()) {
      const Bytes content = bytes.substr(0, max_content_bytes);
      bytes.remove_prefix(content.size());
      const auto size = static_cast<RecordSize>(content.size() + noise::tag_bytes);
      char* const record = sending_.reserve(sizeof size + size).data();
      store(record, size);
      session_.sending.seal(content, record + sizeof size);
      sending_.commit(sizeof size + size);
      if (bytes.empty() || sending_.size() + noise::max_message_bytes > max_transfer_bytes) {
        RETURN_IF_ERROR(plain().write(sending_.bytes(), deadline));
        sending_.consume(sending_.size());
      }
    }
    return {};
  }

 private:
  // Fills the buffer from the records that have arrived whole, and says how far it got.
  Result<size_t> take_buffered(std::span<char> buffer) {
    size_t count = 0;
    while (count < buffer.size()) {
      if (!left_over_.empty()) {
        count += left_over_.take(buffer.subspan(count));
        continue;
      }
      const std::optional<Bytes> record = next_record();
      if (!record) break;
      const size_t size = record->size() - std::min(record->size(), noise::tag_bytes);
      const bool fits = size <= buffer.size() - count;
      // The record stays where it is, so every later read fails in the same way.
      if (!session_.receiving.open(*record, fits ? &buffer[count] : left_over_.reserve(size).data())) {
        return error(Code::corrupt, "what came from {} was damaged or altered on the way", peer());
      }
      received_.consume(sizeof(RecordSize) + record->size());
      if (fits) {
        count += size;
      } else {
        left_over_.commit(size);
      }
    }
    return count;
  }

  std::optional<Bytes> next_record() const {
    const Bytes bytes = received_.bytes();
    if (bytes.size() < sizeof(RecordSize)) return std::nullopt;
    const auto size = load<RecordSize>(bytes.data());
    if (bytes.size() < sizeof size + size) return std::nullopt;
    return bytes.substr(sizeof size, size);
  }

  noise::Session session_;  // The reader and the writer each use one half.
  ByteQueue sending_;
  ByteQueue received_;
  size_t read_ahead_bytes_ = 0;
  ByteQueue left_over_;  // Of a record that was larger than the reader's buffer.
};

}  // namespace

std::unique_ptr<Socket> make_encrypted_socket(std::unique_ptr<Socket> plain, noise::Session session) {
  return std::make_unique<EncryptedSocket>(std::move(plain), std::move(session));
}

}  // namespace spillway::io
