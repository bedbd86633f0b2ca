// The client of a session, as a running statement sees it. Any call may suspend the task, and may
// throw SqlError or ClientFailure. Arguments are valid only during the call.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "spillway/keys.h"
#include "sql/types/error.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

// Replies have been dropped, or the connection is ending, so the statement must not go on. It is no SqlError,
// or an exception block would take an outage for a bad row, and go on to commit. Only the Session catches it.
struct ClientFailure {
  SqlError error;
};

struct ResultColumn {
  std::string name;
  Type type;
  uint32_t table_oid = 0;  // These two are zero unless it is a plain column of a table.
  int16_t column_number = 0;
  uint32_t domain = 0;  // For these three, see Expression.
  uint32_t element_domain = 0;
  bool has_c_collation = false;
};

using ResultColumns = std::optional<std::vector<ResultColumn>>;  // Absent if it returns no rows.

// Whether a client that was told of the one reads rows of the other rightly. Types are not enough: when
// (debit, credit) becomes (credit, fee), it would take the credit for the debit.
inline bool same_columns(const ResultColumns& left, const ResultColumns& right) {
  if (!left || !right) return !left && !right;
  return std::ranges::equal(*left, *right, [](const ResultColumn& one, const ResultColumn& other) {
    return one.type == other.type && one.name == other.name;
  });
}

// What must be confirmed before a reply may reach the client.
enum class Dependency : uint8_t {
  none,  // It would be the same whatever the database held, and whoever led.
  log,   // The log as far as its session has seen or written it, and the lease (R5, R6).
};

// The command tag is `verb`, then `rows` if present: {"INSERT 0", 5}, {"BEGIN"}.
struct Completion {
  std::string_view verb;  // A literal. Empty for an empty query.
  std::optional<uint64_t> rows = {};
  Dependency dependency = Dependency::log;
};

// What the client hears of a commit that succeeds, after the replies that it has had.
struct CommitAnswer {
  std::optional<Completion> completion = {};
  bool ends_request = false;
  bool chains = false;           // Another block is open afterwards.
  uint32_t statements_done = 0;  // Of a simple query, if more of them follow.
};

inline SqlError lost_transaction_error() {
  SqlError error(sqlstate::serialization_failure,
                 "the transaction was rolled back, since its session was lost");
  error.hint = "The primary has changed, or the gateway's link to it broke. Run the transaction again.";
  return error;
}

enum class NoticeLevel : uint8_t { notice, warning, info };

class RowSink {
 public:
  virtual ~RowSink() = default;

  virtual void row(std::span<const Value> values) = 0;
};

class Client : public RowSink {
 public:
  // These two frame each statement of a simple query; describe() only if it returns rows.
  virtual void describe(std::span<const ResultColumn> columns) = 0;
  virtual void complete(const Completion& completion) = 0;

  // False if it has sent more statements already, so that this one's answer is in no hurry.
  virtual bool awaits_answer() const { return true; }

  virtual void notice(NoticeLevel level, const SqlError& notice) = 0;

  // For DEALLOCATE and DISCARD, about the statements of the protocol. An empty name means all. False if there is no such statement.
  virtual bool deallocate(std::string_view statement_name) = 0;

  // Whether a portal that Bind has made is live. Portals and cursors share their names.
  virtual bool has_portal(std::string_view name) const = 0;

  virtual void begin_copy_in(size_t columns, bool binary) = 0;
  // Valid until the next call. Empty if no data came for a while; nothing at its end.
  virtual std::optional<Bytes> read_copy_data() = 0;
  virtual void begin_copy_out(size_t columns, bool binary) = 0;
  virtual void write_copy_data(Bytes line) = 0;
  virtual void end_copy_out() = 0;
  // For replication, which goes on like a COPY TO.
  virtual void begin_copy_both() = 0;
  // As write_copy_data(), for one message that lies in parts. While the client does not read, `take` is given
  // what it sends.
  virtual void write_stream_data(std::span<const Bytes> parts, absl::FunctionRef<void(Bytes)> take) = 0;
  // Sends what has been written, and takes what comes within `patience`. False once the client has ended its
  // half.
  virtual bool exchange_copy_data(std::chrono::nanoseconds patience, absl::FunctionRef<void(Bytes)> take) = 0;
};

}  // namespace spillway::sql
