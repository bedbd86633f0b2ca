#include "sql/statements/transactions.h"

#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/statements/set_and_show.h"

namespace spillway::sql {
namespace {

std::unique_ptr<Command> plan_begin(std::string_view tag, const PgQuery__TransactionStmt& statement) {
  const NodeList modes = nodes(statement.options, statement.n_options);
  return make_action(tag, [modes](Execution& execution) {
    SessionState& session = execution.session();
    if (session.block.is_explicit()) {
      session.notice(NoticeLevel::warning, sqlstate::active_sql_transaction,
                     "there is already a transaction in progress");
    }
    session.block.make_explicit();
    if (!modes.empty()) set_transaction_modes(session, modes, "");
  });
}

class EndTransaction final : public Command {
 public:
  EndTransaction(bool commits, bool chains) : commits_(commits), chains_(chains) {}

  Completion run(Execution& execution, RowSink& /*rows*/) const override {
    SessionState& session = execution.session();
    if (!session.block.is_explicit()) {
      if (chains_) {
        fail(sqlstate::no_active_sql_transaction, "AND CHAIN can only be used in transaction blocks");
      }
      session.notice(NoticeLevel::warning, sqlstate::no_active_sql_transaction,
                     "there is no transaction in progress");
    }
    if (!chains_) return end(session.block);

    const TransactionOptions options = session.block.options();
    const Completion completion = end(session.block);
    session.begin_statement();
    session.block.make_explicit();
    session.set_setting("transaction_isolation", name_of(options.isolation), true);
    session.set_setting("transaction_read_only", options.read_only ? "on" : "off", true);
    return completion;
  }

 private:
  static std::string_view name_of(Isolation isolation) {
    if (isolation == Isolation::serializable) return "serializable";
    return isolation == Isolation::snapshot ? "repeatable read" : "read committed";
  }

  Completion end(TransactionBlock& block) const {
    if (commits_ && !block.has_failed()) {
      block.commit();
      return {"COMMIT"};
    }
    block.rollback();
    return {"ROLLBACK"};
  }

  bool commits_;
  bool chains_;
};

std::unique_ptr<Command> plan_savepoint(std::string_view tag,
                                        void (TransactionBlock::*step)(std::string_view),
                                        std::string_view name) {
  return make_action(tag, [=](Execution& execution) { (execution.session().block.*step)(name); });
}

}  // namespace

std::unique_ptr<Command> plan_transaction_control(const PgQuery__TransactionStmt& statement) {
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
      return plan_begin("BEGIN", statement);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return plan_begin("START TRANSACTION", statement);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return std::make_unique<EndTransaction>(true, statement.chain);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      return std::make_unique<EndTransaction>(false, statement.chain);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      return plan_savepoint("SAVEPOINT", &TransactionBlock::savepoint, statement.savepoint_name);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      return plan_savepoint("RELEASE", &TransactionBlock::release, statement.savepoint_name);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      return plan_savepoint("ROLLBACK", &TransactionBlock::rollback_to, statement.savepoint_name);
    default:
      unsupported("two-phase commit");
  }
}

bool ends_failed_block(const Node& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_TRANSACTION_STMT) return false;
  const PgQuery__TransactionStmtKind kind = statement.transaction_stmt->kind;
  return kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO;
}

}  // namespace spillway::sql
