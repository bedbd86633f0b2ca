// StandbySession is what a session needs on a standby so that it never answers from a stale state.
//   SS1. A statement begins only after a barrier that was requested when its message had arrived.
//   SS2. If that fails, so does the statement, and with that error: any other could stem from a stale schema.
//        Only those go ahead that end a transaction or close something, since they read nothing.
//   SS3. Under READ COMMITTED, a barrier also precedes each statement of a function that takes a snapshot
//        of its own.
//   SS4. Whenever a statement runs, the session has the schema of its snapshot. No lock holds a change up
//        here, so a cursor's function would otherwise look for old rows in a new column.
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

  // SS4. When it ends, the session has the schema again that it had before. It does nothing on a primary,
  // where `session` is null.
  class SchemaScope {
   public:
    // `resumed` is the schema of a statement that has taken its snapshot earlier, and now goes on.
    explicit SchemaScope(StandbySession* session, const std::shared_ptr<const Schema>* resumed = nullptr)
        : session_(session) {
      if (session != nullptr) [[unlikely]] {
        enter(resumed);
      }
    }
    SchemaScope(const SchemaScope&) = delete;
    SchemaScope& operator=(const SchemaScope&) = delete;
    ~SchemaScope() {
      if (session_ != nullptr) [[unlikely]] {
        session_->use_schema(outer_);
      }
    }

   private:
    void enter(const std::shared_ptr<const Schema>* resumed);

    StandbySession* const session_;
    std::shared_ptr<const Schema> outer_;
  };

  // The question is then under way while the request's pages are fetched.
  void note_arrival() { ticket_ = barrier_.request(); }
  void begin_statement();
  void begin_inner_statement();  // SS3.
  // Why the statement that has begun could not be made sure of (SS2). Only whoever tells the client may take
  // it: a statement whose first plan fails is planned again, and would then run on the stale state.
  const Status& doubt() const { return doubt_; }
  Status take_doubt() { return std::exchange(doubt_, {}); }
  void become_idle();

 private:
  void use_schema(const std::shared_ptr<const Schema>& schema);

  ReadBarrier& barrier_;
  CatalogView& catalog_;
  Transaction& transaction_;
  std::optional<ReadBarrier::Ticket> ticket_;
  io::Instant sure_until_;
  Status doubt_;
};

}  // namespace spillway::sql
