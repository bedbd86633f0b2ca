#include "io/tls_records.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <atomic>

#include "base/memory_account.h"
#include "base/units.h"
#include "io/byte_queue.h"
#include "io/traffic_key.h"

namespace spillway::io {
namespace {

using namespace std::string_view_literals;

constexpr size_t max_sealed_bytes = 16 * KiB + record_trailer_bytes;

constexpr Bytes close_notify = "\1\0"sv;
constexpr Bytes key_update = "\x18\0\0\1\0"sv;
constexpr Bytes key_update_with_request = "\x18\0\0\1\1"sv;
constexpr char new_session_ticket = 4;

// The reader and the writer share only the wish for a new key.
class RecordSocket final : public TlsSocket {
 public:
  RecordSocket(std::unique_ptr<Socket> plain, const FinishedHandshake& handshake, TlsBuffers buffers)
      : TlsSocket(std::move(plain)),
        keeps_buffers_(buffers == TlsBuffers::kept),
        is_server_(handshake.is_server),
        records_for_a_key_(handshake.records_for_a_key),
        receiving_(handshake.receiving_secret),
        sending_(handshake.sending_secret),
        certificate_hash_(handshake.certificate_hash) {
    incoming_.append(handshake.received);
  }

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    const MemoryRefusal never = MemoryRefusal::forbidden();
    while (true) {
      const size_t count = take_content(buffer);
      if (!keeps_buffers_ && incoming_.empty()) incoming_ = {};
      if (!keeps_buffers_ && left_over_.empty()) left_over_ = {};
      if (count > 0) return count;
      RETURN_IF_ERROR(read_failure_);
      RETURN_IF_ERROR(receive(buffer, deadline));
    }
  }

  Status write(Bytes bytes, Deadline deadline) override {
    const MemoryRefusal never = MemoryRefusal::forbidden();
    while (!bytes.empty() || !outgoing_.empty()) {
      seal_step(bytes);
      RETURN_IF_ERROR(send_records(deadline));
    }
    return {};
  }

  bool try_write(Bytes& bytes) override {
    const MemoryRefusal never = MemoryRefusal::forbidden();
    seal_step(bytes);
    if (!try_to_send(outgoing_)) return false;
    if (!keeps_buffers_) outgoing_ = {};
    return bytes.empty();
  }

  Status say_goodbye(Deadline deadline) override {
    sending_.seal(ContentType::alert, close_notify, outgoing_);
    return send_records(deadline);
  }

  std::string certificate_hash() const override { return certificate_hash_; }

 private:
  // A busy worker gets to one read and one write of a socket in a turn, so this bounds a link's rate.
  size_t step_bytes() const { return keeps_buffers_ ? 256 * KiB : 32 * KiB; }

  void seal_step(Bytes& bytes) {
    if (owes_key_update_.load(std::memory_order_relaxed) || sending_.records() >= records_for_a_key_)
        [[unlikely]] {
      owes_key_update_ = false;
      sending_.seal(ContentType::handshake, key_update, outgoing_);
      sending_.update();
    }
    const Bytes step = bytes.substr(0, step_bytes());
    bytes.remove_prefix(step.size());
    const size_t records = 1 + step.size() / max_sent_fragment_bytes;
    outgoing_.reserve(step.size() + records * (record_header_bytes + record_trailer_bytes));
    for (size_t sealed = 0; sealed < step.size(); sealed += max_sent_fragment_bytes)
      sending_.seal(ContentType::application_data, step.substr(sealed, max_sent_fragment_bytes), outgoing_);
  }

  Status send_records(Deadline deadline) {
    Status sent = plain().write(outgoing_.bytes(), deadline);
    outgoing_.consume(outgoing_.size());
    if (!keeps_buffers_) outgoing_ = {};
    return sent;
  }

  // A socket without buffers waits with that of its reader.
  Status receive(std::span<char> buffer, Deadline deadline) {
    const size_t wanted_bytes = std::min(buffer.size(), step_bytes());
    if (!keeps_buffers_ && incoming_.empty()) {
      ASSIGN_OR_RETURN(const size_t count, plain().read_some(buffer.first(wanted_bytes), deadline));
      incoming_.append({buffer.data(), count});
      return {};
    }
    // With more than the reader wants, it sees by a full buffer that it should offer a larger one.
    const size_t room_bytes = wanted_bytes + std::min(wanted_bytes, 2 * max_sealed_bytes);
    ASSIGN_OR_RETURN(const size_t count, plain().read_some(incoming_.reserve(room_bytes), deadline));
    incoming_.commit(count);
    return {};
  }

