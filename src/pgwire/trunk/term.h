// What the trunks of a primary share for as long as it leads. Any thread may use it.
#pragma once

#include <functional>
#include <memory>

#include "log/protocol/lineage.h"
#include "pgwire/trunk/definition_pool.h"
#include "pgwire/trunk/stop_store.h"
#include "pgwire/trunk/ticket.h"
#include "pgwire/wire/replies.h"
#include "sql/activity/registry.h"
#include "sql/session/engine.h"
#include "txn/outcomes/outcomes.h"

namespace spillway::pgwire::trunk {

class Stream;

// A Resume frame that owns its bytes.
struct ResumeRequest {
  Resume frame;  // Without the next two.
  std::string state;
  std::string note;
};

// Who serves the streams. These are called on the stream's worker, and do not wait.
struct Handlers {
  std::function<void(std::unique_ptr<Stream>)> log_in;
  std::function<void(std::unique_ptr<Stream>, ResumeRequest)> resume;
  std::function<void(CancelKey)> cancel;
};

struct Term {
  Term(io::Environment& environment, sql::Engine& engine, const Signer& signer, Handlers handlers);

  Lsn durable_end() const;

  io::Environment& environment;
  sql::Engine& engine;
  const Signer& signer;
  const Handlers handlers;
  const log::Lineage lineage;
  sql::ActivityRegistry& sessions;
  DefinitionPool definitions;
  txn::Outcomes outcomes;
  StopStore stop_store;
};

}  // namespace spillway::pgwire::trunk
