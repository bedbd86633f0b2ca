// TriggerQueue is the AFTER triggers that one session's transaction has yet to fire.
//   TQ1. Those of a statement fire when it has done its work for foreign keys: first those for rows, in the
//        order of the rows, and then those for the statement.
//   TQ2. A deferred one fires before the commit. If a rollback to a savepoint undoes its firing, but not the
//        change that queued it, it fires again.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sql/executor/foreign_key_checks.h"
#include "sql/executor/table_triggers.h"

namespace spillway::sql {

class TriggerQueue {
 public:
  struct Event {
    const TableTriggers* source;
    const BoundTrigger* bound;
    TriggerEvent event;
    std::string new_row = {};  // The bytes of a record, or empty.
    std::string old_row = {};
    // If confined code has queued it, the role that it fires as (OS2 in owner_scope.h). It lies in owners_.
    const std::string* owner = nullptr;
  };

  // What belongs to the running statement.
  struct OfStatement {
    std::vector<Event> events;
    std::vector<std::pair<ObjectId, TriggerEvent>> fired;
    std::map<std::pair<ObjectId, TriggerEvent>, TransitionRows> transitions;  // By table.
  };

  struct Mark {
    size_t deferred = 0;
    size_t fired = 0;
  };

  explicit TriggerQueue(const ForeignKeyChecks::Modes& modes) : modes_(modes) {}

  // ---- While a statement writes
  bool is_first_firing(ObjectId trigger, TriggerEvent event);
  TransitionRows& transition_of(ObjectId table, TriggerEvent event) {
    return statement_.transitions[{table, event}];
  }
  void add(Event event, const Execution& execution);
  void finish_statement(Execution& execution) {
    if (!statement_.events.empty() || !statement_.fired.empty() || !statement_.transitions.empty())
      fire_statement(execution);
  }
  void swap_statement(OfStatement& other) { std::swap(statement_, other); }

  // ---- Between statements
  // Those that SET CONSTRAINTS has made immediate, or all of them.
  void fire_deferred(bool all);
  bool involves(const Table& table) const;

  Mark mark() const { return {deferred_.size(), fired_.size()}; }
  void roll_back_to(const Mark& mark);

 private:
  struct Deferred {
    Event event;
    std::shared_ptr<const Plan> plan;  // It owns the triggers.
    SessionState* session;
    bool has_fired = false;
  };

  void fire_statement(Execution& execution);
  bool is_deferred(const Event& event) const;
  void confine(Event& event, std::string_view owner);

  const ForeignKeyChecks::Modes& modes_;
  OfStatement statement_;
  std::vector<Deferred> deferred_;
  std::vector<size_t> fired_;  // Places in deferred_, in the order in which they have fired.
  std::set<std::string> owners_;
};

}  // namespace spillway::sql
