#include "sql/statements/statements.h"

#include <absl/cleanup/cleanup.h>

#include "sql/activity/audit_log.h"
#include "sql/catalog/user_type.h"
#include "sql/copy/copy.h"
#include "sql/ddl/functions.h"
#include "sql/ddl/grants.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/owners.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/unbound_names.h"
#include "sql/executor/action.h"
#include "sql/executor/operation_list.h"
#include "sql/executor/workspace.h"
#include "sql/planner/variables.h"
#include "sql/planner/with.h"
#include "sql/statements/calls.h"
#include "sql/statements/cursors.h"
#include "sql/statements/defaults.h"
#include "sql/statements/explain.h"
#include "sql/statements/housekeeping.h"
#include "sql/statements/lock_table.h"
#include "sql/statements/parameters.h"
#include "sql/statements/prepare.h"
#include "sql/statements/set_and_show.h"
#include "sql/statements/transactions.h"
#include "sql/users/commands.h"

namespace spillway::sql {
namespace {

using CommandPointer = std::unique_ptr<Command>;

struct Tags {
  std::string_view alter;
  std::string_view drop;
};

Tags tags_of(ast::ObjectType type) {
  constexpr auto tags = std::to_array<Tags>({{"ALTER TABLE", "DROP TABLE"},
                                             {"ALTER INDEX", "DROP INDEX"},
                                             {"ALTER SEQUENCE", "DROP SEQUENCE"},
                                             {"ALTER MATERIALIZED VIEW", "DROP MATERIALIZED VIEW"},
                                             {"ALTER VIEW", "DROP VIEW"},
                                             {"ALTER SCHEMA", "DROP SCHEMA"},
                                             {"ALTER DATABASE", "DROP DATABASE"},
                                             {"ALTER TYPE", "DROP TYPE"},
                                             {"ALTER DOMAIN", "DROP DOMAIN"},
                                             {"ALTER FUNCTION", "DROP FUNCTION"},
                                             {"ALTER PROCEDURE", "DROP PROCEDURE"},
                                             {"ALTER ROUTINE", "DROP ROUTINE"},
                                             {"ALTER AGGREGATE", "DROP AGGREGATE"}});
  return tags.at(static_cast<size_t>(type));
}

// One method for each kind of statement.
class StatementPlanner {
 public:
  StatementPlanner(const ast::Stmt& statement, Planner& planner, SessionState& session)
      : statement_(statement), planner_(planner), session_(session) {}

  CommandPointer operator()(const ast::SelectStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::InsertStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::UpdateStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::DeleteStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::MergeStmt&) { return plan_data_statement(statement_, planner_); }

