#include "load_generator/connection.h"

#include "base/units.h"

namespace spillway::bench {
namespace {

using namespace std::string_view_literals;

constexpr uint32_t protocol_version = 3 << 16;
constexpr uint32_t tls_request_code = 80877103;
constexpr size_t header_bytes = 5;
constexpr size_t max_message_bytes = MiB;

Status malformed() { return {Code::corrupt, "the server does not speak PostgreSQL's protocol"}; }

}  // namespace

Status Reply::failure() const {
  if (!has_failed()) return {};
  // A wrong password, database or table will be as wrong on the next try.
  const bool is_lasting =
      sqlstate.starts_with("28") || sqlstate.starts_with("3D") || sqlstate.starts_with("42");
  return error(is_lasting ? Code::invalid_argument : Code::unavailable, "{} {}", sqlstate, error_text);
}

Result<bool> Connection::encrypt(const io::TlsContext& tls, const std::string& host, io::Deadline deadline) {
  put<uint32_t>(8);
  put(tls_request_code);
  RETURN_IF_ERROR(flush(deadline));
  char answer = 0;
  RETURN_IF_ERROR(socket_->read_exactly({&answer, 1}, deadline));
  if (answer == 'N') return false;
  if (answer != 'S') return Status(Code::unavailable, "the server has turned the connection away");
  RETURN_IF_ERROR(tls.connect(socket_, host, deadline));
  return true;
}

void Connection::add_startup(Bytes user, Bytes database) {
  const size_t start = output_.size();
  put<uint32_t>(0);
  put(protocol_version);
  for (const Bytes text : {"user"sv, user, "database"sv, database, ""sv}) put_text(text);
  end_message(start);
}

void Connection::add_message(char type, Bytes body) {
  const size_t start = begin_message(type);
  output_.append(body);
  end_message(start);
}

void Connection::add_query(Bytes sql) {
  const size_t start = begin_message('Q');
  put_text(sql);
  end_message(start);
}

void Connection::add_prepare(Bytes name, Bytes sql) {
  const size_t start = begin_message('P');
  put_text(name);
  put_text(sql);
  put<uint16_t>(0);  // The server infers the types.
  end_message(start);
}

void Connection::add_execute(Bytes name, std::initializer_list<absl::AlphaNum> values) {
  const size_t start = begin_message('B');
  put_text("");  // The unnamed portal.
  put_text(name);
  put<uint16_t>(0);  // All values are text.
  put<uint16_t>(values.size());
  for (const absl::AlphaNum& value : values) {
    put<uint32_t>(value.size());
    output_.append(Bytes(value.data(), value.size()));
  }
  output_.append("\0\1\0\0"sv);  // So are all results.
  end_message(start);
  add_message('D', "P\0"sv);
  add_message('E', "\0\0\0\0\0"sv);
}

Status Connection::exchange(io::Deadline deadline) {
  for (std::string* text : {&reply_.tags, &reply_.rows, &reply_.sqlstate}) text->clear();
  reply_.is_fatal = false;
  while (true) {
    ASSIGN_OR_RETURN(const Message message, step(deadline));
    if (message.type == 'C') reply_.tags.append(message.body.substr(0, message.body.size() - 1)) += ';';
    if (message.type == 'D') RETURN_IF_ERROR(note_row(message.body));
    if (message.type != 'Z') continue;
    reply_.is_in_transaction = message.body != "I";
    return {};
  }
}

Status Connection::send_and_await_input(io::Deadline send_by, io::Deadline await_until) {
  if (output_.size() != 0 && !flush(send_by).ok()) {
    socket_->shutdown();  // Half a request may be gone, so exchange() must fail too.
    return {Code::unavailable, "the server takes no more requests"};
  }
  return await_input(1, await_until);
}

Result<Connection::Message> Connection::step(io::Deadline deadline) {
  if (output_.size() != 0) RETURN_IF_ERROR(flush(deadline));
  ASSIGN_OR_RETURN(const Message message, receive(deadline));
  if (message.type == 'E') note_error(message.body);
  return message;
}

void Connection::put_text(Bytes text) {
  output_.append(text);
  output_.push_back('\0');
}

size_t Connection::begin_message(char type) {
  output_.push_back(type);
  put<uint32_t>(0);
  return output_.size() - sizeof(uint32_t);
}

void Connection::end_message(size_t start) {
  store(output_.data() + start, big_endian<uint32_t>(output_.size() - start));
}

Status Connection::flush(io::Deadline deadline) {
  Status status = socket_->write({output_.data(), output_.size()}, deadline);
  output_.clear();
  return status;
}

Result<Connection::Message> Connection::receive(io::Deadline deadline) {
  RETURN_IF_ERROR(await_input(header_bytes, deadline));
  const size_t size = size_t{1} + big_endian(load<uint32_t>(input_.bytes().data() + 1));
  if (size < header_bytes || size > max_message_bytes) return malformed();
  RETURN_IF_ERROR(await_input(size, deadline));
  const Bytes whole = input_.bytes().substr(0, size);
  input_.consume(size);
  return Message{whole.front(), whole.substr(header_bytes)};
}

Status Connection::await_input(size_t bytes, io::Deadline deadline) {
  while (input_.size() < bytes) {
    ASSIGN_OR_RETURN(const size_t count, socket_->read_some(input_.reserve(std::max(bytes, KiB)), deadline));
    input_.commit(count);
  }
  return {};
}

Status Connection::note_row(Bytes body) {
  if (body.size() < sizeof(uint16_t)) return malformed();
  body.remove_prefix(sizeof(uint16_t));
  while (body.size() >= sizeof(int32_t)) {
    const size_t size = std::max(0, big_endian(load<int32_t>(body.data())));  // NULL has -1.
    body.remove_prefix(sizeof(int32_t));
    if (size > body.size()) return malformed();
    reply_.rows.append(body.substr(0, size)) += size == body.size() ? '\n' : '|';
    body.remove_prefix(size);
  }
  return {};
}

// The last error counts, since a FATAL that leaves the outcome unknown may follow another.
void Connection::note_error(Bytes body) {
  for (size_t end = body.find('\0'); end != Bytes::npos && end > 0; end = body.find('\0')) {
    if (body.front() == 'V') reply_.is_fatal = body.substr(1, end - 1) == "FATAL";
    if (body.front() == 'C') reply_.sqlstate = body.substr(1, end - 1);
    if (body.front() == 'M') reply_.error_text = body.substr(1, end - 1);
    body.remove_prefix(end + 1);
  }
}

}  // namespace spillway::bench