  // Fills the buffer from the records that have arrived whole, and says how far it got.
  size_t take_content(std::span<char> buffer) {
    size_t count = left_over_.take(buffer);
    while (count < buffer.size() && read_failure_.ok()) {
      const Bytes record = next_record();
      if (record.empty()) break;
      if (record.size() <= buffer.size() - count) {
        count += open(record, &buffer[count]);
      } else {
        left_over_.commit(open(record, left_over_.reserve(record.size()).data()));
        count += left_over_.take(buffer.subspan(count));
      }
      incoming_.consume(record.size());
    }
    return count;
  }

  // Empty unless all of it is there.
  Bytes next_record() {
    const Bytes bytes = incoming_.bytes();
    if (bytes.size() < record_header_bytes) return {};
    const size_t size = big_endian(load<uint16_t>(bytes.data() + record_prefix.size()));
    if (bytes.front() != record_prefix.front() || size < record_trailer_bytes || size > max_sealed_bytes) {
      fail("a malformed record");
      return {};
    }
    return bytes.size() < record_header_bytes + size ? Bytes() : bytes.substr(0, record_header_bytes + size);
  }

  // Gives the number of bytes that are for the reader.
  size_t open(Bytes record, char* out) {
    if (!receiving_.open(record, out)) {
      fail("a record that was damaged or altered on the way");
      return 0;
    }
    const Bytes padded(out, record.size() - record_header_bytes - AuthenticatedCipher::tag_bytes);
    const Bytes content = padded.substr(0, std::min(padded.find_last_not_of('\0'), padded.size() - 1));
    const auto type = static_cast<ContentType>(padded[content.size()]);
    if (type == ContentType::application_data && ticket_bytes_left_ == 0) [[likely]] {
      return content.size();
    }
    if (type == ContentType::alert && content.size() == close_notify.size()) {
      fail(fmt::format("alert {} ({})", static_cast<uint8_t>(content.back()),
                       SSL_alert_desc_string_long(content.back())));
    } else if (type != ContentType::handshake || !follow_handshake(content)) {
      fail("an unexpected message");
    }
    return 0;
  }

  // Nobody here resumes a session, so a server's tickets are skipped.
  bool follow_handshake(Bytes messages) {
    constexpr uint32_t length_bits = 0xffffff;
    while (ticket_bytes_left_ < messages.size()) {
      messages.remove_prefix(std::exchange(ticket_bytes_left_, 0));
      if (messages == key_update || messages == key_update_with_request) {
        if (messages == key_update_with_request) owes_key_update_ = true;
        receiving_.update();
        return true;
      }
      if (is_server_ || messages.front() != new_session_ticket || messages.size() < sizeof(uint32_t))
        return false;
      ticket_bytes_left_ = sizeof(uint32_t) + (big_endian(load<uint32_t>(messages.data())) & length_bits);
    }
    ticket_bytes_left_ -= messages.size();
    return !messages.empty();
  }

  [[gnu::noinline]] void fail(std::string_view what) {
    read_failure_ = error(Code::unavailable, "TLS: {} has sent {}", peer(), what);
  }

  const bool keeps_buffers_;
  const bool is_server_;
  std::atomic<bool> owes_key_update_ = false;
  const uint32_t records_for_a_key_;
  size_t ticket_bytes_left_ = 0;
  Status read_failure_;
  ByteQueue incoming_;
  ByteQueue left_over_;  // Of a record that was larger than the reader's buffer.
  TrafficKey receiving_;
  ByteQueue outgoing_;
  TrafficKey sending_;
  const std::string certificate_hash_;
};

}  // namespace

std::unique_ptr<TlsSocket> make_record_socket(std::unique_ptr<Socket> plain,
                                              const FinishedHandshake& handshake, TlsBuffers buffers) {
  return std::make_unique<RecordSocket>(std::move(plain), handshake, buffers);
}

}  // namespace spillway::io