  CommandPointer operator()(const ast::CreateTableStmt& node) {
    return ddl("CREATE TABLE", create_table, node);
  }
  CommandPointer operator()(const ast::CreateIndexStmt& node) {
    return ddl("CREATE INDEX", create_index, node);
  }
  CommandPointer operator()(const ast::AlterTableStmt& node) {
    return ddl(tags_of(node.type).alter, alter_table, node);
  }
  CommandPointer operator()(const ast::AlterSequenceStmt& node) {
    return ddl("ALTER SEQUENCE", alter_sequence, node);
  }
  CommandPointer operator()(const ast::PublicationStmt& node) {
    using enum ast::PublicationStmt::Action;
    const auto* tag = node.action == create ? "CREATE PUBLICATION"
                      : node.action == drop ? "DROP PUBLICATION"
                                            : "ALTER PUBLICATION";
    return ddl(tag, change_publication, node);
  }
  CommandPointer operator()(const ast::ReplicaIdentityStmt& node) {
    return ddl("ALTER TABLE", set_replica_identity, node);
  }
  CommandPointer operator()(const ast::TruncateStmt& node) {
    return ddl("TRUNCATE TABLE", truncate_tables, node);
  }
  CommandPointer operator()(const ast::DropStmt& node) {
    return ddl(tags_of(node.type).drop, drop_objects, node);
  }
  CommandPointer operator()(const ast::AlterObjectStmt& node) {
    return ddl(tags_of(node.type).alter, alter_object, node);
  }
  CommandPointer operator()(const ast::CreateSchemaStmt& node) {
    return ddl("CREATE SCHEMA", create_schema, node);
  }
  CommandPointer operator()(const ast::CreateSequenceStmt& node) {
    return ddl("CREATE SEQUENCE", create_sequence, node);
  }
  CommandPointer operator()(const ast::CreateEnumStmt& node) { return ddl("CREATE TYPE", create_enum, node); }
  CommandPointer operator()(const ast::AlterEnumStmt& node) { return ddl("ALTER TYPE", alter_enum, node); }
  CommandPointer operator()(const ast::RenameLabelStmt& node) {
    return ddl("ALTER TYPE", rename_label, node);
  }
  CommandPointer operator()(const ast::RuleStmt& node) {
    return ddl(node.action == ast::RuleStmt::Action::drop ? "DROP RULE" : "CREATE RULE", change_rule, node);
  }
  CommandPointer operator()(const ast::CreateDomainStmt& node) {
    return ddl("CREATE DOMAIN", create_domain, node);
  }
  CommandPointer operator()(const ast::ReindexStmt& node) { return ddl("REINDEX", reindex, node); }
  CommandPointer operator()(const ast::CreateViewStmt& node) { return ddl("CREATE VIEW", create_view, node); }
  CommandPointer operator()(const ast::CreateMaterializedViewStmt& node) {
    return plan_create_materialized_view(node, planner_);
  }
  CommandPointer operator()(const ast::RefreshStmt& node) {
    Plan& plan = planner_.plan();
    plan.writes_as = "REFRESH MATERIALIZED VIEW";
    plan.is_query = plan.calls_functions = true;
    return make_action(plan.writes_as, [&node](Execution& execution) { refresh_view(node, execution); });
  }
  CommandPointer operator()(const ast::CreateDatabaseStmt& node) {
    return ddl("CREATE DATABASE", create_database, node);
  }
  CommandPointer operator()(const ast::DropDatabaseStmt& node) {
    return ddl("DROP DATABASE", drop_database, node);
  }
  CommandPointer operator()(const ast::CommentStmt& node) { return ddl("COMMENT", set_comment, node); }
  CommandPointer operator()(const ast::CreateTableAsStmt& node) {
    return plan_create_table_as(node, planner_);
  }

  CommandPointer operator()(const ast::CreateCompositeStmt& node) {
    return ddl("CREATE TYPE", create_composite, node);
  }
  CommandPointer operator()(const ast::CreateFunctionStmt& node) {
    return ddl(node.is_procedure ? "CREATE PROCEDURE" : "CREATE FUNCTION", create_function, node);
  }
  CommandPointer operator()(const ast::AlterFunctionStmt& node) {
    return ddl(tags_of(node.type).alter, alter_function, node);
  }
  CommandPointer operator()(const ast::CreateTriggerStmt& node) {
    return ddl("CREATE TRIGGER", create_trigger, node);
  }
  CommandPointer operator()(const ast::AlterTriggerStmt& node) {
    constexpr std::array tags = {"DROP TRIGGER", "ALTER TRIGGER", "COMMENT", "ALTER TABLE"};
    return ddl(tags.at(static_cast<size_t>(node.action)), alter_trigger, node);
  }
  CommandPointer operator()(const ast::CallStmt& node) { return plan_call(node, planner_); }
  CommandPointer operator()(const ast::DoStmt& node) { return plan_do(node, planner_); }

  CommandPointer operator()(const ast::TransactionStmt& node) { return plan_transaction_control(node); }
  CommandPointer operator()(const ast::SetConstraintsStmt& node) { return plan_set_constraints(node); }
  CommandPointer operator()(const ast::CopyStmt& node) { return plan_copy(node, planner_); }
  CommandPointer operator()(const ast::ExplainStmt& node) { return plan_explain(node, planner_); }
  CommandPointer operator()(const ast::DeclareStmt& node) { return plan_declare(node, planner_); }
  CommandPointer operator()(const ast::FetchStmt& node) {
    return plan_fetch(node, planner_, session_.cursors);
  }
  CommandPointer operator()(const ast::CloseStmt& node) { return plan_close(node); }
  CommandPointer operator()(const ast::SetStmt& node) { return plan_set(node); }
  CommandPointer operator()(const ast::ShowStmt& node) { return plan_show(node); }
  CommandPointer operator()(const ast::VacuumStmt& node) { return plan_vacuum(node, planner_); }
  CommandPointer operator()(const ast::LockStmt& node) { return plan_lock(node); }
  CommandPointer operator()(const ast::PrepareStmt& node) { return plan_prepare(node); }
  CommandPointer operator()(const ast::ExecuteStmt& node) { return plan_execute(node, planner_, session_); }
  CommandPointer operator()(const ast::DeallocateStmt& node) { return plan_deallocate(node); }
  CommandPointer operator()(const ast::DiscardStmt& node) { return plan_discard(node); }
  CommandPointer operator()(const ast::CreateExtensionStmt& node) {
    return plan_create_extension(node, planner_);
  }
  CommandPointer operator()(const ast::ChannelStmt& node) { return plan_channel_statement(node); }
  CommandPointer operator()(const ast::CreateAggregateStmt& node) {
    return ddl("CREATE AGGREGATE", create_aggregate, node);
  }

