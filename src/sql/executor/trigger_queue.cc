#include "sql/executor/trigger_queue.h"

#include <algorithm>
#include <array>

#include "sql/executor/execution.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

// A deferred one has no caller.
void fire_event(const TriggerQueue::Event& queued, SessionState& session, Execution* caller,
                const TransitionRows& transition = {}) {
  const auto row = [](const std::string& bytes) {
    return bytes.empty() ? Value::null() : Value::of_bytes(bytes);
  };
  std::optional<OwnerScope> as_owner;
  if (queued.owner != nullptr) as_owner.emplace(session, caller, *queued.owner, OwnerScope::Confined::yes);
  Arena arena;
  const std::array rows{row(queued.new_row), row(queued.old_row)};
  if (caller == nullptr)
    return queued.source->fire_deferred(*queued.bound, queued.event, rows, session, arena);
  queued.source->fire(*queued.bound, queued.event, rows, session, caller, arena, transition);
}

}  // namespace

void TriggerQueue::Event::pack(Encoder& out) const {
  out.put(packed_pointer(source))
      .put(packed_pointer(bound))
      .put(event)
      .put_sized(new_row)
      .put_sized(old_row)
      .put(packed_pointer(owner))
      .put(change);
}

TriggerQueue::Event TriggerQueue::Event::unpack(Decoder& in) {
  return {unpack_pointer<TableTriggers>(in),
          unpack_pointer<BoundTrigger>(in),
          in.get<TriggerEvent>(),
          std::string(in.get_sized()),
          std::string(in.get_sized()),
          unpack_pointer<std::string>(in),
          in.get<size_t>()};
}

size_t TriggerQueue::open_change(ObjectId table, TriggerEvent event) {
  const auto latest = statement_.latest_changes.find({table, event});
  if (latest != statement_.latest_changes.end() && !statement_.changes[latest->second]->is_closed)
    return latest->second;
  statement_.changes.push_back(std::make_unique<Change>());
  return statement_.latest_changes[{table, event}] = statement_.changes.size() - 1;
}

void TriggerQueue::complete(Event& event, const Execution& execution) {
  event.change = open_change(event.source->table().id, event.event);
  confine(event, execution.session().rights.role_for_after_trigger(event.bound->function, execution));
}

void TriggerQueue::add(Event event) {
  statement_.changes[event.change]->last_event = queued();
  statement_.events.push_back(std::move(event), place_);
}

void TriggerQueue::add_for_row(Event event, const Execution& execution) {
  complete(event, execution);
  add(std::move(event));
}

bool TriggerQueue::begin_writes(const Event& event, const Execution& execution) {
  Change& change = *statement_.changes[open_change(event.source->table().id, event.event)];
  const auto [entry, is_first] =
      change.for_statement.try_emplace(event.bound->trigger.id, ForStatement{event});
  if (event.bound->trigger.is_before()) return is_first;
  if (is_first) complete(entry->second.event, execution);
  if (std::ranges::count(statement_.due_after_writes, &entry->second) == 0)
    statement_.due_after_writes.push_back(&entry->second);
  return is_first;
}

// An upsert ends its UPDATE before its INSERT.
void TriggerQueue::add_for_statement() {
  for (const bool is_update : {true, false}) {
    for (ForStatement* due : statement_.due_after_writes) {
      if ((due->event.event == TriggerEvent::update) != is_update) continue;
      due->place = queued();
      add(due->event);
    }
  }
  statement_.due_after_writes.clear();
}

void TriggerQueue::confine(Event& event, std::string_view owner) {
  if (event.owner == nullptr && !owner.empty()) event.owner = &*owners_.emplace(owner).first;
}

// They come before any that the statements of an immediate trigger defer.
void TriggerQueue::set_deferred_aside(size_t count, const Execution& execution) {
  session_ = &execution.session();
  for (size_t place = statement_.is_deferred.size(); place < count; ++place) {
    check_for_interrupts();
    statement_.is_deferred.push_back(is_deferred(statement_.events.at(place)));
    if (!statement_.is_deferred.back()) continue;
    session_->rights.authority_to("defer a trigger");  // It would fire outside the scope.
    Event event = statement_.events.take(place);
    confine(event, session_->rights.confined_owner());
    deferred_.add(std::move(event), execution.plan().shared_from_this(), place_);
  }
}

void TriggerQueue::fire_next(Execution& execution) {
  check_for_interrupts();
  const size_t place = statement_.next++;
  if (place == statement_.is_deferred.size()) set_deferred_aside(queued(), execution);
  if (statement_.is_deferred[place]) return;
  const Event event = statement_.events.take(place);
  const Trigger& trigger = event.bound->trigger;
  Change& change = *statement_.changes[event.change];
  if (!trigger.is_for_rows() && change.for_statement.at(trigger.id).place != place) return;  // TQ3.
  change.is_closed |= !trigger.old_table.empty() || !trigger.new_table.empty();
  fire_event(event, *session_, &execution, change.rows);
  CHECK(statement_.next == place + 1);  // The trigger's own statements have had another queue.
  if (change.is_closed && change.last_event == place) change.rows = {};
}

// A trigger may queue further ones, or fire them with a SET CONSTRAINTS of its own.
void TriggerQueue::fire_deferred(size_t index, bool commits) {
  if (!commits && is_deferred(deferred_.at(index))) return;
  // A STABLE function reads any table through the view that it is called with.
  if (session_->block.has_additions()) session_->block.additions(*session_).settle_all();
  deferred_.run(index, [&](const Event& event) { fire_event(event, *session_, nullptr); });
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
