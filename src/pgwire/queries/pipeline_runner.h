// PipelineRunner is the short way for what drivers send for nearly every statement: a Bind of the unnamed
// portal, perhaps a Describe of it, and an Execute of all its rows. It takes as many of those as follow one
// another, decodes them once, and runs each in one step, without a portal.
// Such statements and the Sync behind them are a *record*. It takes many records at once, fetches their pages
// together, and runs them one after another on the connection's own session (journal/records.md).
//   PR1. The client gets the replies that ExtendedQuery would give, and finds the same portal afterwards.
//   PR2. It leaves whatever is malformed or unusual to ExtendedQuery, so it has no errors of its own.
//   PR3. Taking and fetching a record has no effect, and its messages stay in the inbox until it runs. So the
//        runner can be dropped between any two, and must be once its statements may have changed.
//   PR4. It stops looking ahead only behind a Sync, unless one request alone is too long. Otherwise a transaction
//        would wait for the pages of later ones while it held its locks.
//   PR5. Nor does it begin a request behind a record if that request ends in the middle of a message. The rest is
//        on its way, and the transaction would hold its locks until the worker next reads.
#pragma once

#include <absl/container/inlined_vector.h>

#include "pgwire/queries/prepared.h"
#include "pgwire/queries/responder.h"
#include "sql/session/pipeline.h"

namespace spillway::pgwire {

class PipelineRunner {
 public:
  // How many statements that need pages it may look ahead.
  static constexpr size_t least_lookahead = sql::statements_ahead;
  static constexpr size_t most_lookahead = sql::Pipeline::most_keys;

  // `messages` is the beginning of what the inbox has not handed out.
  PipelineRunner(Prepared& prepared, Bytes messages, size_t lookahead);

  size_t bytes() const { return bytes_; }
  // Whether it has stopped early, at a message that may be followed by more statements.
  bool has_stopped_short() const { return has_stopped_short_; }
  // See Session::fetch().
  void fetch(sql::Session& session, txn::FetchRequest* request = nullptr);

  bool has_next() const { return next_ < steps_.size() && prepared_.version() == version_; }  // PR3.
  // Runs the statements of the next request, and takes their messages from the inbox. After a failure the
  // caller skips to the next Sync.
  [[nodiscard]] sql::Failure run_next(sql::Session& session, Responder& responder, Inbox& inbox);
  const sql::Statement& next_statement() const { return *steps_[next_].statement; }
  const sql::Statement& last_statement() const { return *steps_[next_ - 1].statement; }
  // Whether that was a whole record. The inbox's next message is then its Sync.
  bool is_at_sync() const { return pipeline_.ends_request(next_ - 1); }
  bool has_come_to_torn_request() const { return is_torn_ && next_ == steps_.size(); }  // PR5.

 private:
  static constexpr size_t usual_steps = 6;

  struct Step {
    const sql::Statement* statement;
    Formats result_formats;
    size_t message_bytes;
    bool is_described;
  };

  bool take_step(Bytes& messages, BindRequest& bind);
  sql::Failure run_step(size_t position, sql::Portals::Member& running, sql::Session& session,
                        Responder& responder);

  Prepared& prepared_;
  const uint64_t version_;
  size_t bytes_ = 0;
  size_t next_ = 0;
  bool has_stopped_short_ = false;
  bool is_torn_ = false;
  absl::InlinedVector<Step, usual_steps> steps_;
  sql::Pipeline pipeline_;
};

}  // namespace spillway::pgwire