  CommandPointer operator()(const ast::CreateRoleStmt& node) { return plan_user_statement(node, planner_); }
  CommandPointer operator()(const ast::AlterRoleStmt& node) { return plan_user_statement(node, planner_); }
  CommandPointer operator()(const ast::SetDefaultStmt& node) { return plan_set_default(node, planner_); }
  CommandPointer operator()(const ast::GrantRoleStmt& node) { return plan_user_statement(node, planner_); }
  CommandPointer operator()(const ast::DropRoleStmt& node) { return plan_user_statement(node, planner_); }

  CommandPointer operator()(const ast::GrantStmt& node) {
    return ddl(node.is_grant ? "GRANT" : "REVOKE", change_privileges, node);
  }
  CommandPointer operator()(const ast::DefaultPrivilegesStmt& node) {
    return ddl("ALTER DEFAULT PRIVILEGES", change_default_privileges, node);
  }
  CommandPointer operator()(const ast::ReassignOwnedStmt& node) {
    return ddl("REASSIGN OWNED", reassign_owned, node);
  }
  CommandPointer operator()(const ast::DropOwnedStmt& node) { return ddl("DROP OWNED", drop_owned, node); }

  CommandPointer operator()(const ast::RefusedStmt& node) { node.raise(); }

 private:
  template <typename Parsed>
  CommandPointer ddl(std::string_view tag, void (*run)(const Parsed&, Execution&), const Parsed& node) {
    planner_.plan().writes_as = tag;
    // It takes no snapshot before it needs one. That of a build of hours would grow too old.
    return make_action(tag, [run, &node](Execution& execution) {
      SessionState& session = execution.session();
      session.catalog.begin_ddl();
      const std::shared_ptr<const Schema> before = session.catalog.schema();
      run_beside_callers(session, [&] { run(node, execution); });
      require_unbound_names_to_keep_their_meaning(*before, session);
    });
  }

  const ast::Stmt& statement_;
  Planner& planner_;
  SessionState& session_;
};

// The plans of the others read their tree when they run.
bool is_fully_bound(const ast::Stmt& statement) {
  return statement.is<ast::SelectStmt>() || statement.is<ast::InsertStmt>() ||
         statement.is<ast::UpdateStmt>() || statement.is<ast::DeleteStmt>() || statement.is<ast::MergeStmt>();
}

// PostgreSQL takes a snapshot for these before it looks at them, so they count even if they cannot be
// planned.
bool counts_as_query(const ast::Stmt& statement) {
  return !statement.is<ast::TransactionStmt>() && !statement.is<ast::SetStmt>() &&
         !statement.is<ast::ShowStmt>() && !statement.is<ast::SetConstraintsStmt>() &&
         !statement.is<ast::FetchStmt>() && !statement.is<ast::ChannelStmt>() &&
         !statement.is<ast::LockStmt>() && !statement.is<ast::RefusedStmt>();
}

// Whatever else writes changes a definition or a right.
bool writes_only_rows(const ast::Stmt& statement) {
  return is_fully_bound(statement) || statement.is<ast::CopyStmt>() || statement.is<ast::ExplainStmt>() ||
         statement.is<ast::DeclareStmt>();
}

class AuditedCommand final : public Command {
 public:
  explicit AuditedCommand(CommandPointer change) : Command(change->columns()), change_(std::move(change)) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    AuditedChanges& changes = execution.session().block.audited_changes();
    const size_t place = changes.mark();
    changes.begin(execution.session().activity, execution.settings().current_user(), execution.plan().text);
    try {
      execution.session().rights.authority_to("change definitions or rights");
      return change_->run(execution, rows);
    } catch (const SqlError& error) {
      changes.note_failure(place, error.state);
      throw;
    }
  }

