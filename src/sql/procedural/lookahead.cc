#include "sql/procedural/lookahead.h"

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/key_batch.h"

namespace spillway::sql::procedural {

void Lookahead::fetch_on_entry(const FunctionPlans& plans, std::span<const Value> variables) {
  KeyBatch keys(transaction_);
  plans.add_keys_on_entry(keys, variables);
  keys.fetch();
}

void Lookahead::before_statement(const FragmentPlan& planned, std::span<const Value> parameters,
                                 const FunctionPlans* plans, std::span<const Value> variables) {
  const Plan& plan = *planned.plan;
  if (plan.hints.empty()) return;
  const bool was_expected = planned.note_run();
  if (was_expected && planned.keys_known_from && *planned.keys_known_from <= fetched_until_) return;

  FunctionPlans::Statements later;
  if (plans != nullptr && planned.position > fetched_until_) {
    later = plans->expected_statements({planned.position + 1, INT32_MAX},
                                       {fetched_until_ + 1, planned.position + 1});
    fetched_until_ = planned.position;
  }
  if (later.empty() && plan.hints.size() == 1) return;  // One alone has nothing to overlap with.
  KeyBatch keys(transaction_);
  plan.add_hints_to(keys, parameters);
  FunctionPlans::add_keys_of(later, keys, variables);
  keys.fetch();
}

bool Lookahead::fetch_for_rounds(const Loop& loop, size_t rounds, const FunctionPlans& plans,
                                 std::span<const Value> variables, SetVariables set_variables) {
  const FunctionPlans::Statements statements =
      plans.expected_statements(loop.body, {loop.body.first, loop.body.first + 1});
  if (statements.empty()) return false;
  KeyBatch keys(transaction_, 4 * lookahead);
  std::vector<Value> future(variables.begin(), variables.end());
  Arena arena;
  for (size_t round = 0; round < rounds; ++round, arena.reset()) {
    try {
      set_variables(round, future, arena);
    } catch (const SqlError& error) {
      if (is_fault(error)) throw;
      break;
    }
    FunctionPlans::add_keys_of(statements, keys, future);
  }
  const auto writes = [](const FragmentPlan* planned) { return !planned->plan->written_tables.empty(); };
  std::ranges::any_of(statements, writes) ? keys.fetch_to_change() : keys.fetch();
  return true;
}

size_t RoundWindow::rounds_to_fetch() {
  if (rounds_left_ > 0) {
    --rounds_left_;
    return 0;
  }
  size_ = size_ == 0 ? first_rounds : lookahead;
  rounds_left_ = size_ - 1;
  return size_;
}

}  // namespace spillway::sql::procedural
