#include "sql/executor/additions.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "sql/executor/execution.h"
#include "sql/executor/keyed_change.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "txn/api/held_rows.h"

namespace spillway::sql {
namespace {

// A STABLE function reads any table through its caller's view, and DDL locks its tables only as it runs.
bool may_see_any_table(const Plan& plan) {
  const bool only_locks_rows = plan.writes_as == "SELECT FOR UPDATE";
  return plan.calls_functions || (!plan.writes_as.empty() && !plan.changes_rows && !only_locks_rows);
}

// A write without a view uses its other tables only for the keys of parents.
bool may_see_rows_of(TreeId table, const Plan& plan) {
  const bool reads_others = !plan.changes_rows || plan.needs_view || !plan.referential_actions.empty();
  return std::ranges::count(reads_others ? plan.tables : plan.written_tables, table) > 0;
}

// AD2. Such a query goes on without being planned again, and may lock the row.
bool has_open_query_on(const Table& table, SessionState& session) {
  return session.cursors.any_reads(table.lock_tree()) || session.block.portals().any_reads(table.lock_tree());
}

}  // namespace

const Table& Additions::table_of(const Entry& entry) { return entry.plan->keyed_change->table(); }

bool Additions::has_any_to(TreeId tree) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return table_of(entry).tree == tree; });
}

void Additions::settle_before(const Plan& plan) {
  if (settled_.size() == entries_.size()) return;
  if (plan.keyed_change && !plan.variants && !session_.block.is_in_function()) return;
  if (may_see_any_table(plan)) return settle_all();
  settle_if([&](const Entry& entry) { return may_see_rows_of(table_of(entry).lock_tree(), plan); });
}

std::optional<Completion> Additions::try_to_take(Execution& execution) {
  const KeyedChange& change = *execution.plan().keyed_change;
  std::string key;
  if (!change.make_key(execution, key)) return std::nullopt;
  if (const std::optional<Completion> added = try_to_add(execution, key)) return added;
  settle_row(change.table(), key);
  return std::nullopt;
}

std::optional<Completion> Additions::try_to_add(Execution& execution, const std::string& key) {
  const KeyedChange& change = *execution.plan().keyed_change;
  const Table& table = change.table();
  const auto has_given_way = [&](const Entry& entry) {
    return entry.has_given_way && table_of(entry).id == table.id && entry.key == key;
  };
  if (!change.only_adds() || !session_.settings.shares_additions() ||
      session_.block.options().isolation != Isolation::read_committed || entries_.size() == most_additions ||
      session_.block.row_shares().mark() >= RowShares::max_single_holds ||
      std::ranges::any_of(entries_, has_given_way) || has_open_query_on(table, session_) ||
      txn::may_have_locked(session_.transaction, table.tree, key))
    return std::nullopt;

  // The room is reserved before the row is read. So the row's value has every addition that is not counted.
  const std::optional<double> share = change.share_of_room(execution);
  RowShareTable::Room room =
      share ? session_.workspace.row_shares().try_reserve(table, key, *share) : nullptr;
  if (room == nullptr) return std::nullopt;
  if (!change.lock_to_add(execution, key)) return Completion{"UPDATE", 0};
  const bool cannot_fail = change.passes_trial(execution);

  const std::span<Value> parameters = parameters_.copy(execution.parameters());
  for (Value& parameter : parameters) parameter = parameter.copy_to(parameters_);
  entries_.push_back({execution.plan().shared_from_this(), parameters, key, std::move(room)});
  if (!cannot_fail) settle_row(table, key);
  return Completion{"UPDATE", 1};
}

void Additions::settle_row(const Table& table, Bytes key) {
  settle_if([&](const Entry& entry) { return table_of(entry).id == table.id && entry.key == key; });
}

void Additions::settle_all() {
  settle_if([](const Entry&) { return true; });
}

void Additions::settle_if(absl::FunctionRef<bool(const Entry&)> is_due) {
  for (Entry& entry : entries_) {
    if (entry.has_given_way || !is_due(entry)) continue;
    session_.block.row_shares().give_way(table_of(entry), entry.key);  // AD3.
    entry.has_given_way = true;
  }
  apply_if(is_due);
}

// Those that must wait for other adders go first, while the commit has locked no row that those may want.
void Additions::apply_for_commit() {
  apply_if([](const Entry& entry) { return entry.has_given_way; });
  apply_if([](const Entry&) { return true; });
}

void Additions::apply_if(absl::FunctionRef<bool(const Entry&)> is_due) {
  absl::InlinedVector<size_t, 4> places;
  for (size_t place = 0; place < entries_.size(); ++place) {
    if (!entries_[place].is_applied && is_due(entries_[place])) places.push_back(place);
  }
  std::ranges::sort(places, {}, [this](size_t place) {  // AD4.
    return std::tuple(table_of(entries_[place]).id, Bytes(entries_[place].key), place);
  });
  for (const size_t place : places) {
    Entry& entry = entries_[place];
    Execution execution(session_);
    const absl::Cleanup finish = [&] { execution.finish(); };
    execution.borrow_scratch(*entry.plan);
    execution.resume(*entry.plan, entry.parameters);
    using enum KeyedChange::Lock;
    entry.plan->keyed_change->apply(execution, entry.key, entry.has_given_way ? after_adders : beside_adders);
    settled_.push_back(place);
    entry.is_applied = true;
  }
}

void Additions::roll_back_to(const Mark& mark) {
  for (; settled_.size() > mark.settled; settled_.pop_back()) entries_[settled_.back()].is_applied = false;
  while (entries_.size() > mark.entries) entries_.pop_back();
  if (entries_.empty()) parameters_.reset();
}

void Additions::end(TransactionEnd /*how*/) { roll_back_to({}); }

}  // namespace spillway::sql
