// PipelineRunner is the short way for what drivers send for nearly every statement: a Bind of the unnamed
// portal, perhaps a Describe of it, and an Execute of all its rows. It takes as many of those as follow one
// another, decodes them once, and runs each in one step, without a portal. It lives on its task's stack.
//   PR1. The client gets the replies that ExtendedQuery would give, and finds the same portal afterwards.
//   PR2. It leaves whatever is malformed or unusual to ExtendedQuery, so it has no errors of its own.
#pragma once

#include <absl/container/inlined_vector.h>

#include "pgwire/queries/prepared.h"
#include "pgwire/queries/responder.h"
#include "sql/session/pipeline.h"

namespace spillway::pgwire {

class PipelineRunner {
 public:
  // `messages` is the beginning of what the inbox has not handed out.
  PipelineRunner(Prepared& prepared, Bytes messages);

  bool is_empty() const { return steps_.empty(); }
  // False if it has stopped at a message that may be followed by more statements.
  bool has_taken_all() const { return has_taken_all_; }
  void fetch(sql::Session& session);

  // Takes the messages from the inbox as it goes. After a failure the caller skips to the next Sync.
  [[nodiscard]] sql::Failure run(sql::Session& session, Responder& responder, Inbox& inbox);

 private:
  struct Step {
    const sql::Statement* statement;
    Formats result_formats;
    size_t message_bytes;
    bool is_described;
  };

  bool take_step(Bytes& messages, BindRequest& bind);
  sql::Failure run_step(size_t position, sql::Session& session, Responder& responder);

  Prepared& prepared_;
  bool has_taken_all_ = false;
  absl::InlinedVector<Step, 6> steps_;
  sql::Pipeline pipeline_;
};

}  // namespace spillway::pgwire
