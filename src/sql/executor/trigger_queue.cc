#include "sql/executor/trigger_queue.h"

#include <algorithm>
#include <array>

#include "sql/executor/execution.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

// PostgreSQL checks a foreign key by a trigger whose name begins so.
constexpr std::string_view name_of_checks = "RI_ConstraintTrigger";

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

void TriggerQueue::Event::pack(Encoder& out) const {
  out.put(packed_pointer(source))
      .put(packed_pointer(bound))
      .put(event)
      .put_sized(new_row)
      .put_sized(old_row)
      .put(packed_pointer(owner));
}

TriggerQueue::Event TriggerQueue::Event::unpack(Decoder& in) {
  return {
      unpack_pointer<TableTriggers>(in), unpack_pointer<BoundTrigger>(in), in.get<TriggerEvent>(),
      std::string(in.get_sized()),       std::string(in.get_sized()),      unpack_pointer<std::string>(in)};
}

bool TriggerQueue::is_first_firing(ObjectId trigger, TriggerEvent event) {
  if (std::ranges::count(statement_.fired, std::pair(trigger, event)) > 0) return false;
  statement_.fired.emplace_back(trigger, event);
  return true;
}

void TriggerQueue::add(Event event, const Execution& execution) {
  confine(event, execution.session().rights.role_for_after_trigger(event.bound->function, execution));
  statement_.events.push_back(std::move(event), place_);
}

void TriggerQueue::confine(Event& event, std::string_view owner) {
  if (event.owner == nullptr && !owner.empty()) event.owner = &*owners_.emplace(owner).first;
}

void TriggerQueue::fire_before_check(Execution& execution, size_t count) {
  const Trigger* previous = nullptr;  // Of the check's own row.
  for (size_t index = std::min(count, statement_.has_fired_early.size()); index < queued(); ++index) {
    check_for_interrupts();
    const Event event = statement_.events.at(index);
    const Trigger& trigger = event.bound->trigger;
    if (index >= count) {
      if (trigger.name >= name_of_checks || (previous != nullptr && trigger.name <= previous->name)) return;
      previous = &trigger;
    }
    if (index < statement_.has_fired_early.size()) continue;
    const bool fires = trigger.is_for_rows() && !is_deferred(event);
    statement_.has_fired_early.push_back(fires);
    if (fires) {
      fire_event(event, execution.session(), &execution,
                 statement_.transitions[{event.source->table().id, event.event}]);
    }
  }
}

void TriggerQueue::fire_statement(Execution& execution) {
  auto [events, fired, transitions, has_fired_early] = std::exchange(statement_, {});
  session_ = &execution.session();
  std::vector<bool> fires_for_row(events.size());
  std::vector<Event> for_statement;
  for (size_t index = 0; index < events.size(); ++index) {
    check_for_interrupts();
    if (index < has_fired_early.size() && has_fired_early[index]) continue;
    if (is_deferred(events.at(index))) {
      session_->rights.authority_to("defer a trigger");  // It would fire outside the scope.
      Event event = events.take(index);
      confine(event, session_->rights.confined_owner());
      deferred_.add(std::move(event), execution.plan().shared_from_this(), place_);
    } else if (events.at(index).bound->trigger.is_for_rows()) {
      fires_for_row[index] = true;
    } else {
      for_statement.push_back(events.take(index));
    }
  }
  const auto fire = [&](const Event& event) {
    fire_event(event, *session_, &execution, transitions[{event.source->table().id, event.event}]);
  };
  for (size_t index = 0; index < events.size(); ++index) {
    if (fires_for_row[index]) fire(events.take(index));
  }
  // TQ1. An upsert ends its UPDATE before its INSERT.
  for (const bool is_update : {true, false}) {
    for (const Event& event : for_statement) {
      if ((event.event == TriggerEvent::update) == is_update) fire(event);
    }
  }
}

// A trigger may queue further ones, or fire them with a SET CONSTRAINTS of its own.
void TriggerQueue::fire_deferred(bool all) {
  deferred_.run_due([&](const Event& event) { return all || !is_deferred(event); },
                    [&](const Event& event) { fire_event(event, *session_, nullptr); });
}

bool TriggerQueue::is_deferred(const Event& event) const {
  const Trigger& trigger = event.bound->trigger;
  return trigger.is_deferrable && modes_.defers(trigger.id, trigger.is_initially_deferred);
}

bool TriggerQueue::involves(const Table& table) const {
  return deferred_.any_pending(
      [&](const Event& event) { return event.source->table().lock_tree() == table.lock_tree(); });
}

void TriggerQueue::roll_back_to(const Mark& mark) {
  deferred_.roll_back_to(mark);
  statement_ = {};
}

}  // namespace spillway::sql
