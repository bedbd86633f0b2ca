// One client's connection in PostgreSQL's protocol. Requests gather in a buffer, and exchange() sends them
// all and reads the next reply. Once its buffers have grown, it allocates nothing. One task at a time may call it.
#pragma once

#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <initializer_list>
#include <memory>
#include <string>

#include "io/byte_queue.h"
#include "io/network.h"
#include "io/tls.h"

namespace spillway::bench {

// All that the server said until it was ready again.
struct Reply {
  std::string tags;  // Of the statements that succeeded, each ended by a semicolon.
  std::string rows;  // As `psql -At` prints them: "1|2\n".
  std::string sqlstate;
  std::string error_text;
  bool is_fatal = false;  // The error ends the connection, and speaks of all requests that are unanswered.
  bool is_in_transaction = false;

  bool has_failed() const { return !sqlstate.empty(); }
  Status failure() const;
};

class Connection {
 public:
  struct Message {
    char type = 0;
    Bytes body;  // Valid until the next message is received.
  };

  explicit Connection(std::unique_ptr<io::Socket> socket) : socket_(std::move(socket)) {}

  // False if the server has no TLS.
  Result<bool> encrypt(const io::TlsContext& tls, const std::string& host, io::Deadline deadline);

  void add_startup(Bytes user, Bytes database);
  void add_message(char type, Bytes body);
  void add_query(Bytes sql);
  void add_prepare(Bytes name, Bytes sql);
  // Bind, Describe and Execute with values as text, as libpq sends them for pgbench.
  void add_execute(Bytes name, std::initializer_list<absl::AlphaNum> values = {});
  void add_sync() { add_message('S', ""); }

  // Fails only if the connection is of no further use. reply() then has what had come so far.
  Status exchange(io::Deadline deadline);
  // Whether some of the next reply is here already.
  bool has_input() const { return input_.size() > 0; }
  // Sends what has gathered, and waits for that. After timed_out, the connection is still of use.
  Status send_and_await_input(io::Deadline send_by, io::Deadline await_until);
  const Reply& reply() const { return reply_; }

  // For the login: sends what has gathered, and returns the next message. An error is noted in reply() too.
  Result<Message> step(io::Deadline deadline);

 private:
  template <typename Number>
  void put(Number number) {
    output_.append(bytes_of(big_endian(number)));
  }
  void put_text(Bytes text);
  size_t begin_message(char type);
  void end_message(size_t start);

  Status flush(io::Deadline deadline);
  Result<Message> receive(io::Deadline deadline);
  Status await_input(size_t bytes, io::Deadline deadline);
  Status note_row(Bytes body);
  void note_error(Bytes body);

  std::unique_ptr<io::Socket> socket_;
  fmt::memory_buffer output_;
  io::ByteQueue input_;
  Reply reply_;
};

}  // namespace spillway::bench
