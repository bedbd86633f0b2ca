// CREATE VIEW, and changing the options of a view or the names of its columns.
#include "sql/planner/views.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/units.h"
#include "sql/catalog/table_check.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/name_literals.h"
#include "sql/ddl/relation_rows.h"
#include "sql/ddl/statements.h"
#include "sql/executor/system_catalog.h"
#include "sql/expression/tree.h"
#include "sql/parser/splice.h"
#include "sql/planner/clause.h"
#include "sql/planner/from_clause.h"
#include "sql/planner/table_rules.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {

namespace {

// Every statement that reads the view parses the text again when it is planned.
constexpr size_t max_query_bytes = 1 * MiB;

// A planner whose plan is never run.
struct Analysis {
  explicit Analysis(const SessionState& session) {
    session.set_context_of(plan);
    planner.view_context() = {.outer = &reader, .uses = &uses};
  }

  // By offset.
  std::map<uint32_t, NameLiteral> name_literals() {
    std::map<uint32_t, NameLiteral> all;
    for (const NameLiteral& name : uses.sequence_literals) all.emplace(name.offset, name);
    for (const NameLiteral& name : planner.binder().name_literals()) all.emplace(name.offset, name);
    return all;
  }

  Plan plan;
  ParameterTypes no_parameters{.may_grow = false};
  Planner planner{plan, no_parameters};
  const ViewContext reader;  // So that a view that would be too deep to read cannot be made.
  ViewUses uses;
  std::vector<ResultColumn> columns;
};

// All that the query reads stays locked (CO3).
std::unique_ptr<Analysis> analyze(const ast::SelectStmt& query, SessionState& session) try {
  std::unique_ptr<Analysis> analysis;
  const auto plan = [&]() -> const Plan& {
    analysis = std::make_unique<Analysis>(session);
    analysis->columns = plan_query(query, analysis->planner).columns;
    reject(!analysis->plan.writes_as.empty(), "a view that changes or locks rows");
    return analysis->plan;
  };
  // A plan locks a sequence only when it runs.
  const auto is_still_there = [&](const auto& sequence) {
    return session.catalog.use_sequence(ObjectId{sequence->oid}) != nullptr;
  };
  while (!std::ranges::all_of(session.plan_and_lock(plan).computed_relations, is_still_there))
    check_for_interrupts();
  return analysis;
} catch (SqlError& error) {
  error.position = 0;  // It counts from the start of the query, which is not that of the statement.
  throw;
}

// The text with each literal that depends on the session replaced by what it means now.
std::string with_fixed_literals(std::string_view text, Execution& execution) {
  const ParseTree tree(text);
  const std::unique_ptr<Analysis> analysis = analyze(select_in(tree), execution.session());
  Respellings values;
  for (const Expression* literal : analysis->planner.binder().time_literals())
    respell_time_literals(*literal, execution.time(), values);
  for (const auto& [offset, name] : analysis->name_literals()) {
    if (const std::optional<ObjectId> id = lock_named_by(execution.session(), name.type, name.text))
      values[offset] = text_of(*id);
  }
  Splicer splicer(text);
  for (const auto& [offset, value] : values) splicer.replace_string(offset, value);
  return splicer.result();
}

bool has_subquery(const Expression& value) {
  bool is_found = false;
  sql::visit(value, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::subquery;
    return !is_found;
  });
  return is_found;
}

bool is_mergeable(const ast::SelectStmt& query, const SessionState& session) try {
  if (query.from.empty() || query.with != nullptr || query.distinct || query.has_group_by() ||
      query.having != nullptr || !query.order_by.empty() || query.offset != nullptr ||
      query.limit != nullptr) {
    return false;
  }
  Analysis analysis(session);
  FromClause from(analysis.planner);
  for (const ast::FromItem& item : query.from) from.add(item);
  Clause clause(analysis.planner, from.names(), "SELECT");
  // A merged column is computed wherever the reader names it.
  const auto may_be_repeated = [](const NamedValue& column) {
    return !column.value->depends_on.is_volatile && !has_subquery(*column.value);
  };
  const Expression* where = clause.bind_condition(query.where);
  return (where == nullptr || !where->depends_on.is_volatile) &&
         std::ranges::all_of(clause.bind_targets(query.targets), may_be_repeated);
} catch (const SqlError& error) {
  if (Clause::needs_query(error)) return false;
  throw;
}

