// Responder is the client as a session sees it, and the only way from a session to its transport.
// It gathers replies, and sends them when asked to or when they grow large.
//   O1. Each reply says, as it is written, whether it depends on the log. The session's Gate knows up to
//       which position. Replies leave only after a confirm() for them that began when they were all written
//       (W1).
//   O2. If that fails they are dropped, only the failure is reported, and nothing is left of what their
//       statements did. If they may have included a commit, the connection ends instead (W2). Only
//       those up to a leading SAVEPOINT stay. psqlODBC puts one before each statement, and if that seems to
//       fail, it rolls the transaction back unasked, and lets the application go on in a new one.
//   O3. No driver is left with a refusal as the only answer to its Sync. psycopg would wait for no
//       ReadyForQuery, and take each later result for that of the statement before: INSERTs would raise, and
//       be stored. So the refusal takes the place of the last statement's completion, or ends the connection.
//   O4. A refusal stands until the session has disowned what was dropped. Until then every confirm() gives it
//       again, and it takes the place of any other error. No state lets a reply pass unconfirmed.
//   O5. An error that a driver or a pool might hide, and so mislead its application, ends the connection. The
//       session knows which (Session::must_not_survive).
//   O6. The replies to a finished request may wait in DeferredAnswers. If those are refused, so is the request
//       that is running. If any of them has committed, the connection ends instead.
//   O7. While storage is away, the requests that were sent before a refusal was heard do not each wait afresh
//       (W5). A retry, which is sent afterwards, has all its patience.
#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "pgwire/queries/deferred_answers.h"
#include "pgwire/queries/prepared.h"
#include "pgwire/wire/transport.h"
#include "sql/session/session.h"
#include "sql/settings/settings.h"

namespace spillway::pgwire {

// Of a Parse or a Bind, whose mere success may say that a table exists.
inline sql::Dependency dependency_of_planning(const sql::Statement& statement) {
  const sql::Plan& plan = statement.plan();
  return plan.is_query || !plan.tables.empty() ? sql::Dependency::log : sql::Dependency::none;
}

class Responder final : public sql::Client {
 public:
  enum class Moment : uint8_t { within_statement, midway, end_of_round_trip };
  // Reading from the client would move the bytes of a message that has been taken.
  enum class Position : uint8_t { between_requests, within_request };

  Responder(Transport& transport, AcknowledgementQueue& queue, const sql::Settings& settings)
      : transport_(transport),
        deferred_(transport, queue),
        replies_(transport.replies()),
        settings_(settings) {}
  // Before any other call. A session cannot be made without its client.
  void attach(sql::Session& session, Prepared& prepared) {
    session_ = &session;
    prepared_ = &prepared;
    deferred_.attach(session, prepared);
  }

  // Says how to spell the rows that follow. `formats` must last as long as they do.
  void expect_rows(std::span<const sql::ResultColumn> columns, const Formats& formats);

  // The only way to write a reply (O1).
  Replies& reply(sql::Dependency dependency) {
    dependency_ = std::max(dependency_, dependency);
    return replies_;
  }
  // The answer to a Describe.
  void describe_rows(const sql::ResultColumns& columns, const Formats& formats);
  // Ends the answer to an Execute that has left rows in its portal.
  void suspend();

  // Sends the replies so far. The caller passes a failure on to send_error().
  [[nodiscard]] sql::Failure flush(Moment moment = Moment::midway, Transport::Listener listen = {});
  // Behind a commit that is not confirmed, the error stays with the other replies, until they are flushed.
  void send_error(sql::Failure error);
  // For a Sync whose commit has failed (O3).
  void send_commit_error(sql::Failure error);
  // Ends a round trip: reports the settings that changed, and the transaction's status.
  void send_ready();
  // The same, but it leaves the answer among the deferred ones if that spares a wait or a message.
  void end_request();
  DeferredAnswers& deferred() { return deferred_; }
  const DeferredAnswers& deferred() const { return deferred_; }
  // Waits until those have left. After a refusal, the caller passes that on to send_error() if another request
  // has begun, and otherwise calls disown().
  [[nodiscard]] sql::Failure send_deferred(Position position = Position::between_requests);
  void disown();
  // Those that are due, if the session is between transactions.
  void send_notifications();

  // The first reason counts. The connection should then call send_farewell(), and nothing else.
  void end(sql::Failure reason);
  bool has_ended() const { return farewell_ != nullptr; }
  void send_farewell();

  void describe(std::span<const sql::ResultColumn> columns) override;
  void row(std::span<const sql::Value> values) override;
  void complete(const sql::Completion& completion) override;
  bool awaits_answer() const override;
  void notice(sql::NoticeLevel level, const sql::SqlError& notice) override;
  bool deallocate(std::string_view statement_name) override;
  bool has_portal(std::string_view name) const override;
  void begin_copy_in(size_t columns, bool binary) override;
  std::optional<Bytes> read_copy_data() override;
  void begin_copy_out(size_t columns, bool binary) override;
  void write_copy_data(Bytes line) override;
  void end_copy_out() override;
  void begin_copy_both() override;
  void write_stream_data(std::span<const Bytes> parts, absl::FunctionRef<void(Bytes)> take) override;
  bool exchange_copy_data(io::Duration patience, absl::FunctionRef<void(Bytes)> take) override;

  const sql::Encoding* client_encoding() const { return settings_.client_encoding(); }
  // Whether it has read from the client by itself, as for a COPY.
  bool has_received() const { return has_received_; }
  void forget_arrival() { has_received_ = false; }
  bool is_full() const { return replies_.bytes().size() >= flush_bytes; }

 private:
  static constexpr size_t flush_bytes = 32 * KiB;

  struct ByteRange {
    size_t begin;
    size_t end;
  };

  sql::Failure confirm();
  sql::Failure confirm_deferred(Position position = Position::within_request);
  // O7. Just before the answer to a request leaves, or is deferred.
  void look_behind_refusal(Position position);
  bool has_more_input();
  sql::Failure drop_replies();
  sql::Failure try_to_send(sql::Failure error, bool may_defer);
  void await_copy_data(io::Duration patience);
  void flush_or_throw(Transport::Listener listen = {});
  void flush_stream(absl::FunctionRef<void(Bytes)> take);
  void take_stream_data(io::Duration patience, absl::FunctionRef<void(Bytes)> take);
  // True if it has written any.
  bool report_settings();
  void forget_reported_settings();
  bool write_notifications();
  [[noreturn]] void end_and_throw(sql::Failure reason);

  Transport& transport_;
  DeferredAnswers deferred_;
  Replies& replies_;
  sql::Session* session_ = nullptr;
  const sql::Settings& settings_;
  Prepared* prepared_ = nullptr;

  std::vector<sql::Type> row_types_;
  const Formats* row_formats_ = nullptr;

  sql::Failure refusal_;          // O4.
  bool is_block_untold_ = false;  // No request of the open block has had that refusal for its answer.
  // These are about the replies that have not been sent.
  sql::Dependency dependency_ = sql::Dependency::none;
  size_t bytes_to_keep_ = 0;  // O2.
  std::optional<ByteRange> last_completion_;
  sql::Failure farewell_;

  uint64_t reported_version_ = 0;
  std::vector<std::optional<std::string>> reported_values_;
  bool is_amid_message_ = false;  // So the client would take anything else for the rest of that.
  bool has_client_ended_stream_ = false;
  bool has_received_ = false;
  bool is_behind_refusal_ = false;
};

}  // namespace spillway::pgwire
