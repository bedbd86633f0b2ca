// StandbySession is what a session needs on a standby so that it never answers from a stale state.
//   SS1. A statement begins only after a barrier that was requested when its message had arrived.
//   SS2. If that fails, so does the statement, and with that error: any other could stem from a stale schema.
//        Only those go ahead that end a transaction or close something, since they read nothing.
#pragma once

#include <optional>
#include <utility>

#include "io/tasks/clock.h"
#include "sql/catalog/catalog_view.h"
#include "sql/catalog/read_barrier.h"

namespace spillway::sql {

class StandbySession {
 public:
  StandbySession(ReadBarrier& barrier, CatalogView& catalog, Transaction& transaction)
      : barrier_(barrier), catalog_(catalog), transaction_(transaction) {}

  // The question is then under way while the request's pages are fetched.
  void note_arrival() { ticket_ = barrier_.request(); }
  void begin_statement();
  // Why the statement that has begun could not be made sure of (SS2). Only whoever tells the client may take
  // it: a statement whose first plan fails is planned again, and would then run on the stale state.
  const Status& doubt() const { return doubt_; }
  Status take_doubt() { return std::exchange(doubt_, {}); }
  void become_idle();

 private:
  ReadBarrier& barrier_;
  CatalogView& catalog_;
  Transaction& transaction_;
  std::optional<ReadBarrier::Ticket> ticket_;
  io::Instant sure_until_;
  Status doubt_;
};

}  // namespace spillway::sql
