#include "sql/executor/operators/streaming.h"

#include "sql/executor/explanation.h"
#include "sql/executor/operation_list.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

struct Filter final : Operator {
  struct Running final : Rows {
    Running(const Filter& plan, Execution& execution)
        : filter(plan), input(plan.input->open(execution)), evaluation(execution) {}

    void start() override { input->start(); }
    bool next() override {
      while (input->next()) {
        evaluation.reset();
        if (evaluation.holds(filter.condition)) return true;
        if (filter.ends_at_failure) break;
      }
      return false;
    }

    void pass_over_erased() override { input->pass_over_erased(); }

    const Filter& filter;
    std::unique_ptr<Rows> input;
    Evaluation evaluation;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override {
    explanation.step("Result");
    explanation.detail(ends_at_failure ? "Run Condition" : "Filter", condition);
    explanation.input(*input);
  }
  size_t depth() const override { return 1 + input->depth(); }
  bool is_parallel_safe(Execution& owner) const override {
    return !ends_at_failure && sql::is_parallel_safe(condition, owner) && input->is_parallel_safe(owner);
  }

  OperatorPointer input;
  const Expression* condition = nullptr;
  bool ends_at_failure = false;
};

struct Projection final : Operator {
  struct Running final : Rows {
    Running(const Projection& plan, Execution& execution)
        : projection(plan), input(plan.input->open(execution)), evaluation(execution) {}

    void start() override { input->start(); }
    bool next() override {
      if (!input->next()) return false;
      evaluation.reset();
      evaluation.assign(projection.assignments);
      return true;
    }

    void pass_over_erased() override { input->pass_over_erased(); }

    const Projection& projection;
    std::unique_ptr<Rows> input;
    Evaluation evaluation;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  bool flatten(OperationList& list) const override {
    if (!input->flatten(list)) return false;
    list.add(operation::Compute{assignments});
    return true;
  }
  size_t depth() const override { return 1 + input->depth(); }
  bool is_parallel_safe(Execution& owner) const override {
    return sql::is_parallel_safe(assignments, owner) && input->is_parallel_safe(owner);
  }

  OperatorPointer input;
  std::vector<Assignment> assignments;
};

struct Lateral final : Operator {
  struct Running final : Rows {
    Running(const Lateral& plan, Execution& running)
        : lateral(plan), execution(running), evaluation(running) {}

    // The input is opened anew, since a hash table in it may have been built for other arguments.
    void start() override {
      input.reset();
      evaluation.reset();
      // Copies, since a Lookahead above the join moves the rows to the left while this one is under way.
      for (const auto& [slot, value] : lateral.arguments) {
        execution.frame()[slot] = evaluation(*value).copy_to(evaluation.arena());
      }
      input = lateral.input->open(execution);
      input->start();
    }
    bool next() override { return input->next(); }

    const Lateral& lateral;
    Execution& execution;
    Evaluation evaluation;
    std::unique_ptr<Rows> input;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<Assignment> arguments;
};

struct Concatenation final : Operator {
  struct Running final : Rows {
    void start() override {
      position = 0;
      if (!inputs.empty()) inputs.front()->start();
    }

    // Each starts only when its turn has come, since two may be plans of the same query.
    bool next() override {
      while (position < inputs.size() && !inputs[position]->next()) {
        if (++position < inputs.size()) inputs[position]->start();
      }
      return position < inputs.size();
    }

    std::vector<std::unique_ptr<Rows>> inputs;
    size_t position = 0;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    auto running = std::make_unique<Running>();
    for (const OperatorPointer& input : inputs) running->inputs.push_back(input->open(execution));
    return running;
  }
  void explain(Explanation& explanation) const override {
    explanation.step("Append");
    for (const OperatorPointer& input : inputs) explanation.input(*input);
  }
  size_t depth() const override { return 1 + deepest_of(inputs); }
  bool is_parallel_safe(Execution& owner) const override {
    return std::ranges::all_of(inputs,
                               [&](const OperatorPointer& input) { return input->is_parallel_safe(owner); });
  }

  std::vector<OperatorPointer> inputs;
};

struct Limit final : Operator {
  struct Running final : Rows {
    Running(const Limit& plan, Execution& running)
        : limit(plan), execution(running), input(plan.input->open(running)) {}