// For a type that the view names, or the result of a function that it calls.
void record_row_type(StoredView& view, ObjectId named, const Schema& schema,
                     std::set<ObjectAddress>& needed) {
  const auto* function = schema.find<StoredFunction>(named);
  RowBinding row{function != nullptr ? function->result.definition() : named};
  if (std::ranges::count(view.rows, row.definition, &RowBinding::definition) > 0) return;
  const auto* table = schema.find<Table>(row.definition);
  for (const CompositeField& field :
       row_fields_in(schema, {TypeId::record, static_cast<int32_t>(row.definition)})) {
    if (table != nullptr) needed.insert({table->id, table->number_of_column(row.fields.size())});
    row.fields.push_back({std::string(field.name), field.type});
  }
  if (!row.fields.empty()) view.rows.push_back(std::move(row));
}

void record_uses(StoredView& view, Analysis& analysis) {
  std::set<ObjectAddress> needed;
  for (const auto& [binding, columns] : analysis.uses.relations) {
    view.bindings.push_back(binding);
    if (binding.relation != ObjectId{}) needed.insert({binding.relation});
    for (const NamedValue& column : columns) {
      if (analysis.planner.is_used(column.value->index))
        needed.insert({binding.relation, column.column_number});
    }
  }
  view.types = analysis.uses.types;
  for (const TypeBinding& binding : view.types) {
    needed.insert({binding.type});
    record_row_type(view, binding.type, *analysis.plan.schema, needed);
  }
  for (const ObjectId type : analysis.uses.row_types)
    record_row_type(view, type, *analysis.plan.schema, needed);
  for (const ObjectId key : analysis.uses.keys) needed.insert({key});
  for (const auto& [offset, name] : analysis.name_literals()) {
    const std::optional<ObjectId> id = id_in(name.text);
    if (!id) continue;
    view.id_offsets.push_back(offset);
    if (name.type.is(TypeId::regclass) || analysis.plan.schema->holder_of(*id) != nullptr)
      needed.insert({*id});
  }
  for (const ObjectAddress address : needed) view.dependencies.push_back({{view.id}, address});
}

void require_unused_name(const StoredView& view, std::string_view name) {
  check_for_interrupts();
  if (std::ranges::count(view.columns, name, &ViewColumn::name) == 0) return;
  fail(sqlstate::duplicate_column, R"(column "{}" specified more than once)", name);
}

void add_columns(StoredView& view, std::span<const ResultColumn> outputs, ast::Identifiers names,
                 const Schema& schema) {
  if (names.size() > outputs.size())
    fail(sqlstate::syntax_error, "CREATE VIEW specifies more column names than columns");
  if (outputs.size() > max_columns)
    fail(sqlstate::too_many_columns, "views can have at most {} columns", max_columns);
  for (size_t i = 0; i < outputs.size(); ++i) {
    const std::string_view name = i < names.size() ? names[i] : outputs[i].name;
    require_unused_name(view, name);
    require_fixed_fields(outputs[i].type, schema);
    if (!is_sound_type(outputs[i].type)) {
      fail(sqlstate::invalid_table_definition, R"(column "{}" has pseudo-type {})", name,
           to_string(outputs[i].type));
    }
    view.columns.push_back({std::string(name), outputs[i].type, ObjectId{outputs[i].domain}});
  }
}

// Other views and prepared statements rely on the columns that it has.
void take_place_of(const Object& holder, StoredView& view) {
  const std::vector<ViewColumn>& old = holder.as<StoredView>()->columns;
  if (old.size() > view.columns.size())
    fail(sqlstate::invalid_table_definition, "cannot drop columns from view");
  for (size_t i = 0; i < old.size(); ++i) {
    if (old[i].name == view.columns[i].name && old[i].type == view.columns[i].type) continue;
    fail(sqlstate::invalid_table_definition, R"(cannot change name or data type of view column "{}")",
         old[i].name);
  }
  static_cast<TreelessObject&>(view) = static_cast<const TreelessObject&>(holder);
  view.dependencies.clear();
}

