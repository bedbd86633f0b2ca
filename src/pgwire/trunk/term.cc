#include "pgwire/trunk/term.h"

#include "txn/api/database_parts.h"

namespace spillway::pgwire::trunk {

Term::Term(io::Environment& environment, sql::Engine& engine, const Signer& signer, Handlers handlers)
    : environment(environment),
      engine(engine),
      signer(signer),
      handlers(std::move(handlers)),
      lineage(txn::DatabaseParts::lineage_of(engine.database())),
      sessions(engine.sessions()),
      outcomes(environment, engine.database()),
      stop_store(environment, engine.database(), outcomes, sessions.stops()) {}

Lsn Term::durable_end() const { return txn::DatabaseParts::durable_end_of(engine.database()); }

}  // namespace spillway::pgwire::trunk
