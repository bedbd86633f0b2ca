// How a statement calls a stored function. The body's own statements need the planner, so the runner that
// each session has lies above this layer, in sql/procedural.
#pragma once

#include <optional>
#include <span>

#include "sql/catalog/schema.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/table.h"
#include "sql/executor/spilling_list.h"
#include "sql/expression/context.h"
#include "sql/state/client.h"

namespace spillway::sql {

class Execution;
class KeyBatch;

// All that one statement has changed in a table by one kind of event, as the bytes of records.
struct TransitionRows {
  struct Row {
    size_t heap_bytes() const { return bytes.size(); }
    void pack(Encoder& out) const { out.put_raw(bytes); }
    static Row unpack(Decoder& in) { return {std::string(in.rest())}; }

    std::string bytes;
  };

  SpillingList<Row> old_rows;
  SpillingList<Row> new_rows;
};

// What a trigger's function is told. Its two arguments are NEW and OLD.
struct TriggerFiring {
  const Trigger& trigger;
  const Table& table;
  TriggerEvent event;
  const TransitionRows& transition;  // Empty unless a trigger asks for them.
};

struct Invocation {
  const StoredFunction& function;    // That of DO has no id.
  std::span<const Value> arguments;  // One for each input.
  Execution* caller = nullptr;       // Null for a deferred trigger.
  RowSink* set = nullptr;            // Takes each value of a set, as a row of one column.
  const TriggerFiring* firing = nullptr;
  // Unless it is zero, all calls with this number have the same result.
  uint64_t constant_call = 0;
  bool is_qualified = false;  // The statement itself names the function with its schema.
};

class FunctionRunner {
 public:
  virtual ~FunctionRunner() = default;

  // The result lies in the arena.
  virtual Value call(const Invocation& invocation, Arena& arena) = 0;
  // Only a hint, ahead of a call that was planned for that version of the schema. True if those are all the keys
  // that the call would fetch on entry. It knows them only once the session has made such a call.
  virtual bool add_keys_on_entry(const StoredFunction& function, SchemaVersion version,
                                 std::span<const std::optional<Value>> arguments, KeyBatch& keys) const = 0;
  // How many triggers are running, one inside the other.
  virtual int trigger_depth() const = 0;
  // That of the innermost running function. Null if that is no trigger's.
  virtual const TriggerFiring* firing() const = 0;
  // The innermost running function that is stored, as a DO block is not. Null if there is none.
  virtual const StoredFunction* running() const = 0;
  // For CREATE FUNCTION: it fails on the mistakes that PostgreSQL finds without running the body.
  virtual void validate(const StoredFunction& function) = 0;
};

// A call in an expression, whose arguments are the function's inputs.
class StoredCall final : public External {
 public:
  StoredCall(const StoredFunction& function, int position, bool is_constant, bool is_qualified);

  // Null if the node is no such call.
  static const StoredCall* of(const Expression& node);

  const StoredFunction& function() const { return function_; }
  int position() const { return position_; }  // Of the function's name, or zero if that is an id already.

  Value evaluate(const Expression& call, EvaluationContext& context) const override {
    return run(call, context, nullptr);
  }
  // For a function that returns a set.
  void expand(const Expression& call, EvaluationContext& context, RowSink& set) const {
    run(call, context, &set);
  }

 private:
  Value run(const Expression& call, EvaluationContext& context, RowSink* set) const;

  const StoredFunction& function_;
  const int position_;
  const uint64_t constant_call_;
  const bool is_qualified_;
};

}  // namespace spillway::sql