    void start() override {
      bounds = limit.window.evaluate(execution);
      taken = 0;
      if (bounds.skipped != bounds.end) input->start();  // A start may already call a function.
    }
    bool next() override {
      if (bounds.skipped == bounds.end) return false;
      while (taken < bounds.end && input->next()) {
        if (++taken == bounds.end && !limit.ties.empty()) last_key = key_of_row();
        if (taken > bounds.skipped) return true;
      }
      return taken == bounds.end && !limit.ties.empty() && input->next() && key_of_row() == last_key;
    }

    std::string key_of_row() const {
      Evaluation evaluate(execution);
      std::string key;
      for (const KeyPart& part : limit.ties) append_key(part.field, evaluate(*part.value), key);
      return key;
    }

    const Limit& limit;
    Execution& execution;
    std::unique_ptr<Rows> input;
    RowWindow::Bounds bounds;
    uint64_t taken = 0;
    std::string last_key;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override {
    explanation.step("Limit");
    explanation.input(*input);
  }
  bool is_shared_lookup(Execution& owner) const override {
    return ties.empty() && window.offset == nullptr && sql::is_parallel_safe(window.count, owner) &&
           input->is_shared_lookup(owner);
  }

  // ORMs add a LIMIT even to a lookup by key.
  bool flatten(OperationList& list) const override {
    const bool passes_one_row = window.offset == nullptr && window.count != nullptr &&
                                window.count->kind == ExpressionKind::constant &&
                                !window.count->constant.is_null() && window.count->constant.integer() > 0;
    return passes_one_row && input->flatten(list);
  }
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  RowWindow window;
  std::vector<KeyPart> ties;
};

}  // namespace

OperatorPointer with_filter(OperatorPointer input, const Expression* condition) {
  if (condition == nullptr) return input;
  auto filter = std::make_unique<Filter>();
  filter->input = std::move(input);
  filter->condition = condition;
  return filter;
}

OperatorPointer with_end_unless(OperatorPointer input, const Expression* condition) {
  OperatorPointer filter = with_filter(std::move(input), condition);
  if (condition != nullptr) static_cast<Filter&>(*filter).ends_at_failure = true;
  return filter;
}

OperatorPointer with_projection(OperatorPointer input, std::vector<Assignment> assignments) {
  if (assignments.empty()) return input;
  auto projection = std::make_unique<Projection>();
  projection->input = std::move(input);
  projection->assignments = std::move(assignments);
  return projection;
}

OperatorPointer with_arguments(OperatorPointer input, std::vector<Assignment> arguments) {
  if (arguments.empty()) return input;
  auto lateral = std::make_unique<Lateral>();
  lateral->input = std::move(input);
  lateral->arguments = std::move(arguments);
  return lateral;
}

OperatorPointer opened_at_each_start(OperatorPointer input) {
  auto lateral = std::make_unique<Lateral>();
  lateral->input = std::move(input);
  return lateral;
}

OperatorPointer concatenate(std::vector<OperatorPointer> inputs) {
  if (inputs.size() == 1) return std::move(inputs.front());
  auto concatenation = std::make_unique<Concatenation>();
  concatenation->inputs = std::move(inputs);
  return concatenation;
}

RowWindow::Bounds RowWindow::evaluate(Execution& execution) const {
  Evaluation evaluate(execution);
  const Value skipped = offset == nullptr ? Value::null() : evaluate(*offset);
  if (skipped.integer() < 0) fail(sqlstate::invalid_row_count_in_offset, "OFFSET must not be negative");
  const Value wanted = count == nullptr ? Value::null() : evaluate(*count);
  if (wanted.integer() < 0) fail(sqlstate::invalid_row_count_in_limit, "LIMIT must not be negative");

  Bounds bounds{.skipped = static_cast<uint64_t>(skipped.integer())};
  if (!wanted.is_null()) bounds.end = bounds.skipped + static_cast<uint64_t>(wanted.integer());
  return bounds;
}

OperatorPointer with_limit(OperatorPointer input, RowWindow window, std::vector<KeyPart> ties) {
  if (window.count == nullptr && window.offset == nullptr) return input;
  auto limit = std::make_unique<Limit>();
  limit->input = std::move(input);
  limit->window = window;
  limit->ties = std::move(ties);
  return limit;
}

}  // namespace spillway::sql
