// What an expression may use while it is evaluated.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/types/arena.h"
#include "sql/types/hash_table.h"
#include "sql/types/time_zone.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

struct Expression;
struct EvaluationContext;

// The session, as functions see it.
class FunctionHost {
 public:
  virtual ~FunctionHost() = default;

  virtual int64_t clock_timestamp() = 0;
  virtual uint64_t random_bits() = 0;
  // Fails with 42704 if there is no such setting.
  virtual std::string setting(std::string_view name) = 0;
  virtual bool has_setting(std::string_view /*name*/) { return true; }
  // No value resets it.
  virtual std::string set_setting(std::string_view name, std::optional<std::string_view> value,
                                  bool local) = 0;
  // Has the rest of that statement go by a setting that it has changed.
  virtual void follow_settings(EvaluationContext& /*context*/) {}
  virtual std::string current_user() { return setting("session_authorization"); }
  virtual std::string database_name() = 0;
  virtual std::optional<std::string_view> current_schema() = 0;
  virtual int32_t backend_id() = 0;
  // The IP address and the port, if the session has a client.
  virtual std::optional<std::pair<std::string, uint16_t>> client_address() { return std::nullopt; }
  // For regclass and its kin. Finding fails if the name means nothing, and naming never does.
  virtual uint32_t find_object(TypeId kind, std::string_view name) = 0;
  // For a name in a definition, which needs no USAGE on its schema: the author had that.
  virtual uint32_t find_stored_object(TypeId kind, std::string_view name) { return find_object(kind, name); }
  virtual std::string object_name(TypeId kind, uint32_t oid) = 0;
};

// A subquery, which the planner implements and its plan owns.
class Subquery {
 public:
  virtual ~Subquery() = default;

  // Before each run of a correlated one: the values of the outer query that it refers to.
  virtual void pass(std::span<const Expression* const> /*arguments*/, EvaluationContext& /*context*/) const {}
  // Passes the columns of each row to `consume`, until that returns false. It is called when
  // the result is first needed, and may be called again after StatementCache::clear().
  virtual void run(EvaluationContext& context, absl::FunctionRef<bool(const Value*)> consume) const = 0;
};

// A function that needs the catalog or the transaction, such as nextval. Its plan owns it.
class External {
 public:
  virtual ~External() = default;

  virtual Value evaluate(const Expression& call, EvaluationContext& context) const = 0;
};

// Results that are computed once for a statement, such as those of its subqueries.
class StatementCache {
 public:
  bool is_empty() const { return results_.empty() && objects_.empty(); }
  void clear() {
    if (!objects_.empty()) objects_.clear();
    if (results_.empty()) return;
    results_.clear();
    arena_.reset();
  }

  bool has_result(const void* owner) const { return results_.contains(owner); }
  // The other must outlast all use of them.
  void borrow_results_of(const StatementCache& other) { results_ = other.results_; }

  // Calls `compute` only if there is no result for `owner` yet.
  Value once(const void* owner, absl::FunctionRef<Value()> compute) {
    if (const auto found = results_.find(owner); found != results_.end()) return found->second;
    const Value result = compute().copy_to(arena_);
    results_.emplace(owner, result);
    return result;
  }

  // The same for what is no Value, such as a hash table. An owner always asks for the same type.
  template <typename Object>
  std::shared_ptr<Object> object_of(const void* owner, absl::FunctionRef<std::shared_ptr<Object>()> make) {
    if (const auto found = objects_.find(owner); found != objects_.end())
      return std::static_pointer_cast<Object>(found->second);
    std::shared_ptr<Object> object = make();
    objects_.emplace(owner, object);
    return object;
  }

 private:
  HashMap<const void*, Value> results_;
  HashMap<const void*, std::shared_ptr<void>> objects_;
  Arena arena_;
};

struct EvaluationContext {
  const Value* row = nullptr;
  const Value* parameters = nullptr;
  Arena* arena = nullptr;  // For results; the executor resets it when it has done with them.
  const TimeContext* time = nullptr;
  StatementCache* cache = nullptr;  // The executor clears it before each execution.
  FunctionHost* host = nullptr;
  void* execution = nullptr;  // The executor's own, for its Subquery and External classes.
};

}  // namespace spillway::sql