void place_view(const ast::CreateViewStmt& statement, SessionState& session, StoredView& view,
                const Plan& plan) {
  const std::string_view name = statement.view.name;
  const ObjectId name_space = lock_target_namespace(session, statement.view.schema);
  const auto find_old = [&] {
    const Object* old =
        statement.or_replace ? session.catalog.schema()->holder_of(name_space, name) : nullptr;
    if (old != nullptr) session.rights.require_owner(*old);  // Before its lock holds up any reader.
    return old;
  };
  if (statement.or_replace) session.catalog.lock_name(name_space, name);  // Another may be creating it.
  if (const auto old = session.catalog.lock(find_old, LockMode::exclusive)) {
    require_type(*old, name, ast::ObjectType::view);
    take_place_of(*old, view);
    if (view.columns.size() != old->as<StoredView>()->columns.size())
      require_changeable_columns(*old, session);
    if (std::ranges::count(plan.views, old->id, &Object::id) > 0) {
      fail(sqlstate::invalid_object_definition, R"(view "{}" would read itself)", name);
    }
  } else {
    claim_name(session, name_space, name);
    initialize(view, session, name_space, name);
  }
}

bool is_on(const ast::Option& option) try {
  Arena arena;
  return parse_text(TypeId::boolean, option.value.value_or("true"), {}, arena).boolean();
} catch (const SqlError&) {
  fail(sqlstate::invalid_parameter_value, R"(invalid value for boolean option "{}": {})", option.name,
       option.value.value());
}

void apply_options(StoredView& view, ast::List<ast::Option> options, bool resets) {
  for (const ast::Option& option : options) {
    if (option.name != "security_barrier") unsupported(fmt::format("the option {} of a view", option.name));
    view.is_security_barrier = !resets && is_on(option);
  }
}

}  // namespace

StoredView define_view(const ast::CreateViewStmt& statement, Execution& execution,
                       absl::FunctionRef<void(StoredView&, const Plan&)> place) {
  SessionState& session = execution.session();
  if (statement.query.size() > max_query_bytes) {
    fail(sqlstate::program_limit_exceeded, "the query of a view can have at most {} bytes", max_query_bytes);
  }
  StoredView view;
  apply_options(view, statement.options, /*resets=*/false);
  view.query = with_fixed_literals(statement.query, execution);
  const ParseTree tree(view.query);
  const std::unique_ptr<Analysis> analysis = analyze(select_in(tree), session);
  // The rest is checked whenever the view is read, but then no name is looked up.
  for (const Requirement& needed : analysis->plan.requirements) {
    if (needed.object->kind() == ObjectKind::name_space) session.rights.require(needed);
  }
  require_no_fixed_rows(analysis->planner);
  view.is_mergeable = is_mergeable(select_in(tree), session);
  for (const TypeBinding& binding : analysis->uses.types) lock_type(session, binding.type);
  add_columns(view, analysis->columns, statement.columns, execution.schema());
  for (const ViewColumn& column : view.columns) require_right_to_use({column.type, column.domain}, session);

  place(view, analysis->plan);
  record_uses(view, *analysis);
  return view;
}

void create_view(const ast::CreateViewStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  session.catalog.store(define_view(statement, execution, [&](StoredView& view, const Plan& plan) {
    place_view(statement, session, view, plan);
  }));
}

void set_view_options(const StoredView& view, ast::List<ast::AlterAction> actions, SessionState& session) {
  StoredView changed = view;
  for (const ast::AlterAction& action : actions) {
    const auto* set = action.as<ast::SetStorageOptions>();
    if (set == nullptr || set->is_unlogged) unsupported("this change of a view");
    apply_options(changed, set->options, set->resets);
  }
  session.catalog.lock(view.id, LockMode::exclusive);
  session.catalog.store(std::move(changed));
}

size_t view_column(const StoredView& view, std::string_view name) {
  const auto found = std::ranges::find(view.columns, name, &ViewColumn::name);
  if (found != view.columns.end()) return found - view.columns.begin();
  fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", name, view.name);
}

void rename_view_column(const StoredView& view, const ast::Rename& rename, SessionState& session) {
  StoredView renamed = view;
  renamed.columns[view_column(view, rename.old_name)].name = rename.new_name;
  require_unused_name(view, rename.new_name);
  require_changeable_columns(view, session);
  session.catalog.lock(view.id, LockMode::exclusive);
  session.catalog.store(std::move(renamed));
}

}  // namespace spillway::sql
