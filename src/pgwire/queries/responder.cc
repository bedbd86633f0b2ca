#include "pgwire/queries/responder.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/long_strings.h"
#include "base/memory_account.h"
#include "io/tasks/task.h"
#include "pgwire/wire/failures.h"
#include "sql/types/interrupts.h"

namespace spillway::pgwire {
namespace {

namespace sqlstate = sql::sqlstate;
using sql::Dependency;

// How long a COPY waits for data before it looks whether it was cancelled or has timed out.
constexpr auto copy_poll_interval = std::chrono::milliseconds(100);

bool leaves_commit_in_doubt(const sql::SqlError& error) {
  return error.state == sqlstate::transaction_resolution_unknown && !error.raised_code;
}

bool ends_session(const sql::SqlError& error) {
  return error.state == sqlstate::admin_shutdown && !error.raised_code;
}

bool is_refusal(const sql::SqlError& error) { return error.state.code.starts_with("53"); }

// Any other error may tell of a row, a table or a lock. That a statement was told to stop tells of none.
Dependency dependency_of(const sql::SqlError& error) {
  return error.state == sqlstate::query_canceled && !error.raised_code ? Dependency::none : Dependency::log;
}

}  // namespace

sql::Failure Responder::flush(Moment moment, Transport::Listener listen) {
  const auto refusal_of_memory = MemoryRefusal::forbidden();  // Half a message may have gone out.
  if (has_ended()) return std::make_unique<sql::SqlError>(*farewell_);
  if (replies_.bytes().empty()) return nullptr;
  if (sql::Failure refusal = confirm()) return refusal;
  prepared_->note_replies_sent(prepared_->mark());
  if (moment == Moment::end_of_round_trip) {
    if (is_behind_refusal_) look_behind_refusal(Position::between_requests);
    session_->become_idle();  // AC3.
  } else {
    session_->activity().show_wait(sql::WaitEvent::client_write);
  }
  const Status sent = moment == Moment::within_statement ? transport_.send_replies_interruptibly(listen)
                                                         : transport_.send_replies();
  if (moment != Moment::end_of_round_trip) session_->activity().show_wait(sql::WaitEvent::none);
  if (!sent.ok() && !transport_.is_broken()) sql::throw_interrupted(sent);
  if (!sent.ok()) {
    end(link_failure(sent));
    return link_failure(sent);
  }
  return nullptr;
}

sql::Failure Responder::confirm() {
  if (sql::Failure refusal = confirm_deferred()) return refusal;
  last_completion_.reset();
  refusal_ = session_->confirm(std::exchange(dependency_, Dependency::none));
  if (!refusal_) {
    bytes_to_keep_ = 0;
    return nullptr;
  }
  transport_.note_failure(*refusal_);
  return drop_replies();
}

sql::Failure Responder::confirm_deferred(Position position) {
  if (refusal_) return drop_replies();
  if (deferred_.empty()) return nullptr;
  refusal_ = deferred_.confirm_all();
  if (!refusal_) return nullptr;
  transport_.note_failure(*refusal_);
  if (io::is_cancelled()) end(link_failure(Status(Code::cancelled, "")));
  if (leaves_commit_in_doubt(*refusal_) || ends_session(*refusal_))
    end(std::make_unique<sql::SqlError>(*refusal_));
  if (has_ended()) {
    deferred_.drop_all();  // The farewell speaks of them all.
  } else {
    look_behind_refusal(position);
    const DeferredAnswers::Losses losses = deferred_.refuse_all(*refusal_, client_encoding());
    if (losses.settings) forget_reported_settings();
    is_block_untold_ = losses.block;
  }
  return drop_replies();
}

sql::Failure Responder::drop_replies() {
  replies_.cut_back_to(bytes_to_keep_);
  dependency_ = Dependency::none;
  last_completion_.reset();
  if (leaves_commit_in_doubt(*refusal_)) farewell_ = std::make_unique<sql::SqlError>(*refusal_);
  return std::make_unique<sql::SqlError>(*refusal_);
}

void Responder::look_behind_refusal(Position position) {
  is_behind_refusal_ =
      session_->set_behind_refusal(true) && (position == Position::within_request || has_more_input());
  session_->set_behind_refusal(is_behind_refusal_);
}

bool Responder::has_more_input() {
  if (transport_.inbox().unread().empty()) {
    const Status received = transport_.receive(io::after(std::chrono::milliseconds(1)));
    has_received_ = true;
    if (!received.ok() && !received.is(Code::timed_out)) end(link_failure(received));
  }
  return !transport_.inbox().unread().empty();
}

void Responder::send_error(sql::Failure error) {
  // The second attempt reports a refusal. That depends on nothing, so it is not refused in turn.
  while (error) error = try_to_send(std::move(error), /*may_defer=*/true);
}

sql::Failure Responder::try_to_send(sql::Failure error, bool may_defer) {
  if (leaves_commit_in_doubt(*error)) {
    replies_.clear();
    bytes_to_keep_ = 0;
    farewell_ = std::move(error);
    return nullptr;
  }
  // What failed because the server is standing down has a misleading error of its own.
  if (io::is_cancelled()) end(link_failure(Status(Code::cancelled, "")));
  if (has_ended() || ends_session(*error)) {
    end(std::move(error));
    return nullptr;
  }
  if (session_->must_not_survive(*error)) {
    end(refusal_ ? std::make_unique<sql::SqlError>(*refusal_) : std::move(error));  // O5.
    return nullptr;
  }
  const Dependency dependency = refusal_ ? Dependency::none : dependency_of(*error);
  if (refusal_) {
    CHECK(replies_.bytes().size() == bytes_to_keep_);  // O4.
    error = std::make_unique<sql::SqlError>(*refusal_);
    disown();
    session_->fail();
  } else {
    session_->fail_with(*error);
  }
  is_behind_refusal_ |= is_refusal(*error);
  reply(dependency).report(Severity::error, *error, settings_.client_encoding());
  // After a refusal the next request may wait seconds for its own.
  const bool defers = may_defer && session_->has_unconfirmed_commit() && !deferred_.empty() &&
                      !is_refusal(*error) && !is_full();
  return defers ? nullptr : flush();
}

// O2.
void Responder::disown() {
  const sql::Failure refusal = std::move(refusal_);
  session_->disown_unconfirmed(*refusal);
  if (!std::exchange(is_block_untold_, false)) session_->fail_with(*refusal);
  prepared_->note_refusal();
  session_->profiles().note_answer();
}

void Responder::send_commit_error(sql::Failure error) {
  if (last_completion_) {
    const bool is_last_reply = last_completion_->end == replies_.bytes().size();
    if (is_last_reply && is_refusal(*error))
      replies_.cut_back_to(std::max(last_completion_->begin, bytes_to_keep_));
    return send_error(std::move(error));
  }
  if (is_refusal(*error)) return end(std::move(error));
  // A 40001 here is PostgreSQL's answer too, but it may be refused in turn.
  if (sql::Failure refusal = try_to_send(std::move(error), /*may_defer=*/false)) end(std::move(refusal));
}

void Responder::send_ready() {
  const bool notifies = session_->may_have_notifications() && write_notifications();
  const bool reports_settings = report_settings();
  reply(Dependency::none).ready_for_query(session_->status());
  if (sql::Failure refusal = flush(Moment::end_of_round_trip)) {
    if (notifies) return end(std::move(refusal));  // They were dropped with the rest (NO3).
    if (reports_settings) forget_reported_settings();
    send_error(std::move(refusal));
    if (!has_ended()) send_ready();
  }
  replies_.shrink();
}

void Responder::end_request() {
  const bool awaits_client = transport_.inbox().unread().empty();
  const bool is_alone = awaits_client && deferred_.empty() && !session_->has_unconfirmed_commit();
  if (is_alone || refusal_ || !session_->can_defer_answer() || session_->may_have_notifications())
    return send_ready();

  if (is_behind_refusal_) look_behind_refusal(Position::between_requests);
  const bool reports_settings = report_settings();
  reply(Dependency::none).ready_for_query(session_->status());
  last_completion_.reset();
  bytes_to_keep_ = 0;
  deferred_.set_awaits_client(transport_.inbox().unread().empty());
  deferred_.add(std::exchange(dependency_, Dependency::none), reports_settings);
}

sql::Failure Responder::send_deferred(Position position) {
  sql::Failure refusal = confirm_deferred(position);
  if (!transport_.has_backlog() || has_ended()) return refusal;
  session_->activity().show_wait(sql::WaitEvent::client_write);
  if (const Status sent = transport_.send_backlog(); !sent.ok()) end(link_failure(sent));
  session_->activity().show_wait(sql::WaitEvent::none);
  return refusal;
}

void Responder::send_notifications() {
  while (session_->may_have_notifications() && write_notifications()) {
    if (sql::Failure refusal = flush(Moment::end_of_round_trip)) return end(std::move(refusal));
  }
}

bool Responder::write_notifications() {
  const std::optional<std::vector<sql::Notification>> due = session_->take_notifications();
  if (!due) {
    end(failure(sqlstate::program_limit_exceeded,
                "terminating connection because it has fallen behind its notifications"));
    return false;
  }
  const auto encoded = [encoding = client_encoding()](const std::string& text) {
    return encoding == nullptr ? text : encoding->encode_leniently(text);
  };
  for (const sql::Notification& one : *due)
    reply(Dependency::none).notification(one.sender, encoded(one.channel), encoded(one.payload));
  return !due->empty();
}

bool Responder::report_settings() {
  if (settings_.version() == reported_version_) [[likely]] {
    return false;
  }
  const size_t bytes_before = replies_.bytes().size();
  session_->activity().show_settings();
  size_t index = 0;
  for (const sql::Parameter& parameter : sql::all_parameters()) {
    if (!parameter.reported) continue;
    const std::string_view value = settings_.value_of(parameter);
    if (index == reported_values_.size()) reported_values_.emplace_back();
    if (std::exchange(reported_values_[index++], value) != value) {
      // The statement that set it has a reply of its own.
      reply(Dependency::none).parameter_status(parameter.name, value);
    }
  }
  reported_version_ = settings_.version();
  return replies_.bytes().size() > bytes_before;
}

// Their report has been dropped.
void Responder::forget_reported_settings() {
  reported_values_.clear();
  reported_version_ = 0;
}

void Responder::end(sql::Failure reason) {
  if (!farewell_) farewell_ = std::move(reason);
}

// Replies that are still here may acknowledge commits. Were they simply dropped, the client would
// take the farewell for the answer to those.
void Responder::send_farewell() {
  if (is_amid_message_) return;
  (replies_.bytes().empty() ? confirm_deferred() : confirm()).reset();
  transport_.note_farewell(*farewell_);
  reply(Dependency::none).report(Severity::fatal, *farewell_, settings_.client_encoding());
  transport_.send_replies().ignore();
}

void Responder::flush_or_throw(Transport::Listener listen) {
  if (const sql::Failure failed = flush(Moment::within_statement, listen)) throw sql::ClientFailure{*failed};
}

void Responder::end_and_throw(sql::Failure reason) {
  end(std::move(reason));
  throw sql::ClientFailure{*farewell_};
}

void Responder::expect_rows(std::span<const sql::ResultColumn> columns, const Formats& formats) {
  row_types_.clear();
  for (const sql::ResultColumn& column : columns) row_types_.push_back(column.type);
  row_formats_ = &formats;
}

void Responder::describe_rows(const sql::ResultColumns& columns, const Formats& formats) {
  if (!columns) return reply(Dependency::none).empty_reply(EmptyReply::no_data);
  reply(Dependency::log).row_description(*columns, formats, settings_.client_encoding());
}

void Responder::describe(std::span<const sql::ResultColumn> columns) {
  static const Formats all_text;
  reply(Dependency::log).row_description(columns, all_text, settings_.client_encoding());
  expect_rows(columns, all_text);
}

void Responder::row(std::span<const sql::Value> values) {
  CHECK(values.size() == row_types_.size());
  // Converting a value can be interrupted, and the error must not follow half a row.
  const size_t start = replies_.bytes().size();
  absl::Cleanup drop_partial_row = [&] { replies_.cut_back_to(start); };
  reply(Dependency::log)
      .data_row(values, row_types_, *row_formats_, settings_.time_zone(), settings_.client_encoding());
  std::move(drop_partial_row).Cancel();
  if (is_full()) flush_or_throw();
}

void Responder::complete(const sql::Completion& completion) {
  const size_t begin = replies_.bytes().size();
  reply(completion.dependency).command_complete(completion);
  if (dependency_ == Dependency::none && completion.verb == "SAVEPOINT" && deferred_.empty() &&
      &session_->profiles().present() == &session_->profiles().answered())
    bytes_to_keep_ = replies_.bytes().size();  // O2.
  last_completion_ = {begin, replies_.bytes().size()};
}

void Responder::suspend() {
  const size_t begin = replies_.bytes().size();
  reply(Dependency::log).empty_reply(EmptyReply::portal_suspended);
  last_completion_ = {begin, replies_.bytes().size()};
}

bool Responder::awaits_answer() const {
  const Bytes unread = transport_.inbox().unread();
  return unread.empty() || unread.front() == 'S' || unread.front() == 'H';
}

void Responder::notice(sql::NoticeLevel level, const sql::SqlError& notice) {
  const bool is_info = level == sql::NoticeLevel::info;
  const bool is_warning = level == sql::NoticeLevel::warning;
  const std::string least = settings_.show("client_min_messages");
  if (!is_info && (least == "error" || (least == "warning" && !is_warning))) return;
  const Severity severity = is_info ? Severity::info : is_warning ? Severity::warning : Severity::notice;
  // A BEGIN within a block, or a ROLLBACK outside one, must not become refusable by its warning.
  const bool is_about_block = !notice.raised_code && notice.state.code.starts_with("25");
  reply(is_about_block ? Dependency::none : Dependency::log)
      .report(severity, notice, settings_.client_encoding());
  if (is_full()) flush_or_throw();  // A function may raise any number.
}

bool Responder::deallocate(std::string_view statement_name) {
  const auto refusal = MemoryRefusal::forbidden();  // It gives back more than it takes.
  if (!statement_name.empty()) return prepared_->deallocate(statement_name);
  prepared_->deallocate_all();
  return true;
}

bool Responder::has_portal(std::string_view name) const {
  const BoundPortal* portal = prepared_->portal(name);
  return portal != nullptr && portal->portal.is_live();
}

void Responder::begin_copy_in(size_t columns, bool binary) {
  reply(Dependency::log).begin_copy(CopyDirection::in, columns, binary);
  flush_or_throw();
}

void Responder::await_copy_data(io::Duration patience) {
  session_->activity().show_wait(sql::WaitEvent::client_read);
  const Status received = transport_.receive(io::after(patience));
  has_received_ = true;
  session_->activity().show_wait(sql::WaitEvent::none);
  if (session_->activity().is_terminated()) throw session_->activity().termination_error();
  if (!received.ok() && !received.is(Code::timed_out)) end_and_throw(link_failure(received));
}

std::optional<Bytes> Responder::read_copy_data() {
  const auto refusal = MemoryRefusal::forbidden();  // The inbox asks for its memory itself.
  const std::optional<Message> message = transport_.inbox().take();
  if (!message) {
    await_copy_data(copy_poll_interval);
    return Bytes();
  }
  switch (message->type) {
    case 'd':
      return message->body;
    case 'c':
      return std::nullopt;
    case 'f':
      sql::fail(sqlstate::query_canceled, "COPY from stdin failed: {}", message->body);
    case 'H':
    case 'S':  // Drivers send these before they know that the statement is a COPY.
      return Bytes();
    default:
      end_and_throw(failure(sqlstate::protocol_violation,
                            "unexpected message type 0x{:02X} during COPY from stdin",
                            static_cast<uint8_t>(message->type)));
  }
}

void Responder::begin_copy_out(size_t columns, bool binary) {
  reply(Dependency::log).begin_copy(CopyDirection::out, columns, binary);
}

void Responder::write_copy_data(Bytes line) {
  reply(Dependency::log).copy_data(line);
  if (is_full()) flush_or_throw();
  if (line.size() >= long_string_bytes) replies_.shrink();  // Spelling the next row needs that memory.
}

void Responder::end_copy_out() { reply(Dependency::log).empty_reply(EmptyReply::copy_done); }

void Responder::begin_copy_both() {
  has_client_ended_stream_ = false;
  reply(Dependency::log).begin_copy(CopyDirection::both, 0, /*binary=*/false);
}

// A long message leaves piece by piece, since there may be no memory for a second copy.
void Responder::write_stream_data(std::span<const Bytes> parts, absl::FunctionRef<void(Bytes)> take) {
  constexpr size_t piece_bytes = 1 * MiB;
  size_t bytes = 0;
  for (const Bytes part : parts) bytes += part.size();
  const auto refusal = MemoryRefusal::forbidden();
  const absl::Cleanup end_if_torn = [this] {
    if (is_amid_message_) end(failure(sqlstate::connection_failure, "the stream has ended within a message"));
  };
  reply(Dependency::log).begin_copy_data(bytes);
  size_t room = piece_bytes;
  for (Bytes part : parts) {
    for (; part.size() > room; room = piece_bytes) {
      reply(Dependency::log).continue_copy_data(part.substr(0, room));
      part.remove_prefix(room);
      is_amid_message_ = true;
      flush_stream(take);
    }
    reply(Dependency::log).continue_copy_data(part);
    room -= part.size();
  }
  if (is_full() || is_amid_message_) flush_stream(take);
  is_amid_message_ = false;
  if (bytes >= long_string_bytes) replies_.shrink();
}

bool Responder::exchange_copy_data(io::Duration patience, absl::FunctionRef<void(Bytes)> take) {
  flush_stream(take);
  take_stream_data(patience, take);
  return !has_client_ended_stream_;
}

void Responder::flush_stream(absl::FunctionRef<void(Bytes)> take) {
  flush_or_throw([&] {
    take_stream_data(std::chrono::milliseconds(1), take);
    session_->activity().show_wait(sql::WaitEvent::client_write);
  });
}

void Responder::take_stream_data(io::Duration patience, absl::FunctionRef<void(Bytes)> take) {
  if (has_client_ended_stream_) return;
  const auto refusal = MemoryRefusal::forbidden();
  await_copy_data(patience);
  while (const std::optional<Message> message = transport_.inbox().take()) {
    has_client_ended_stream_ = message->type == 'c';
    if (has_client_ended_stream_) return;
    if (message->type != 'd')
      end_and_throw(failure(sqlstate::connection_failure, "the consumer has left the stream"));
    take(message->body);
  }
}

}  // namespace spillway::pgwire
