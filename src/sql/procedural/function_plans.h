// The parsed bodies and the plans of functions, which all sessions share. Any thread may use them.
//   FP1. A FunctionPlans is for one version of the schema and one search path, and so are all its plans.
//   FP2. Plans are only added to it, so a reader needs no lock and no count of references.
//   FP3. Those for a schema that only one session has never enter the FunctionCache.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <tuple>
#include <vector>

#include "sql/executor/function_runner.h"
#include "sql/procedural/fragment_plan.h"

namespace spillway::sql::procedural {

struct ParsedFunction {
  // The function belongs to the session's schema, or else outlives this.
  ParsedFunction(const StoredFunction& its_function, const Table* table, const SessionState& session,
                 std::optional<DeclaredType> element = {});

  Plan blank;  // It keeps the schema, and stands for the running statement while an expression is evaluated.
  const std::unique_ptr<const StoredFunction> instance;  // Null unless it is polymorphic.
  const StoredFunction& function;
  const Program program;
  const std::string signature;  // For the context of an error.
};

class FunctionPlans {
 public:
  FunctionPlans(std::shared_ptr<const ParsedFunction> parsed, const SessionState& session);

  const std::shared_ptr<const ParsedFunction>& parsed() const { return parsed_; }
  bool is_current(const SessionState& session) const {
    return version_ == session.catalog.version() && search_path_ == session.search_path();
  }

  // The newest, from which the alternatives are reached. Null if there is none.
  const FragmentPlan* plans_of(FragmentId fragment) const {
    return newest_[static_cast<size_t>(fragment)].load(std::memory_order_acquire);
  }
  // It leaves the plan with the caller if the fragment has many already.
  void try_add(FragmentId fragment, std::unique_ptr<FragmentPlan>& plan);
  bool has_keys_on_entry() const { return has_keys_on_entry_.load(std::memory_order_relaxed); }
  // False if it has left some out, since they need one of the variables that are `unknown`.
  bool add_keys_on_entry(KeyBatch& keys, std::span<const Value> variables,
                         std::span<const VariableId> unknown = {}) const;

  using Statements = absl::InlinedVector<const FragmentPlan*, 8>;
  // Those of the fragments that are likely to run, and whose keys become known within `known_from`.
  Statements expected_statements(FragmentRange fragments, FragmentRange known_from) const;
  bool has_keys_of_rounds(const Loop& loop) const;  // Any that are known when a round begins.
  static void add_keys_of(const Statements& statements, KeyBatch& keys, std::span<const Value> variables);

 private:
  friend class FunctionCache;

  const std::shared_ptr<const ParsedFunction> parsed_;
  const SchemaVersion version_;
  const SearchPath search_path_;
  std::vector<std::atomic<const FragmentPlan*>> newest_;
  std::atomic<bool> has_keys_on_entry_ = false;
  std::mutex mutex_;
  std::vector<std::unique_ptr<FragmentPlan>> owned_;
};

// Like the PlanCache, it is for the newest schema that it has seen, and starts afresh when it is full.
class FunctionCache {
 public:
  // A function, and what else its plans depend on, or zero: the table of its trigger, the trigger itself if
  // that has transition tables, or the type of anyelement.
  using Key = std::pair<ObjectId, ObjectId>;
  static Key key_of(const Invocation& invocation);

  std::shared_ptr<FunctionPlans> find(Key key, const SearchPath& path) const;
  void add(Key key, std::shared_ptr<FunctionPlans> plans);

 private:
  using Entries = std::map<std::pair<Key, SearchPath>, std::shared_ptr<FunctionPlans>>;

  mutable std::mutex mutex_;
  SchemaVersion version_{};
  Entries entries_;
  size_t fragments_ = 0;
};

}  // namespace spillway::sql::procedural