 private:
  const CommandPointer change_;
};

bool closes_something(const ast::Stmt& statement) {
  return statement.is<ast::DeallocateStmt>() || statement.is<ast::CloseStmt>() ||
         statement.is<ast::DiscardStmt>();
}

// If the ADD VALUE is rolled back, a later value may get its rank.
void forget_uncommitted_labels(Plan& plan, SessionState& session) {
  if (plan.enum_literals.empty() || !session.catalog.is_private()) return;
  const auto [committed, position] = session.catalog.catalog().latest();
  std::erase_if(plan.enum_literals, [&](const EnumLiteral& literal) {
    return committed->holder_of(static_cast<ObjectId>(literal.type.modifier)) != nullptr &&
           present_label(*committed, literal) == nullptr;
  });
}

// What a plan and its variants are made from.
struct PlanSource {
  // True if the planner had to guess what `run` would have told it.
  bool fill(Plan& plan, SessionState& session, RunContext* run) const {
    ParameterTypes inferred = parameters;
    plan.enum_literals = parameters.enum_literals;
    Planner planner(plan, inferred, run);
    planner.set_variables(variables.get());
    planner.set_firing(session.firing());
    planner.set_refreshed_view(session.refreshed_view);
    if (statement == nullptr) {
      plan.command = make_action({}, [](Execution&) {}, Dependency::none);
    } else {
      if (!is_fully_bound(*statement)) plan.parse_tree = tree;
      plan.needs_no_portal = is_fully_bound(*statement) || statement->is<ast::TransactionStmt>() ||
                             statement->is<ast::SetStmt>();
      plan.command = statement->visit(StatementPlanner(*statement, planner, session));
      if (const Table* view = planner.unpopulated_view())
        plan.command = plan_refusal_of_unpopulated(*view, plan.command->columns());
      if (!plan.writes_as.empty() && !writes_only_rows(*statement))
        plan.command = std::make_unique<AuditedCommand>(std::move(plan.command));
    }
    if (const Object* view = planner.schema().holder_of(session.refreshed_view)) {
      std::erase_if(plan.requirements,
                    [&](const Requirement& needed) {  // REFRESH has asked for its ownership.
                      return needed.object->id == view->id || needed.object->id == view->parent;
                    });
    }
    plan_domain_parameters(planner);
    if (statement != nullptr && is_fully_bound(*statement))
      plan.name_lookups = planner.binder().name_lookups();
    plan.operations = OperationList::of(plan);
    if (planner.binder().looks_up_objects()) planner.note_catalog_read();
    plan.has_time_literals = planner.binder().has_time_literals();
    forget_uncommitted_labels(plan, session);
    inferred.check_all_known();
    plan.parameter_types = std::move(inferred.types);
    return planner.has_guessed();
  }

  std::shared_ptr<Plan> operator()(const Plan& plan, RunContext& run) const {
    auto variant = std::make_shared<Plan>();
    run.session.set_context_of(*variant);
    variant->schema = plan.schema;  // A portal may run after the session has gone on to another.
    variant->search_path = plan.search_path;
    variant->fingerprint = plan.fingerprint;
    if (plan.parse_tree) variant->text = plan.text;  // For the audit log.
    fill(*variant, run.session, &run);
    return variant;
  }

  std::shared_ptr<const ParseTree> tree;
  const ast::Stmt* statement;
  ParameterTypes parameters;
  std::shared_ptr<RecordedVariables> variables;
};

}  // namespace

std::shared_ptr<Plan> make_plan(SessionState& session, std::shared_ptr<const ParseTree> tree,
                                const ast::Stmt* statement, ParameterTypes parameters, Variables* variables) {
  auto plan = std::make_shared<Plan>();
  session.set_context_of(*plan);
  plan->ends_failed_block = statement == nullptr || ends_failed_block(*statement);
  plan->frees_memory = plan->ends_failed_block || closes_something(*statement) || begins_block(*statement);
  session.require_runnable(*plan);

  absl::Cleanup note_failure = [&] {
    if (statement != nullptr && counts_as_query(*statement)) session.block.note_query();
  };
  look_up_declared_types(parameters, *plan->schema);
  PlanSource source{std::move(tree), statement, std::move(parameters),
                    variables == nullptr ? nullptr : std::make_shared<RecordedVariables>(*variables)};
  if (source.fill(*plan, session, nullptr)) {
    if (source.variables) source.variables->stop_recording();
    plan->variants = std::make_unique<PlanVariants>(std::move(source), session.workspace.variant_budget());
  }
  std::move(note_failure).Cancel();
  return plan;
}

}  // namespace spillway::sql
