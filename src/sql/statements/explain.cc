#include "sql/statements/explain.h"

#include <absl/cleanup/cleanup.h>

#include "sql/executor/explanation.h"
#include "sql/executor/profile.h"
#include "sql/executor/query.h"
#include "sql/planner/with.h"

namespace spillway::sql {
namespace {

struct ExplainOptions {
  bool analyzes = false;
  bool is_timed = true;
  bool shows_pages = true;
  bool shows_summary = true;
};

bool is_on(const ast::Option& option) {
  const std::string_view value = option.value.value_or("on");
  if (value == "on" || value == "true" || value == "1") return true;
  if (value == "off" || value == "false" || value == "0") return false;
  fail(sqlstate::syntax_error, "{} requires a Boolean value", option.name);
}

ExplainOptions options_of(const ast::ExplainStmt& statement) {
  ExplainOptions options;
  for (const ast::Option& option : statement.options) {
    if (option.name == "analyze") {
      options.analyzes = is_on(option);
    } else if (option.name == "timing") {
      options.is_timed = is_on(option);
    } else if (option.name == "buffers") {
      options.shows_pages = is_on(option);
    } else if (option.name == "summary") {
      options.shows_summary = is_on(option);
    } else if (option.name == "verbose" || option.name == "costs") {
      is_on(option);  // Tools ask for these by default. There is nothing more to show.
    } else if (option.name == "format" ? option.value != "text" : is_on(option)) {
      unsupported(fmt::format("the EXPLAIN option {}", option.name));
    }
  }
  return options;
}

class CountedRows final : public RowSink {
 public:
  explicit CountedRows(uint64_t& count) : count_(count) {}

  void row(std::span<const Value> /*values*/) override { ++count_; }

 private:
  uint64_t& count_;
};

class Explain final : public Command {
 public:
  Explain(std::unique_ptr<Command> subject, ExplainOptions options)
      : Command(std::vector{ResultColumn{"QUERY PLAN", TypeId::text}}),
        subject_(std::move(subject)),
        options_(options) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    Profile profile(options_.is_timed);
    Measurements whole{.loops = 1};
    Explanation explanation;
    if (options_.analyzes) {
      analyze(execution, profile, whole);
      explanation.show_measurements(profile, whole, options_.shows_pages);
    }
    subject_->explain(explanation);
    const Plan& plan = execution.plan();
    for (size_t i = 0; i < plan.subqueries.size(); ++i) {
      explanation.step(fmt::format("SubPlan {}", i + 1));
      explanation.input(static_cast<const InnerQuery&>(*plan.subqueries[i]).root());
    }
    if (options_.analyzes && options_.shows_summary) {
      explanation.step(fmt::format("Execution Time: {:.3f} ms", io::to_seconds(whole.time) * 1000));
    }
    for (const std::string& line : explanation.lines()) rows.row({{Value::of_bytes(line)}});
    return {"EXPLAIN"};
  }

 private:
  void analyze(Execution& execution, Profile& profile, Measurements& whole) const {
    execution.set_profile(&profile);
    const absl::Cleanup stop_measuring = [&] { execution.set_profile(nullptr); };
    {
      const MeasuredScope measured(whole, /*is_timed=*/true);
      CountedRows sink(whole.rows);
      subject_->run(execution, sink);
    }
    const auto* query = dynamic_cast<const Query*>(subject_.get());
    whole.time_to_first_row = query == nullptr ? whole.time : profile.find(query->root()).time_to_first_row;
  }

  const std::unique_ptr<Command> subject_;
  const ExplainOptions options_;
};

}  // namespace

std::unique_ptr<Command> plan_explain(const ast::ExplainStmt& statement, Planner& planner) {
  const ExplainOptions options = options_of(statement);
  std::unique_ptr<Command> subject = plan_data_statement(*statement.statement, planner);
  if (!options.analyzes) {
    planner.plan().writes_as = {};
    planner.plan().written_tables.clear();
    planner.plan().hints.clear();
  }
  return std::make_unique<Explain>(std::move(subject), options);
}

}  // namespace spillway::sql
