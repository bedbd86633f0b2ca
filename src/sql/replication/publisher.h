// Publisher is one connection of libpq to the server that a subscription follows. One task uses it.
//   PB1. libpq runs on a thread of its own, so no worker waits for it. Every call ends if its task is cancelled
//        or its statement is interrupted, and the connection is of no further use then.
//   PB2. No error and no other result holds the password.
//   PB3. Values come as text that means the same under any settings of either server.
// Its methods throw SqlError. Whatever goes wrong at the other end is 08006.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/real/blocking_calls.h"
#include "sql/catalog/subscription.h"

namespace spillway::sql {

// PB2. Fails with 42601 if that is no connection string.
std::string without_passwords(const std::string& connection);

class Publisher {
 public:
  enum class Purpose : bool { queries, replication };  // The second can run queries too.
  using Row = std::vector<std::optional<std::string>>;

  struct Received {
    std::string
        bytes;  // Messages of a stream have their sizes before them, as Decoder::get_sized() reads them.
    bool has_ended = false;
  };

  Publisher(const Subscription& subscription, Purpose purpose);
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher();

  int version() const { return version_; }  // Such as 150004.
  bool is_spillway() const { return is_spillway_; }

  // The rows of the last statement. It may also begin a COPY TO or a stream. An error of the tolerated SQLSTATE
  // gives no rows.
  std::vector<Row> query(std::string text, std::string tolerated = {});
  // Up to which its log is durable. It needs the purpose `replication`.
  SourcePosition position();

  // What has arrived of a COPY or a stream, up to about so many bytes. It is empty if nothing comes in time.
  Received receive(size_t bytes, std::chrono::milliseconds patience);
  void send(std::string message);

 private:
  class Link;

  template <typename Call>
  auto on_thread(Call call);

  const std::shared_ptr<Link> link_;
  io::BlockingCalls thread_{1, io::cores_of_process()};
  int version_ = 0;
  bool is_spillway_ = false;
};

// Of that row, or of the first. Both fail if it is missing or NULL.
const std::string& field_of(const Publisher::Row& row, size_t column);
std::string field_of(const std::vector<Publisher::Row>& rows, size_t column);

}  // namespace spillway::sql
