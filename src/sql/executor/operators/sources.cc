#include "sql/executor/operators/sources.h"

#include <algorithm>

#include "sql/catalog/renamed_labels.h"
#include "sql/executor/explanation.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/session_state.h"
#include "sql/executor/tuple_store.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

class ValuesRows final : public Rows {
 public:
  ValuesRows(const Values& values, Execution& execution) : values_(values), evaluation_(execution) {}

  void start() override { position_ = 0; }

  bool next() override {
    if (position_ == values_.rows.size()) return false;
    check_for_interrupts();
    evaluation_.reset();
    evaluation_.assign(values_.rows[position_++]);
    return true;
  }

 private:
  const Values& values_;
  Evaluation evaluation_;
  size_t position_ = 0;
};

class FunctionRows final : public Rows {
 public:
  FunctionRows(const FunctionScan& scan, Execution& execution)
      : scan_(scan), frame_(execution.frame()), evaluate_(execution), calls_(scan.outputs.size()) {}

  void start() override {
    evaluate_.reset();
    for (size_t i = 0; i < calls_.size(); ++i) {
      auto& [arguments, has_ended, previous, stored] = calls_[i];
      if (const Expression& call = *scan_.outputs[i].set.call; call.kind == ExpressionKind::external) {
        stored = std::make_unique<StoredSet>(Execution::of(evaluate_.context()));
        static_cast<const StoredCall*>(call.external)->expand(call, evaluate_.context(), stored->values);
        continue;
      }
      arguments.clear();
      for (const Expression* argument : scan_.outputs[i].set.call->arguments)
        arguments.push_back(evaluate_(*argument));
      has_ended = std::ranges::any_of(arguments, &Value::is_null);
    }
    position_ = 0;
  }

  bool next() override {
    check_for_interrupts();
    results_.reset();
    bool has_row = false;
    for (size_t i = 0; i < calls_.size(); ++i) {
      const auto& [set, slot] = scan_.outputs[i];
      auto& [arguments, has_ended, previous, stored] = calls_[i];
      std::optional<Value> value;
      if (stored) {
        if (!stored->reader.is_at_end()) value = stored->read(set.call->type, results_);
      } else if (!has_ended) {
        value = set.successor != nullptr && position_ > 0
                    ? set.successor(arguments, previous, evaluate_.context().time->zone, results_)
                    : set.generator(*set.call, arguments, position_, results_);
      }
      previous = value.value_or(Value::null());
      frame_[slot] = value.value_or(Value::null());
      has_ended = !value;
      has_row |= !has_ended;
    }
    ++position_;
    if (scan_.ordinality) frame_[*scan_.ordinality] = Value::of_integer(static_cast<int64_t>(position_));
    return has_row;
  }

 private:
  // A user's function runs to its end before its first value is read.
  struct StoredSet {
    explicit StoredSet(Execution& execution) : catalog(execution.session().catalog), values(execution, 1) {}

    // The function may have renamed a label after it returned it.
    Value read(Type type, Arena& arena) {
      Value value;
      reader.read(&value);
      if (catalog.schema() == schema_at_call) return value;
      return with_renamed_labels(type, value, *catalog.schema(), arena).value_or(value);
    }

    const CatalogView& catalog;
    const std::shared_ptr<const Schema> schema_at_call = catalog.schema();
    TupleStore values;
    TupleStore::Reader reader{values};
  };

  struct RunningCall {
    std::vector<Value> arguments;
    bool has_ended = false;
    Value previous;  // A successor's values have no bytes.
    std::unique_ptr<StoredSet> stored;
  };

  const FunctionScan& scan_;
  Value* frame_;
  Evaluation evaluate_;
  Arena results_;
  std::vector<RunningCall> calls_;
  uint64_t position_ = 0;
};

class SystemRows final : public Rows {
 public:
  SystemRows(const SystemScan& scan, Execution& execution) : scan_(scan), execution_(execution) {}

  void start() override { reader_.reset(); }

  bool next() override {
    if (!reader_) reader_.emplace(contents());
    if (reader_->is_at_end()) return false;
    reader_->read(execution_.frame() + scan_.first);
    return true;
  }

 private:
  const TupleStore& contents() {
    const SystemRelation& relation = scan_.relation;
    rows_ = execution_.cache().object_of<TupleStore>(&relation, [&] {
      auto rows = std::make_shared<TupleStore>(execution_, relation.columns.size());
      relation.fill(execution_, *rows);
      return rows;
    });
    return *rows_;
  }

  const SystemScan& scan_;
  Execution& execution_;
  std::shared_ptr<TupleStore> rows_;
  std::optional<TupleStore::Reader> reader_;
};

}  // namespace

std::unique_ptr<Rows> Values::make_rows(Execution& execution) const {
  return std::make_unique<ValuesRows>(*this, execution);
}

OperatorPointer one_empty_row() {
  auto values = std::make_unique<Values>();
  values->rows.resize(1);
  return values;
}

void Values::explain(Explanation& explanation) const {
  explanation.step(rows.size() == 1 ? "Result" : "Values Scan");
}

std::unique_ptr<Rows> FunctionScan::make_rows(Execution& execution) const {
  return std::make_unique<FunctionRows>(*this, execution);
}

void FunctionScan::explain(Explanation& explanation) const {
  explanation.step(fmt::format("Function Scan on {}", outputs.front().set.call->name));
}

std::unique_ptr<Rows> SystemScan::make_rows(Execution& execution) const {
  return std::make_unique<SystemRows>(*this, execution);
}

void SystemScan::explain(Explanation& explanation) const {
  explanation.step(fmt::format("Seq Scan on {}", relation.name));
}

}  // namespace spillway::sql
