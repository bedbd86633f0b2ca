#include "sql/replication/publisher.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <poll.h>
#include <postgresql/libpq-fe.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr int oldest_publisher = 150000;
constexpr std::chrono::milliseconds time_between_polls = 100ms;
// A slot's creation waits for the publisher's open transactions. Keepalives notice a machine that has gone.
constexpr io::Duration patience_with_publisher = 24h;

// PB3. A policy that would hide rows from a copy is an error, and no timeout ends a copy that waits for us.
constexpr const char* settings_of_publisher =
    "SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET search_path = ''; "
    "SET row_security = off; SET statement_timeout = 0; SET lock_timeout = 0; "
    "SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0";

template <auto release>
using LibpqDeleter = decltype([](auto* owned) { release(owned); });
using QueryResult = std::unique_ptr<PGresult, LibpqDeleter<PQclear>>;

[[noreturn]] void fail_at_publisher(std::string_view what, const char* reason) {
  std::string text = reason != nullptr ? reason : "";
  absl::RemoveExtraAsciiWhitespace(&text);
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  fail(sqlstate::connection_failure, "{}: {}", what, text);
}

std::vector<Publisher::Row> rows_in(const PGresult* result) {
  std::vector<Publisher::Row> rows(PQntuples(result));
  for (int number = 0; Publisher::Row & row : rows) {
    for (int column = 0; column < PQnfields(result); ++column) {
      row.emplace_back();
      if (PQgetisnull(result, number, column) == 0) row.back() = PQgetvalue(result, number, column);
    }
    ++number;
  }
  return rows;
}

}  // namespace

std::string without_passwords(const std::string& connection) {
  // libpq's own error would quote a part of the string.
  const std::unique_ptr<PQconninfoOption, LibpqDeleter<PQconninfoFree>> options(
      PQconninfoParse(connection.c_str(), nullptr));
  if (!options) fail(sqlstate::syntax_error, "invalid connection string syntax");
  std::string shown;
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val == nullptr || *option->dispchar == '*') continue;
    const std::string value = option->val;
    const bool needs_quotes = value.empty() || value.find_first_of(" \t\r\n'\\") != std::string::npos;
    shown += fmt::format(
        "{}{}={}", shown.empty() ? "" : " ", option->keyword,
        needs_quotes ? "'" + absl::StrReplaceAll(value, {{"'", "\\'"}, {"\\", "\\\\"}}) + "'" : value);
  }
  return shown;
}

// The side of the thread, which may outlive the Publisher.
class Publisher::Link {
 public:
  void abandon() { is_abandoned_ = true; }

