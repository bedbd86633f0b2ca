// TriggerQueue is the AFTER triggers that one session's transaction has yet to fire.
//   TQ1. Those of a statement fire when it has done its work for foreign keys: first those for rows, in the
//        order of the rows, and then those for the statement. But see FK6 in foreign_key_checks.h.
//   TQ2. A deferred one fires before the commit.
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
  };

  // What belongs to the running statement.
  struct OfStatement {
    SpillingList<Event> events;
    std::vector<std::pair<ObjectId, TriggerEvent>> fired;
    std::map<std::pair<ObjectId, TriggerEvent>, TransitionRows> transitions;  // By table.
    std::vector<bool> has_fired_early;                                        // For each of the first events.
  };

  using Mark = DeferredMark;

  TriggerQueue(const ForeignKeyChecks::Modes& modes, SpillPlace place) : modes_(modes), place_(place) {}

  // ---- While a statement writes
  bool is_first_firing(ObjectId trigger, TriggerEvent event);
  TransitionRows& transition_of(ObjectId table, TriggerEvent event) {
    return statement_.transitions[{table, event}];
  }
  const SpillPlace& place() const { return place_; }
  void add(Event event, const Execution& execution);
  size_t queued() const { return statement_.events.size(); }
  // Fires the first `count` events, and those of the next row whose names sort before a foreign key's own.
  void fire_before_check(Execution& execution, size_t count);
  void finish_statement(Execution& execution) {
    if (!statement_.events.empty() || !statement_.fired.empty() || !statement_.transitions.empty())
      fire_statement(execution);
  }
  void swap_statement(OfStatement& other) { std::swap(statement_, other); }

  // ---- Between statements
  // Those that SET CONSTRAINTS has made immediate, or all of them.
  void fire_deferred(bool all);
  bool involves(const Table& table) const;

  Mark mark() const { return deferred_.mark(); }
  void roll_back_to(const Mark& mark);

 private:
  void fire_statement(Execution& execution);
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
