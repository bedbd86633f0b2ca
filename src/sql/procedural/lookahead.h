// Lookahead fetches the keys of a call's statements together, as soon as its variables tell them: on entry,
// after a statement that has set one, and for many rounds of a loop at a time. Their misses then overlap, and
// fewer happen while rows are locked. It is only a hint, so it changes nothing and ignores errors.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "sql/procedural/function_plans.h"

namespace spillway::sql::procedural {

class Lookahead {
 public:
  explicit Lookahead(Transaction& transaction) : transaction_(transaction) {}

  void fetch_on_entry(const FunctionPlans& plans, std::span<const Value> variables);
  // `plans` is null if they are outdated.
  void before_statement(const FragmentPlan& planned, std::span<const Value> parameters,
                        const FunctionPlans* plans, std::span<const Value> variables);

  // It gives a copy of the variables the values that they will have in that round, and may fail.
  using SetVariables = absl::FunctionRef<void(size_t round, std::span<Value> variables, Arena& arena)>;
  // False if the loop's variables tell no key.
  bool fetch_for_rounds(const Loop& loop, size_t rounds, const FunctionPlans& plans,
                        std::span<const Value> variables, SetVariables set_variables);
  void begin_round(const Loop& loop, bool is_fetched) {
    fetched_until_ = loop.body.first - (is_fetched ? 0 : 1);
  }

 private:
  Transaction& transaction_;
  int32_t fetched_until_ = 0;  // The keys that were known when this fragment began have been fetched.
};

// Tells a loop when to fetch, and for how many rounds. They begin as few, since it may be left early.
class RoundWindow {
 public:
  static constexpr size_t first_rounds = 16;

  // Before each round. Zero unless it is time.
  size_t rounds_to_fetch();
  void note_fetch(bool had_keys) { had_keys_ = had_keys; }
  bool is_fetched() const { return had_keys_; }

 private:
  size_t size_ = 0;
  size_t rounds_left_ = 0;
  bool had_keys_ = false;
};

}  // namespace spillway::sql::procedural
