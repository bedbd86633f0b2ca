#include "sql/procedural/function_plans.h"

#include "sql/procedural/parser.h"

namespace spillway::sql::procedural {

ParsedFunction::ParsedFunction(const StoredFunction& its_function, const Table* table,
                               const SessionState& session, std::optional<DeclaredType> element)
    : instance(element ? std::make_unique<StoredFunction>(its_function.instance_for(*element)) : nullptr),
      function(instance ? *instance : its_function),
      program(Parser::parse(function, table, session)),
      signature(function.id == ObjectId{}
                    ? function.name
                    : signature_of(*session.catalog.schema(), session.search_path(), function)) {
  session.set_context_of(blank);
}

FunctionPlans::FunctionPlans(std::shared_ptr<const ParsedFunction> parsed, const SessionState& session)
    : parsed_(std::move(parsed)),
      version_(session.catalog.version()),
      search_path_(session.search_path()),
      newest_(parsed_->program.fragments.size()) {}

void FunctionPlans::try_add(FragmentId fragment, std::unique_ptr<FragmentPlan>& plan) {
  constexpr size_t most_alternatives = 8;
  constexpr size_t longest_dynamic_bytes = 2 * KiB;
  CHECK(plan->plan->schema->version() == version_);  // FP1.
  if (!plan->plan->is_reusable || plan->dynamic.text.size() > longest_dynamic_bytes) return;
  const std::lock_guard held(mutex_);
  size_t alternatives = 0;
  for (const FragmentPlan* other = plans_of(fragment); other != nullptr; other = other->alternative) {
    // Many sessions may plan it at once.
    if (++alternatives == most_alternatives ||
        (other->dynamic == plan->dynamic && other->assumptions == plan->assumptions))
      return;
  }
  plan->alternative = plans_of(fragment);
  if (plan->keys_known_from == 0) has_keys_on_entry_ = true;
  newest_[static_cast<size_t>(fragment)].store(owned_.emplace_back(std::move(plan)).get(),
                                               std::memory_order_release);
}

bool FunctionPlans::add_keys_on_entry(KeyBatch& keys, std::span<const Value> variables,
                                      std::span<const VariableId> unknown) const {
  const Statements statements = expected_statements({0, INT32_MAX}, {0, 1});
  add_keys_of(statements, keys, variables);
  return std::ranges::all_of(statements, [&](const FragmentPlan* planned) {
    const std::vector<uint32_t>& needed = planned->plan->hinted_parameters;
    return std::ranges::find_first_of(needed, unknown) == needed.end();
  });
}

FunctionPlans::Statements FunctionPlans::expected_statements(FragmentRange fragments,
                                                             FragmentRange known_from) const {
  Statements statements;
  size_t hints = 0;
  const auto end = std::min(fragments.end, static_cast<int32_t>(newest_.size()));
  for (int32_t id = fragments.first; id < end && hints < lookahead; ++id) {
    const FragmentPlan* planned = plans_of(static_cast<FragmentId>(id));
    if (planned == nullptr || !planned->keys_known_from || *planned->keys_known_from < known_from.first ||
        *planned->keys_known_from >= known_from.end || !planned->expect_run())
      continue;
    statements.push_back(planned);
    hints += planned->plan->hints.size();
  }
  return statements;
}

bool FunctionPlans::has_keys_of_rounds(const Loop& loop) const {
  for (int32_t id = loop.body.first; id < loop.body.end; ++id) {
    const FragmentPlan* planned = plans_of(static_cast<FragmentId>(id));
    if (planned != nullptr && planned->keys_known_from == loop.body.first) return true;
  }
  return false;
}

void FunctionPlans::add_keys_of(const Statements& statements, KeyBatch& keys,
                                std::span<const Value> variables) {
  for (const FragmentPlan* planned : statements) {
    if (planned->assumptions.empty() || planned->fits(variables))
      planned->plan->add_hints_to(keys, variables);
  }
}

FunctionCache::Key FunctionCache::key_of(const Invocation& invocation) {
  const StoredFunction& function = invocation.function;
  const TriggerFiring* const firing = invocation.firing;
  if (function.element) return {function.id, ObjectId{function.element->oid()}};
  if (firing == nullptr) return {function.id, {}};
  return {function.id, firing->trigger.has_transition_tables() ? firing->trigger.id : firing->table.id};
}

std::shared_ptr<FunctionPlans> FunctionCache::find(Key key, const SearchPath& path) const {
  const std::lock_guard held(mutex_);
  const auto found = entries_.find({key, path});
  return found == entries_.end() ? nullptr : found->second;
}

void FunctionCache::add(Key key, std::shared_ptr<FunctionPlans> plans) {
  constexpr size_t most_fragments = 8192;
  Entries dropped;  // Destroyed after the lock has been released.
  const std::lock_guard held(mutex_);
  if (plans->version_ < version_) return;
  if (std::exchange(version_, plans->version_) < plans->version_ || fragments_ > most_fragments) {
    dropped.swap(entries_);
    fragments_ = 0;
  }
  fragments_ += plans->newest_.size() + 1;
  entries_.try_emplace({key, plans->search_path_}, plans);
}

}  // namespace spillway::sql::procedural
