#include "sql/statements/transactions.h"

#include "base/check.h"
#include "base/memory_account.h"
#include "io/tasks/preemption.h"
#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/statements/set_and_show.h"

namespace spillway::sql {
namespace {

std::unique_ptr<Command> plan_begin(std::string_view tag, const ast::TransactionStmt& statement) {
  const auto begin = [modes = statement.modes](Execution& execution) {
    SessionState& session = execution.session();
    if (session.block.is_explicit()) {
      session.notice(NoticeLevel::warning, sqlstate::active_sql_transaction,
                     "there is already a transaction in progress");
    }
    // As in PostgreSQL, a BEGIN that fails opens no block.
    if (!modes.empty()) set_transaction_modes(session, modes, "");
    session.block.make_explicit();
  };
  return make_action(tag, begin, Dependency::none);
}

std::string_view name_of_isolation(Isolation isolation) {
  if (isolation == Isolation::serializable) return "serializable";
  return isolation == Isolation::snapshot ? "repeatable read" : "read committed";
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
    if (!chains_) return end(session);

    const TransactionOptions options = session.block.options_to_chain(commits_);
    const std::string deferrable = session.settings.show("transaction_deferrable");
    const Completion completion = end_before_chain(session, options);
    // From here on an error would be taken for that of the commit. The next statement notices what has come.
    const auto finish = io::InterruptScope::uninterruptible();
    const auto refusal = MemoryRefusal::forbidden();
    begin_chained_block(session, options, deferrable);
    return completion;
  }

 private:
  // The statements of the next transaction may be on their way, and must not each commit alone (R21).
  Completion end_before_chain(SessionState& session, const TransactionOptions& modes) const try {
    return end(session);
  } catch (const SqlError& error) {
    if (is_imposed(error) && !session.block.is_open()) session.block.open_failed(modes);
    throw;
  }

  Completion end(SessionState& session) const {
    using Place = SessionState::Place;
    TransactionBlock& block = session.block;
    if (!commits_) {
      block.rollback();
      return {.verb = "ROLLBACK", .dependency = Dependency::none};
    }
    if (!block.has_failed() && !block.is_lost()) {
      const Completion completion{"COMMIT"};
      const Place place = session.place_in_message;
      place == Place::amid_query ? block.commit()
                                 : block.commit({completion, place == Place::last_of_query, chains_});
      return completion;
    }
    block.roll_back_instead_of_commit();
    return {"ROLLBACK"};
  }

  bool commits_;
  bool chains_;
};

std::unique_ptr<Command> plan_savepoint(std::string_view tag,
                                        void (TransactionBlock::*step)(std::string_view),
                                        std::string_view name) {
  return make_action(
      tag, [=](Execution& execution) { (execution.session().block.*step)(name); }, Dependency::none);
}

// All that have the name in the first schema in which any constraint has it.
std::vector<ObjectId> foreign_keys_named(const ast::ObjectName& name, bool is_deferred,
                                         const SessionState& session) {
  const Schema& schema = *session.catalog.schema();
  const SearchPath& path = session.search_path();
  session.require_usage_of(name.schema);
  for (const ObjectId space :
       name.schema.empty() ? path.searched() : std::vector{path.require_namespace(schema, name.schema)}) {
    std::vector<ObjectId> keys;
    bool has_fixed = false;
    for (const Object* object : schema.members_of(space)) {
      const auto* table = object->as<Table>();
      if (table == nullptr) continue;
      const Index* index = table->find_index(name.name);
      has_fixed |= (index != nullptr && index->is_constraint()) ||
                   std::ranges::count(table->checks, name.name, &Check::name) > 0;
      const auto consider = [&](const auto& constraint) {
        if (constraint.name == name.name && constraint.is_deferrable) keys.push_back(constraint.id);
        has_fixed |= constraint.name == name.name && !constraint.is_deferrable;
      };
      std::ranges::for_each(table->foreign_keys, consider);
      for (const Trigger& trigger : table->triggers) {
        if (trigger.is_constraint) consider(trigger);
      }
    }
    if (has_fixed && is_deferred)
      fail(sqlstate::wrong_object_type, R"(constraint "{}" is not deferrable)", name.name);
    if (has_fixed || !keys.empty()) return keys;
  }
  fail(sqlstate::undefined_object, R"(constraint "{}" does not exist)", name.name);
}

}  // namespace

void begin_chained_block(SessionState& session, const TransactionOptions& modes,
                         std::string_view deferrable) {
  session.begin_chained_transaction();
  session.block.make_explicit();
  session.set_setting("transaction_isolation", name_of_isolation(modes.isolation), true);
  session.set_setting("transaction_read_only", modes.read_only ? "on" : "off", true);
  session.set_setting("transaction_deferrable", deferrable, true);
  session.block.note_chained();
}

std::unique_ptr<Command> plan_transaction_control(const ast::TransactionStmt& statement) {
  using enum ast::TransactionStmt::Kind;
  switch (statement.kind) {
    case begin:
      return plan_begin("BEGIN", statement);
    case start:
      return plan_begin("START TRANSACTION", statement);
    case commit:
      return std::make_unique<EndTransaction>(true, statement.chain);
    case rollback:
      return std::make_unique<EndTransaction>(false, statement.chain);
    case savepoint:
      return plan_savepoint("SAVEPOINT", &TransactionBlock::savepoint, statement.savepoint);
    case release:
      return plan_savepoint("RELEASE", &TransactionBlock::release, statement.savepoint);
    case rollback_to:
      return plan_savepoint("ROLLBACK", &TransactionBlock::rollback_to, statement.savepoint);
  }
  UNREACHABLE();
}

bool begins_block(const ast::Stmt& statement) {
  if (!statement.is<ast::TransactionStmt>()) return false;
  using enum ast::TransactionStmt::Kind;
  const auto kind = statement.as<ast::TransactionStmt>()->kind;
  return kind == begin || kind == start;
}

bool ends_failed_block(const ast::Stmt& statement) {
  if (!statement.is<ast::TransactionStmt>()) return false;
  using enum ast::TransactionStmt::Kind;
  const auto kind = statement.as<ast::TransactionStmt>()->kind;
  return kind == commit || kind == rollback || kind == rollback_to;
}

std::unique_ptr<Command> plan_set_constraints(const ast::SetConstraintsStmt& statement) {
  return make_action("SET CONSTRAINTS", [&statement](Execution& execution) {
    SessionState& session = execution.session();
    if (!session.block.is_block()) {
      session.notice(NoticeLevel::warning, sqlstate::no_active_sql_transaction,
                     "SET CONSTRAINTS can only be used in transaction blocks");
    }
    std::vector<ObjectId> keys;
    for (const ast::ObjectName& name : statement.constraints)
      std::ranges::copy(foreign_keys_named(name, statement.is_deferred, session), std::back_inserter(keys));
    if (keys.empty() && !statement.constraints.empty()) return;
    ++session.writing_statements;  // Like a write, it must be rolled back if its caller fails.
    session.block.foreign_keys().set_deferred(keys, statement.is_deferred);
    session.block.foreign_keys().settle_deferred(session.block.triggers(), /*commits=*/false);
  });
}

}  // namespace spillway::sql
