// StopStore keeps an engine's Stops in the log, so that the next primary has them. They are the rows of one more
// tree among the outcomes, by backend id, which is made when the first gateway comes. A task makes and destroys it.
#pragma once

#include "sql/activity/stops.h"
#include "txn/outcomes/outcomes.h"

namespace spillway::pgwire::trunk {

class StopStore {
 public:
  StopStore(io::Environment& environment, Database& database, txn::Outcomes& outcomes, sql::Stops& stops);

 private:
  void run();
  Status load();
  Result<LogPosition> write(const sql::Stops::Changes& changes);

  Database& database_;
  txn::Outcomes& outcomes_;
  sql::Stops& stops_;
  txn::Outcomes::Hold rows_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pgwire::trunk
