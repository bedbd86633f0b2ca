#include "sql/statements/cursors.h"

#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/planner/select.h"

namespace spillway::sql {
namespace {

// The bits of DeclareCursorStmt::options.
constexpr int binary = 0x1;
constexpr int scroll = 0x2;
constexpr int with_hold = 0x20;

struct Discard final : RowSink {
  void row(std::span<const Value> /*values*/) override {}
};

class Fetch final : public Command {
 public:
  Fetch(const PgQuery__FetchStmt& statement, ResultColumns columns)
      : Command(std::move(columns)), statement_(statement) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    Run& cursor = execution.session().cursors.get(statement_.portalname);
    if (statement_.direction == PG_QUERY__FETCH_DIRECTION__FETCH_BACKWARD) return {"MOVE", cursor.rewind()};
    Discard discard;
    if (statement_.ismove) return {"MOVE", cursor.fetch(statement_.how_many, discard).rows};
    if (!same_types(columns(), cursor.columns())) {
      unsupported("FETCH from a cursor that was declared after the FETCH was bound");
    }
    return {"FETCH", cursor.fetch(statement_.how_many, rows).rows};
  }

 private:
  const PgQuery__FetchStmt& statement_;
};

}  // namespace

std::unique_ptr<Command> plan_declare(const PgQuery__DeclareCursorStmt& statement, Planner& planner) {
  reject((statement.options & binary) != 0, "a BINARY cursor");
  reject((statement.options & scroll) != 0, "a SCROLL cursor");
  reject((statement.options & with_hold) != 0, "a cursor WITH HOLD");
  return make_action("DECLARE CURSOR", [&statement, query = plan_select(*statement.query->select_stmt,
                                                                        planner)](Execution& execution) {
    SessionState& session = execution.session();
    session.block.require_block("DECLARE CURSOR");
    auto run = std::make_unique<Run>(session);
    for (const Value parameter : execution.parameters()) {
      run->add_parameter(parameter.copy_to(run->parameter_arena()));
    }
    run->open(execution.plan(), *query);
    session.cursors.add(statement.portalname, std::move(run));
  });
}

std::unique_ptr<Command> plan_fetch(const PgQuery__FetchStmt& statement, Planner& planner,
                                    const Cursors& cursors) {
  const bool advances =
      statement.direction == PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD && statement.how_many > 0;
  const bool rewinds = statement.direction == PG_QUERY__FETCH_DIRECTION__FETCH_BACKWARD &&
                       statement.how_many == INT64_MAX && statement.ismove;
  reject(!advances && !rewinds, "moving a cursor other than forward or by MOVE BACKWARD ALL");
  planner.plan().is_reusable = false;
  const Run* cursor = statement.ismove ? nullptr : cursors.find(statement.portalname);
  return std::make_unique<Fetch>(statement, cursor == nullptr ? std::nullopt : cursor->columns());
}

std::unique_ptr<Command> plan_close(const PgQuery__ClosePortalStmt& statement) {
  const std::string_view name = statement.portalname;
  if (name.empty()) {
    return make_action("CLOSE CURSOR ALL",
                       [](Execution& execution) { execution.session().cursors.close_all(); });
  }
  return make_action("CLOSE CURSOR",
                     [name](Execution& execution) { execution.session().cursors.close(name); });
}

}  // namespace spillway::sql
