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

constexpr size_t alert_bytes = 2;
constexpr Bytes key_update = "\x18\0\0\1\0"sv;
constexpr Bytes key_update_with_request = "\x18\0\0\1\1"sv;
constexpr char new_session_ticket = 4;

enum class Alert : char {
  close_notify = 0,
  unexpected_message = 10,
  bad_record_mac = 20,
  record_overflow = 22,
  user_canceled = 90,
};

// The reader and the writer share only the wish for a new key, and the news that the connection has failed.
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
      if (!may_send()) [[unlikely]] {
        say_goodbye(deadline).ignore();
        return error(Code::unavailable, "TLS: the connection with {} has ended", peer());
      }
      seal_step(bytes);
      RETURN_IF_ERROR(send_records(deadline));
    }
    return {};
  }

  bool try_write(Bytes& bytes) override {
    const MemoryRefusal never = MemoryRefusal::forbidden();
    if (!may_send()) [[unlikely]]
      return false;
    seal_step(bytes);
    if (!try_to_send(outgoing_)) return false;
    if (!keeps_buffers_) outgoing_ = {};
    return bytes.empty();
  }

  Status say_goodbye(Deadline deadline) override {
    if (has_ended_.exchange(true)) return {};
    const Alert alert = last_alert_;
    const char level = alert == Alert::close_notify ? SSL3_AL_WARNING : SSL3_AL_FATAL;
    sending_.seal(ContentType::alert, std::string{level, static_cast<char>(alert)}, outgoing_);
    return send_records(deadline);
  }

  std::string certificate_hash() const override { return certificate_hash_; }

 private:
  // A busy worker gets to one read and one write of a socket in a turn, so this bounds a link's rate.
  size_t step_bytes() const { return keeps_buffers_ ? 256 * KiB : 32 * KiB; }

  bool may_send() const { return !has_ended_ && last_alert_ == Alert::close_notify; }  // TR4.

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
      refuse(size > max_sealed_bytes ? Alert::record_overflow : Alert::unexpected_message,
             "a malformed record");
      return {};
    }
    return bytes.size() < record_header_bytes + size ? Bytes() : bytes.substr(0, record_header_bytes + size);
  }

  // Gives the number of bytes that are for the reader.
  size_t open(Bytes record, char* out) {
    if (!receiving_.open(record, out)) {
      OPENSSL_cleanse(out, record.size() - record_header_bytes - AuthenticatedCipher::tag_bytes);  // TR2.
      refuse(Alert::bad_record_mac, "a record that was damaged or altered on the way");
      return 0;
    }
    const Bytes padded(out, record.size() - record_header_bytes - AuthenticatedCipher::tag_bytes);
    const Bytes content = padded.substr(0, std::min(padded.find_last_not_of('\0'), padded.size() - 1));
    const auto type = static_cast<ContentType>(padded[content.size()]);
    if (type == ContentType::application_data && ticket_bytes_left_ == 0 && message_.empty()) [[likely]] {
      return content.size();
    }
    if (type == ContentType::alert && content.size() == alert_bytes) {
      const auto alert = static_cast<Alert>(content.back());
      if (alert == Alert::user_canceled) return 0;  // A close_notify follows.
      if (alert != Alert::close_notify) has_ended_ = true;
      fail(fmt::format("alert {} ({})", static_cast<uint8_t>(content.back()),
                       SSL_alert_desc_string_long(content.back())));
    } else if (type != ContentType::handshake || !follow_handshake(content)) {
      refuse(Alert::unexpected_message, "an unexpected message");
    }
    return 0;
  }

  // A message may be cut anywhere. Nobody here resumes a session, so a server's tickets are skipped.
  bool follow_handshake(Bytes fragment) {
    constexpr uint32_t length_bits = 0xffffff;
    if (fragment.empty()) return false;
    while (ticket_bytes_left_ < fragment.size()) {
      fragment.remove_prefix(std::exchange(ticket_bytes_left_, 0));
      message_ += fragment.front();
      fragment.remove_prefix(1);
      if (message_ == key_update || message_ == key_update_with_request) {
        if (message_ == key_update_with_request) owes_key_update_ = true;
        message_.clear();
        receiving_.update();
        return fragment.empty();  // The rest was sealed with the old key.
      }
      if (is_server_ || message_.front() != new_session_ticket) {
        if (!key_update.starts_with(message_)) return false;
      } else if (message_.size() == sizeof(uint32_t)) {
        ticket_bytes_left_ = big_endian(load<uint32_t>(message_.data())) & length_bits;
        message_.clear();
      }
    }
    ticket_bytes_left_ -= fragment.size();
    return true;
  }

  void refuse(Alert alert, std::string_view what) {
    last_alert_ = alert;
    fail(what);
  }

  [[gnu::noinline]] void fail(std::string_view what) {
    read_failure_ = error(Code::unavailable, "TLS: {} has sent {}", peer(), what);
  }

  const bool keeps_buffers_;
  const bool is_server_;
  std::atomic<bool> owes_key_update_ = false;
  std::atomic<bool> has_ended_ = false;  // Not even an alert may be sent.
  std::atomic<Alert> last_alert_ = Alert::close_notify;
  const uint32_t records_for_a_key_;
  std::string message_;  // The first bytes of a message of the handshake, four at most.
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
