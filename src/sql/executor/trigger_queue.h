// TriggerQueue is the AFTER triggers that one session's transaction has yet to fire.
//   TQ1. Those of a statement fire at its end, in the order in which they were queued: by row, then by name,
//        and last those for the statement. The work for foreign keys takes turns with them (FK6 in
//        foreign_key_checks.h), and what an action queues goes to the end.
//   TQ2. A deferred one fires before the commit, and takes turns with the deferred checks in the same way.
//   TQ3. A trigger for the statement moves to the end of the queue with each action that writes to its table.
//        If it has fired already, it fires again.
//   TQ4. Transition rows that a trigger has seen never change. Later actions begin another Change.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sql/executor/foreign_key_checks.h"
#include "sql/executor/table_triggers.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

class TriggerQueue {
 public:
  struct Event {
    size_t heap_bytes() const { return new_row.size() + old_row.size(); }
    void pack(Encoder& out) const;
    static Event unpack(Decoder& in);

    const TableTriggers* source;
    const BoundTrigger* bound;
    TriggerEvent event;
    std::string new_row = {};  // The bytes of a record, or empty.
    std::string old_row = {};
    // If confined code has queued it, the role that it fires as (OS2 in owner_scope.h). It lies in owners_.
    const std::string* owner = nullptr;
    size_t change = 0;  // Its place among the statement's.
  };

  struct ForStatement {
    Event event;
    size_t place = 0;  // In the queue. At an earlier one it does not fire (TQ3).
  };

  // What a statement and its actions do to one table by one kind of event.
  struct Change {
    TransitionRows rows;
    std::map<ObjectId, ForStatement>
        for_statement;  // By trigger. A BEFORE trigger is here once it has fired.
    size_t last_event = 0;
    bool is_closed = false;  // TQ4.
  };

  // What belongs to the running statement.
  struct OfStatement {
    SpillingList<Event> events;
    size_t next = 0;                // The events before it are done.
    std::vector<bool> is_deferred;  // For each of the first events.
    std::vector<std::unique_ptr<Change>> changes;
    std::map<std::pair<ObjectId, TriggerEvent>, size_t> latest_changes;  // By table.
    std::vector<ForStatement*> due_after_writes;
  };

  using Mark = DeferredMark;

  TriggerQueue(const ForeignKeyChecks::Modes& modes, SpillPlace place) : modes_(modes), place_(place) {}

  // ---- While a statement writes
  // For a trigger for the statement. True the first time in its Change.
  bool begin_writes(const Event& event, const Execution& execution);
  // After the statement's own writes, and after those of each action.
  void end_writes() {
    if (!statement_.due_after_writes.empty()) add_for_statement();
  }
  TransitionRows& transition_of(ObjectId table, TriggerEvent event) {
    return statement_.changes[open_change(table, event)]->rows;
  }
  const SpillPlace& place() const { return place_; }
  void add_for_row(Event event, const Execution& execution);
  size_t queued() const { return statement_.events.size(); }
  // The deferred ones among the first `count` events.
  void set_deferred_aside(size_t count, const Execution& execution);
  // Those of the first `count` events that have not fired yet.
  void fire_first(size_t count, Execution& execution) {
    while (statement_.next < count) fire_next(execution);
  }
  void finish_statement(Execution& execution) {
    if (statement_.changes.empty()) return;
    fire_first(queued(), execution);
    statement_ = {};
  }
  void swap_statement(OfStatement& other) { std::swap(statement_, other); }

  // ---- Between statements
  const DeferredWork<Event>& deferred() const { return deferred_; }
  // Unless the transaction commits, only if SET CONSTRAINTS has made it immediate.
  void fire_deferred(size_t index, bool commits);
  bool involves(const Table& table) const;

  Mark mark() const { return deferred_.mark(); }
  void roll_back_to(const Mark& mark);
  void end(TransactionEnd /*how*/) { roll_back_to({}); }

 private:
  size_t open_change(ObjectId table, TriggerEvent event);
  void complete(Event& event, const Execution& execution);
  void add(Event event);
  void add_for_statement();
  void fire_next(Execution& execution);
  bool is_deferred(const Event& event) const;
  void confine(Event& event, std::string_view owner);

  const ForeignKeyChecks::Modes& modes_;
  const SpillPlace place_;
  OfStatement statement_;
  DeferredWork<Event> deferred_;
  SessionState* session_ = nullptr;  // Set once a statement has queued anything.
  std::set<std::string> owners_;
};

}  // namespace spillway::sql
