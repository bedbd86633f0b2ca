#include "sql/executor/trigger_queue.h"

#include <algorithm>
#include <array>

#include "sql/executor/execution.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

void fire_event(const TriggerQueue::Event& queued, SessionState& session, Execution* caller,
                const TransitionRows& transition = {}) {
  const auto row = [](const std::string& bytes) {
    return bytes.empty() ? Value::null() : Value::of_bytes(bytes);
  };
  std::optional<OwnerScope> as_owner;
  if (queued.owner != nullptr) as_owner.emplace(session, caller, *queued.owner, OwnerScope::Confined::yes);
  Arena arena;
  queued.source->fire(*queued.bound, queued.event, std::array{row(queued.new_row), row(queued.old_row)},
                      session, caller, arena, transition);
}

}  // namespace

bool TriggerQueue::is_first_firing(ObjectId trigger, TriggerEvent event) {
  if (std::ranges::count(statement_.fired, std::pair(trigger, event)) > 0) return false;
  statement_.fired.emplace_back(trigger, event);
  return true;
}

void TriggerQueue::add(Event event, const Execution& execution) {
  confine(event, execution.session().rights.role_for_after_trigger(event.bound->function, execution));
  statement_.events.push_back(std::move(event));
}

void TriggerQueue::confine(Event& event, std::string_view owner) {
  if (event.owner == nullptr && !owner.empty()) event.owner = &*owners_.emplace(owner).first;
}

void TriggerQueue::fire_statement(Execution& execution) {
  auto [events, fired, transitions] = std::exchange(statement_, {});
  std::vector<Event*> immediate;
  for (Event& event : events) {
    if (is_deferred(event)) {
      confine(event, execution.session().rights.confined_owner());
      deferred_.push_back({std::move(event), execution.plan().shared_from_this(), &execution.session()});
    } else {
      immediate.push_back(&event);
    }
  }
  // TQ1. An upsert ends its UPDATE before its INSERT.
  const auto stage_of = [](const Event& event) {
    return event.bound->trigger.is_for_rows() ? 0 : event.event == TriggerEvent::update ? 1 : 2;
  };
  for (const int stage : {0, 1, 2}) {
    for (const Event* event : immediate) {
      if (stage_of(*event) == stage)
        fire_event(*event, execution.session(), &execution,
                   transitions[{event->source->table().id, event->event}]);
    }
  }
}

// A trigger may queue further ones, or fire them with a SET CONSTRAINTS of its own.
void TriggerQueue::fire_deferred(bool all) {
  for (size_t place = 0; place < deferred_.size(); ++place) {
    check_for_interrupts();
    if (deferred_[place].has_fired || (!all && is_deferred(deferred_[place].event))) continue;
    const Deferred due = deferred_[place];
    fired_.push_back(place);
    deferred_[place].has_fired = true;
    fire_event(due.event, *due.session, nullptr);
  }
}

bool TriggerQueue::is_deferred(const Event& event) const {
  const Trigger& trigger = event.bound->trigger;
  return trigger.is_deferrable && modes_.defers(trigger.id, trigger.is_initially_deferred);
}

bool TriggerQueue::involves(const Table& table) const {
  return std::ranges::any_of(deferred_, [&](const Deferred& each) {
    return !each.has_fired && each.event.source->table().lock_tree() == table.lock_tree();
  });
}

void TriggerQueue::roll_back_to(const Mark& mark) {
  for (; fired_.size() > mark.fired; fired_.pop_back()) deferred_[fired_.back()].has_fired = false;  // TQ2.
  deferred_.resize(mark.deferred);
  statement_ = {};
  if (mark.deferred > 0) return;
  deferred_.shrink_to_fit();
  fired_.shrink_to_fit();
}

}  // namespace spillway::sql