  // Gives the server's version, and whether it is Spillway.
  std::pair<int, bool> connect(const std::string& connection, const std::string& name, Purpose purpose) {
    // The connection string overrides those before it, and is overridden by those after it.
    const std::array keywords = std::to_array<const char*>(
        {"connect_timeout", "keepalives_idle", "keepalives_interval", "keepalives_count",
         "fallback_application_name", "dbname", "replication", "client_encoding", nullptr});
    const std::array values =
        std::to_array<const char*>({"10", "5", "2", "5", name.c_str(), connection.c_str(),
                                    purpose == Purpose::replication ? "database" : "false", "UTF8", nullptr});
    connection_.reset(PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1));
    if (PQstatus(get()) != CONNECTION_OK)
      fail_at_publisher("could not connect to the publisher", PQerrorMessage(get()));
    PQsetNoticeProcessor(get(), [](void*, const char*) {}, nullptr);
    require(PQsetnonblocking(get(), 1) == 0);
    const char* const version = PQparameterStatus(get(), "server_version");
    return {PQserverVersion(get()), version != nullptr && std::string_view(version).ends_with("(Spillway)")};
  }

  std::vector<Row> query(const std::string& text, std::string_view tolerated) {
    require(PQsendQuery(get(), text.c_str()) == 1);
    return finish(tolerated);
  }

  Received receive(size_t bytes, std::chrono::milliseconds patience) {
    Received received;
    Encoder out(received.bytes);
    for (int pauses = 0; received.bytes.size() < bytes;) {
      char* data = nullptr;
      const int size = PQgetCopyData(get(), &data, /*async=*/1);
      const std::unique_ptr<char, LibpqDeleter<PQfreemem>> owned(data);
      require(size >= -1);
      if (size > 0) {
        if (received.bytes.empty()) received.bytes.reserve(bytes + bytes / 8);
        is_stream_ ? out.put_sized(Bytes(data, size)) : out.put_raw(Bytes(data, size));
      } else if (size < 0) {
        // What came before an error is passed on first, and the next call finds the end again.
        has_ended_ = true;
        break;
      } else if (received.bytes.empty()) {
        if (!exchange(patience)) break;
      } else if (!gather(pauses)) {
        break;
      }
    }
    return received;
  }

  bool has_ended() const { return has_ended_; }

  Received end() {
    has_ended_ = false;
    finish({});
    return {.has_ended = true};
  }

  void send(const std::string& message) {
    if (!has_ended_)
      require(PQputCopyData(get(), message.data(), static_cast<int>(message.size())) >= 0 &&
              PQflush(get()) >= 0);
  }

 private:
  PGconn* get() const { return connection_.get(); }

  void require(bool is_fine) const {
    if (!is_fine) fail_at_publisher("lost the connection to the publisher", PQerrorMessage(get()));
  }

  // False if the socket was not ready in time.
  bool exchange(std::chrono::milliseconds patience) {
    if (is_abandoned_) fail(sqlstate::query_canceled, "nobody waits for the publisher any more");
    const int unsent = PQflush(get());
    require(unsent >= 0);
    pollfd socket{.fd = PQsocket(get()),
                  .events = static_cast<short>(unsent > 0 ? POLLIN | POLLOUT : POLLIN)};
    if (poll(&socket, 1, static_cast<int>(patience.count())) <= 0) return false;
    require(PQconsumeInput(get()) == 1);
    return true;
  }

  // PostgreSQL sends each change by itself, and would spend much of its time on waking us for each. So once
  // something has come, this sleeps instead of waiting for the socket. False when it has done so often enough.
  bool gather(int& pauses) {
    // A Unix socket holds only a few hundred changes, and is full within a longer pause.
    const bool is_unix = *PQhost(get()) == '/';
    const int most_pauses = is_unix ? 40 : 8;
    if (exchange(0ms)) return true;
    if (!is_stream_ || ++pauses > most_pauses) return false;
    std::this_thread::sleep_for(is_unix ? 150us : 1000us);
    return true;
  }

  std::vector<Row> finish(std::string_view tolerated) {
    std::vector<Row> rows;
    // Ends with the last result, an error, or when the link is abandoned.
    while (true) {
      while (PQisBusy(get()) == 1) exchange(time_between_polls);
      const QueryResult result(PQgetResult(get()));
      if (!result) return rows;
      const ExecStatusType status = PQresultStatus(result.get());
      is_stream_ = status == PGRES_COPY_BOTH;
      if (is_stream_ || status == PGRES_COPY_OUT || status == PGRES_COPY_IN) return {};
      rows = rows_in(result.get());
      if (status != PGRES_FATAL_ERROR && status != PGRES_BAD_RESPONSE) continue;
      const char* const state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
      require(state != nullptr);
      if (state != tolerated)
        fail_at_publisher("the publisher says", PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY));
    }
  }

  std::unique_ptr<PGconn, LibpqDeleter<PQfinish>> connection_;
  std::atomic<bool> is_abandoned_ = false;
  bool is_stream_ = false;
  bool has_ended_ = false;
};

template <typename Call>
auto Publisher::on_thread(Call call) {
  struct Outcome {
    decltype(call(*link_)) value;
    std::exception_ptr failure;
  };
  const auto refusal = MemoryRefusal::forbidden();
  const auto outcome = std::make_shared<Outcome>();
  or_fail(thread_.run_or_give_up(patience_with_publisher, [link = link_, outcome, call = std::move(call)] {
    try {
      outcome->value = call(*link);
    } catch (const SqlError&) {
      outcome->failure = std::current_exception();
    }
  }));
  if (outcome->failure) std::rethrow_exception(outcome->failure);
  return std::move(outcome->value);
}

Publisher::Publisher(const Subscription& subscription, Purpose purpose) : link_(std::make_shared<Link>()) {
  absl::Cleanup give_up = [this] { link_->abandon(); };
  std::tie(version_, is_spillway_) =
      on_thread([connection = subscription.connection, name = subscription.name, purpose](Link& link) {
        return link.connect(connection, name, purpose);
      });
  reject(version_ < oldest_publisher, "a publisher older than PostgreSQL 15");
  query(settings_of_publisher);
  std::move(give_up).Cancel();
}

Publisher::~Publisher() { link_->abandon(); }

std::vector<Publisher::Row> Publisher::query(std::string text, std::string tolerated) {
  return on_thread([text = std::move(text), tolerated = std::move(tolerated)](Link& link) {
    return link.query(text, tolerated);
  });
}

SourcePosition Publisher::position() { return parse_source_position(field_of(query("IDENTIFY_SYSTEM"), 2)); }

Publisher::Received Publisher::receive(size_t bytes, std::chrono::milliseconds patience) {
  return on_thread([=](Link& link) { return link.has_ended() ? link.end() : link.receive(bytes, patience); });
}

void Publisher::send(std::string message) {
  on_thread([message = std::move(message)](Link& link) {
    link.send(message);
    return true;
  });
}

const std::string& field_of(const Publisher::Row& row, size_t column) {
  if (column >= row.size() || !row[column])
    fail(sqlstate::connection_failure, "the publisher has given an unexpected answer");
  return *row[column];
}

std::string field_of(const std::vector<Publisher::Row>& rows, size_t column) {
  return field_of(rows.empty() ? Publisher::Row() : rows.front(), column);
}

}  // namespace spillway::sql
