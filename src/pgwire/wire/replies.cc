#include "pgwire/wire/replies.h"

#include <array>
#include <charconv>

#include "base/check.h"
#include "base/units.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/utf8.h"

namespace spillway::pgwire {
namespace {

using sql::append_big_endian;

constexpr size_t type_and_length_bytes = 1 + sizeof(uint32_t);
constexpr size_t idle_reply_capacity = 8 * KiB;
// Errors quote what the client sent, which may be huge.
constexpr size_t max_error_field_bytes = 8 * KiB;

void store_length(std::string& buffer, size_t at, size_t length) {
  store(buffer.data() + at, big_endian(static_cast<uint32_t>(length)));
}

}  // namespace

// One message. It gets its length in end(), and is withdrawn if an exception comes first.
class Replies::Frame {
 public:
  Frame(std::string& buffer, char type, const sql::Encoding* encoding = nullptr)
      : buffer_(buffer), start_(buffer.size()), encoding_(encoding) {
    const std::array<char, type_and_length_bytes> header{type};
    buffer_.append(header.data(), header.size());
  }
  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;
  ~Frame() {
    if (!ended_) buffer_.resize(start_);
  }

  template <std::integral T>
  Frame& number(std::type_identity_t<T> number) {
    append_big_endian<T>(buffer_, number);
    return *this;
  }
  Frame& raw(Bytes bytes) {
    buffer_ += bytes;
    return *this;
  }
  Frame& string(std::string_view text) {
    text = text.substr(0, text.find('\0'));
    return (encoding_ == nullptr ? raw(text) : raw(encoding_->encode_leniently(text))).number<char>(0);
  }
  Frame& field(char code, std::string_view text) {
    size_t bytes = max_error_field_bytes;
    while (bytes > 0 && bytes < text.size() && sql::is_continuation_byte(text[bytes])) --bytes;
    return text.empty() ? *this : number<char>(code).string(text.substr(0, bytes));
  }

  void end() {
    store_length(buffer_, start_ + 1, buffer_.size() - start_ - 1);
    ended_ = true;
  }

