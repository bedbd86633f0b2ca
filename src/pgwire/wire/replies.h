// Replies spells the messages that the server sends, one after another, into a buffer.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/preload.h"
#include "pgwire/wire/requests.h"
#include "sql/state/client.h"
#include "sql/types/encoding.h"
#include "sql/types/time_zone.h"

namespace spillway::pgwire {

// The messages that have no body.
enum class EmptyReply : char {
  parse_complete = '1',
  bind_complete = '2',
  close_complete = '3',
  no_data = 'n',
  portal_suspended = 's',
  empty_query = 'I',
  copy_done = 'c',
};

enum class Authentication : int32_t { ok = 0, sasl = 10, sasl_continue = 11, sasl_final = 12 };
enum class CopyDirection : char { in = 'G', out = 'H', both = 'W' };
enum class Severity : uint8_t { info, notice, warning, error, fatal };

// What a client must know to cancel a session's statement from another connection.
struct CancelKey {
  int32_t backend_id = 0;
  int32_t secret = 0;
};

class Replies {
 public:
  static constexpr size_t ready_for_query_bytes = 6;  // The status is the last of them.

  Bytes bytes() const { return buffer_; }
  void preload() const { preload_buffer(buffer_); }
  void clear() { buffer_.clear(); }
  void swap(Replies& other) noexcept { buffer_.swap(other.buffer_); }
  void append(Bytes messages) { buffer_ += messages; }
  void prepend(Bytes messages) { buffer_.insert(0, messages); }
  void keep_last(size_t bytes) { buffer_.erase(0, buffer_.size() - bytes); }
  void cut_back_to(size_t bytes) { buffer_.resize(bytes); }
  // For a client that may now be idle for long.
  void shrink();

  void authentication(Authentication step, Bytes data = {});
  void negotiate_version(std::span<const std::string_view> unknown_options);
  void parameter_status(std::string_view name, std::string_view value);
  void notification(int32_t sender, std::string_view channel, std::string_view payload);
  void cancel_key(CancelKey key);

  void empty_reply(EmptyReply reply);
  void parameter_description(std::span<const sql::Type> types);
  // Where `encoding` is null, text goes out as UTF-8.
  void row_description(std::span<const sql::ResultColumn> columns, const Formats& formats,
                       const sql::Encoding* encoding = nullptr);
  void data_row(std::span<const sql::Value> values, std::span<const sql::Type> types, const Formats& formats,
                const sql::TimeZone& zone, const sql::Encoding* encoding = nullptr);
  void command_complete(const sql::Completion& completion);
  void begin_copy(CopyDirection direction, size_t columns, bool binary);
  void copy_data(Bytes data);
  // The same in steps, which must add up to so many bytes.
  void begin_copy_data(size_t bytes);
  void continue_copy_data(Bytes data) { buffer_ += data; }
  void report(Severity severity, const sql::SqlError& error, const sql::Encoding* encoding = nullptr);
  void ready_for_query(sql::TransactionStatus status);

 private:
  class Frame;

  std::string buffer_;
};

}  // namespace spillway::pgwire
