#include "pgwire/queries/pipeline_runner.h"

#include "base/preload.h"
#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "txn/api/fetch_queue.h"

namespace spillway::pgwire {
namespace {

using namespace std::string_view_literals;

constexpr Bytes describe_unnamed_portal = "D\0\0\0\6P\0"sv;
constexpr Bytes execute_whole_unnamed_portal = "E\0\0\0\11\0\0\0\0\0"sv;
constexpr Bytes sync = "S\0\0\0\4"sv;
constexpr int32_t steps_of_a_statement = 10;

bool take_prefix(Bytes& messages, Bytes prefix) {
  if (!messages.starts_with(prefix)) return false;
  messages.remove_prefix(prefix.size());
  return true;
}

// Whether they end within a step, or within the Sync behind one.
bool is_torn_step(Bytes messages) {
  if (messages.starts_with('B') && !take_message(messages)) return is_beginning_of_short_message(messages);
  take_prefix(messages, describe_unnamed_portal);
  const auto is_part_of = [&](Bytes whole) {
    return messages.size() < whole.size() && whole.starts_with(messages);
  };
  return !messages.empty() &&
         std::ranges::any_of(std::array{describe_unnamed_portal, execute_whole_unnamed_portal, sync},
                             is_part_of);
}

}  // namespace

PipelineRunner::PipelineRunner(Prepared& prepared, Bytes messages, size_t lookahead)
    : prepared_(prepared), version_(prepared.version()) {
  Bytes rest = messages;
  BindRequest bind;
  bool is_full = false;
  size_t bytes_of_records = 0;
  while (!is_full && take_step(rest, bind)) {
    if (!take_prefix(rest, sync)) continue;
    pipeline_.end_request();
    is_full = pipeline_.is_full(lookahead);  // PR4.
    const bool is_first = std::exchange(bytes_of_records, messages.size() - rest.size()) == 0;
    if (is_first && !rest.empty())
      steps_.reserve(pipeline_.reserve_for(messages.size() / bytes_of_records + 1, lookahead));
  }
  is_torn_ = !is_full && bytes_of_records > 0 && is_torn_step(rest);
  if (is_torn_) {
    pipeline_.drop_unended_request();
    steps_.resize(pipeline_.size());
  }
  bytes_ = is_torn_ ? bytes_of_records : messages.size() - rest.size();
  has_stopped_short_ = !is_full && !is_torn_ && pipeline_.size() < sql::statements_ahead &&
                       take_message(rest) && !rest.empty();
}

bool PipelineRunner::take_step(Bytes& messages, BindRequest& bind) {
  Bytes rest = messages;
  const std::optional<Message> message = take_message(rest);
  if (!message || message->type != 'B') return false;
  const bool is_described = take_prefix(rest, describe_unnamed_portal);
  if (!take_prefix(rest, execute_whole_unnamed_portal)) return false;
  if (!has_memory_to_decode(message->body) || !bind.decode(message->body) || !bind.portal.empty())
    return false;

  const std::shared_ptr<sql::Statement>* const found = prepared_.statement(bind.statement);
  if (found == nullptr || prepared_.is_unannounced(bind.statement)) return false;
  sql::Statement& statement = **found;
  const sql::ResultColumns& columns = statement.columns();
  if (!statement.plan().needs_no_portal || statement.parameter_types().size() != bind.parameters.size() ||
      (columns && !bind.result_formats.suit(columns->size())) ||
      !pipeline_.has_room_for(bind.parameters.size())) {
    return false;
  }
  pipeline_.add(statement, bind.parameters);
  steps_.push_back({&statement, std::move(bind.result_formats), messages.size() - rest.size(), is_described});
  messages = rest;
  return true;
}

void PipelineRunner::fetch(sql::Session& session, txn::FetchRequest* request) {
  const bool has_waited = session.fetch(pipeline_, request);
  if (request != nullptr && request->is_submitted()) return;
  if (!has_waited) return session.preload();
  // Many others have run meanwhile.
  preload_object(*this);
  preload_stack(2 * KiB);  // What a statement takes.
  io::UnitOfWork::preload_again();
}

sql::Failure PipelineRunner::run_next(sql::Session& session, Responder& responder, Inbox& inbox) {
  prepared_.close_portal("");
  if (steps_.size() > usual_steps) {  // They were decoded before the wait. This asks for about two records.
    preload(&steps_[next_], 2 * usual_steps * sizeof(Step));
    preload(inbox.unread().data(), 12 * cache_line_bytes);
    pipeline_.preload_from(next_);
  }
  sql::Portals::Member running = session.make_stand_in();
  sql::Failure failed;
  do {
    inbox.skip(steps_[next_].message_bytes);
    failed = run_step(next_++, running, session, responder);
    // Once a step has set an encoding, the rest need converting.
    if (responder.client_encoding() != nullptr) {
      steps_.resize(next_);
      is_torn_ = false;
    }
  } while (!failed && next_ < steps_.size() && !is_at_sync());
  const bool ends_transaction =
      inbox.unread().starts_with(sync) && session.status() == sql::TransactionStatus::idle;
  if (running.is_live() && !ends_transaction) {  // PR1.
    BoundPortal& portal = prepared_.portal_to_bind("");
    session.leave_portal(pipeline_, next_ - 1, running, portal.portal);
    portal.result_formats = std::move(steps_[next_ - 1].result_formats);
    portal.bound = true;
  }
  if (is_at_sync()) session.count_record(pipeline_);
  return failed;
}

sql::Failure PipelineRunner::run_step(size_t position, sql::Portals::Member& running, sql::Session& session,
                                      Responder& responder) {
  const Step& step = steps_[position];
  const auto answer_bind = [&] {
    const sql::ResultColumns& columns = step.statement->columns();
    responder.reply(dependency_of_planning(*step.statement)).empty_reply(EmptyReply::bind_complete);
    if (step.is_described) responder.describe_rows(columns, step.result_formats);
    if (columns) responder.expect_rows(*columns, step.result_formats);
  };
  sql::Completion completion;
  if (sql::Failure failed = session.run(pipeline_, position, running, answer_bind, completion)) return failed;
  responder.complete(completion);
  if (responder.is_full()) {
    if (sql::Failure refusal = responder.flush()) return refusal;
  }
  io::preemption_point(steps_of_a_statement).ignore();
  return nullptr;
}

}  // namespace spillway::pgwire