 private:
  std::string& buffer_;
  const size_t start_;
  const sql::Encoding* const encoding_;
  bool ended_ = false;
};

void Replies::shrink() {
  if (buffer_.capacity() > idle_reply_capacity) buffer_.shrink_to_fit();
}

void Replies::authentication(Authentication step, Bytes data) {
  Frame(buffer_, 'R').number<int32_t>(static_cast<int32_t>(step)).raw(data).end();
}

void Replies::negotiate_version(std::span<const std::string_view> unknown_options) {
  Frame frame(buffer_, 'v');
  frame.number<int32_t>(3 << 16).number<int32_t>(static_cast<int32_t>(unknown_options.size()));
  for (const std::string_view option : unknown_options) frame.string(option);
  frame.end();
}

void Replies::parameter_status(std::string_view name, std::string_view value) {
  Frame(buffer_, 'S').string(name).string(value).end();
}

void Replies::notification(int32_t sender, std::string_view channel, std::string_view payload) {
  Frame(buffer_, 'A').number<int32_t>(sender).string(channel).string(payload).end();
}

void Replies::cancel_key(CancelKey key) {
  Frame(buffer_, 'K').number<int32_t>(key.backend_id).number<int32_t>(key.secret).end();
}

void Replies::empty_reply(EmptyReply reply) {
  const std::array<char, type_and_length_bytes> message{static_cast<char>(reply), 0, 0, 0, sizeof(uint32_t)};
  buffer_.append(message.data(), message.size());
}

void Replies::parameter_description(std::span<const sql::Type> types) {
  Frame frame(buffer_, 't');
  frame.number<uint16_t>(types.size());
  for (const sql::Type type : types) frame.number<uint32_t>(sql::oid_of(type));
  frame.end();
}

void Replies::row_description(std::span<const sql::ResultColumn> columns, const Formats& formats,
                              const sql::Encoding* encoding) {
  Frame frame(buffer_, 'T', encoding);
  frame.number<uint16_t>(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    const sql::ResultColumn& column = columns[i];
    frame.string(column.name).number<uint32_t>(column.table_oid).number<int16_t>(column.column_number);
    frame.number<uint32_t>(sql::oid_of(column.type)).number<int16_t>(sql::declared_size(column.type));
    frame.number<int32_t>(sql::reported_modifier(column.type)).number<int16_t>(formats.is_binary(i) ? 1 : 0);
  }
  frame.end();
}

void Replies::data_row(std::span<const sql::Value> values, std::span<const sql::Type> types,
                       const Formats& formats, const sql::TimeZone& zone, const sql::Encoding* encoding) {
  Frame frame(buffer_, 'D');
  frame.number<uint16_t>(values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    frame.number<int32_t>(-1);
    if (values[i].is_null()) continue;
    const size_t start = buffer_.size();
    if (formats.is_binary(i)) {
      sql::append_binary(types[i], values[i], buffer_);
    } else {
      sql::append_text(types[i], values[i], zone, buffer_);
    }
    if (encoding != nullptr) [[unlikely]] {
      const std::string text = buffer_.substr(start);
      if (!formats.is_binary(i) || sql::Encoding::applies_to_binary(types[i], text))
        encoding->encode(text, buffer_.erase(start));
    }
    store_length(buffer_, start - sizeof(int32_t), buffer_.size() - start);
  }
  frame.end();
}

void Replies::command_complete(const sql::Completion& completion) {
  if (completion.verb.empty()) return empty_reply(EmptyReply::empty_query);
  // Every statement has one, so it is put together first and appended at once.
  constexpr size_t longest_verb_bytes = 48;
  CHECK(completion.verb.size() <= longest_verb_bytes);
  std::array<char, 2 * longest_verb_bytes> message;
  message[0] = 'C';
  char* end = copy_bytes(message.data() + type_and_length_bytes, completion.verb);
  if (completion.rows) {
    *end++ = ' ';
    end = std::to_chars(end, message.end() - 1, *completion.rows).ptr;
  }
  *end++ = 0;
  store(message.data() + 1, big_endian(static_cast<uint32_t>(end - message.data() - 1)));
  buffer_.append(message.data(), end - message.data());
}

void Replies::begin_copy(CopyDirection direction, size_t columns, bool binary) {
  Frame frame(buffer_, static_cast<char>(direction));
  frame.number<int8_t>(binary ? 1 : 0).number<uint16_t>(columns);
  for (size_t i = 0; i < columns; ++i) frame.number<int16_t>(binary ? 1 : 0);
  frame.end();
}

void Replies::copy_data(Bytes data) { Frame(buffer_, 'd').raw(data).end(); }

void Replies::begin_copy_data(size_t bytes) {
  append_big_endian<uint32_t>(buffer_ += 'd', sizeof(uint32_t) + bytes);
}

void Replies::report(Severity severity, const sql::SqlError& error, const sql::Encoding* encoding) {
  constexpr std::array<std::string_view, 5> names{"INFO", "NOTICE", "WARNING", "ERROR", "FATAL"};
  const std::string_view name = names.at(static_cast<size_t>(severity));
  Frame frame(buffer_, severity < Severity::error ? 'N' : 'E', encoding);
  frame.field('S', name).field('V', name).field('C', error.state.code).field('M', error.message);
  frame.field('D', error.detail).field('H', error.hint).field('W', error.context);
  frame.field('s', error.schema)
      .field('t', error.table)
      .field('c', error.column)
      .field('n', error.constraint)
      .field('R', error.routine);
  if (error.position > 0) frame.field('P', std::to_string(error.position));
  frame.number<char>(0).end();
}

void Replies::ready_for_query(sql::TransactionStatus status) {
  Frame(buffer_, 'Z').number<char>(static_cast<char>(status)).end();
}

}  // namespace spillway::pgwire
