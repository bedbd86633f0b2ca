#include "sql/statements/cursors.h"

#include "sql/catalog/renamed_labels.h"
#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/planner/select.h"
#include "sql/statements/held_cursor.h"

namespace spillway::sql {
namespace {

struct Discard final : RowSink {
  void row(std::span<const Value> /*values*/) override {}
};

// A cursor's rows may be older than a RENAME VALUE.
class RelabellingSink final : public RowSink {
 public:
  RelabellingSink(const ResultColumns& columns, const Schema& schema, RowSink& next)
      : columns_(columns), schema_(schema), next_(next) {}

  void row(std::span<const Value> values) override {
    arena_.reset();
    row_.assign(values.begin(), values.end());
    for (size_t i = 0; i < row_.size(); ++i)
      row_[i] = with_renamed_labels((*columns_)[i].type, row_[i], schema_, arena_).value_or(row_[i]);
    next_.row(row_);
  }

 private:
  const ResultColumns& columns_;
  const Schema& schema_;
  RowSink& next_;
  Arena arena_;
  std::vector<Value> row_;
};

void reject_portal(const SessionState& session, std::string_view name) {
  reject(session.client.has_portal(name), "FETCH, MOVE or CLOSE on a portal that Bind made");
}

class Fetch final : public Command {
 public:
  Fetch(const ast::FetchStmt& statement, ResultColumns columns)
      : Command(std::move(columns)), statement_(statement) {}

  Completion run(Execution& execution, RowSink& sink) const override {
    RelabellingSink rows(columns(), execution.schema(), sink);
    reject_portal(execution.session(), statement_.cursor);
    Cursors& cursors = execution.session().cursors;
    HeldCursor* const held = cursors.find_held(statement_.cursor);
    return cursors.while_fetching(statement_.cursor, [&] {
      return held != nullptr ? fetch_from(*held, rows) : fetch_from(cursors.get(statement_.cursor), rows);
    });
  }

 private:
  Completion fetch_from(auto& cursor, RowSink& rows) const {
    if (statement_.rewinds) return {"MOVE", cursor.rewind()};
    Discard discard;
    if (statement_.is_move) return {"MOVE", cursor.fetch(statement_.rows, discard).rows};
    if (!same_columns(columns(), cursor.columns())) {
      unsupported("FETCH from a cursor that was declared after the FETCH was bound");
    }
    return {"FETCH", cursor.fetch(statement_.rows, rows).rows};
  }

  const ast::FetchStmt& statement_;
};

}  // namespace

std::unique_ptr<Command> plan_declare(const ast::DeclareStmt& statement, Planner& planner) {
  reject(statement.is_held && !statement.query->locking.empty(), "a cursor WITH HOLD that locks rows");
  return make_action(
      "DECLARE CURSOR", [&statement, query = plan_select(*statement.query, planner)](Execution& execution) {
        SessionState& session = execution.session();
        if (!statement.is_held) session.block.require_block("DECLARE CURSOR");
        if (session.client.has_portal(statement.cursor)) {
          fail(sqlstate::duplicate_cursor, R"(cursor "{}" already exists)", statement.cursor);
        }
        if (statement.is_held)
          return session.cursors.add(statement.cursor, std::make_shared<HeldCursor>(*query, execution),
                                     query->columns());
        auto run = std::make_unique<Run>(session);
        for (const Value parameter : execution.parameters()) {
          run->add_parameter(parameter.copy_to(run->parameter_arena()));
        }
        run->set_literal_time(execution.time().of_literals);
        run->open(execution.plan(), *query);
        session.cursors.add(statement.cursor, std::move(run));
      });
}

std::unique_ptr<Command> plan_fetch(const ast::FetchStmt& statement, Planner& planner,
                                    const Cursors& cursors) {
  planner.plan().is_reusable = false;
  const ResultColumns* columns = statement.is_move ? nullptr : cursors.columns_of(statement.cursor);
  return std::make_unique<Fetch>(statement, columns == nullptr ? std::nullopt : *columns);
}

std::unique_ptr<Command> plan_close(const ast::CloseStmt& statement) {
  const std::string_view name = statement.cursor;
  if (name.empty()) {
    return make_action(
        "CLOSE CURSOR ALL",
        [](Execution& execution) {
          execution.session().cursors.close_all();
          execution.session().block.portals().end_all_but(execution);
        },
        Dependency::none);
  }
  return make_action(
      "CLOSE CURSOR",
      [name](Execution& execution) {
        // Only a held cursor outlasts its lost transaction.
        if (execution.session().block.is_lost() && execution.session().cursors.columns_of(name) == nullptr)
          return;
        reject_portal(execution.session(), name);
        execution.session().cursors.close(name);
      },
      Dependency::none);
}

}  // namespace spillway::sql
