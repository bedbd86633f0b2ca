#include "sql/planner/clause.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/catalog/user_type.h"
#include "sql/executor/query.h"
#include "sql/executor/system_catalog.h"
#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/grouping.h"
#include "sql/planner/memoization.h"
#include "sql/planner/select.h"
#include "sql/planner/session_functions.h"
#include "sql/planner/set_calls.h"
#include "sql/planner/stored_aggregates.h"
#include "sql/planner/stored_calls.h"
#include "sql/planner/subquery_lookahead.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/variables.h"
#include "sql/planner/views.h"
#include "sql/planner/windows.h"

namespace spillway::sql {

namespace {

// Outside views, the bare name of a subquery or of the target of a write has the type of the relation whose
// columns it has.
Type row_type_of(const Names& names, const ast::Star& star, std::span<const RowMember> members,
                 Planner& planner) {
  if (!planner.has_standard_rows()) return TypeId::record;
  const std::string_view table = star.table;
  // Stored text has a star for a bare name that a column hides, or once hid.
  const bool is_bare_name = star.position == 0 || star.is_stored;
  if (const Type own = names.row_type_of(table);
      own.has_named_rows() || !is_bare_name || planner.view_context().outer != nullptr)
    return own;
  const std::span<const NamedValue> columns = names.columns(table);
  const Type named{TypeId::record, columns.empty() ? 0 : static_cast<int32_t>(columns.front().table_oid)};
  const auto is_same = [](const CompositeField& field, const RowMember& member) {
    return field.name == member.name && field.type == member.value->type;
  };
  return named.has_named_rows() && std::ranges::equal(planner.row_fields(named), members, is_same)
             ? named
             : TypeId::record;
}

std::string_view table_named_by(const ast::Expr& row) {
  return row.is<ast::Star>() ? row.as<ast::Star>()->table : row.as<ast::ColumnRef>()->column;
}

}  // namespace

const Expression* Clause::bind(const ast::Expr& node) {
  if (ViewUses* uses = planner_.view_context().uses) uses->note_literals_in(node);
  const Expression* value = planner_.binder().bind(node, *this);
  planner_.note_if_volatile(value);
  return value;
}

const Expression* Clause::bind_condition(const ast::Expr* node) {
  return node == nullptr ? nullptr : planner_.binder().require(bind(*node), TypeId::boolean, title_);
}

NamedValues Clause::bind_targets(ast::List<ast::SelectItem> targets) {
  NamedValues bound;
  ViewUses* const uses = planner_.view_context().uses;
  for (const ast::SelectItem& target : targets) {
    if (const auto* star = target.value->as<ast::Star>()) {
      expand_star(star->table, bound);
      if (uses != nullptr) uses->note_star(*star, names_);
    } else if (const auto* field = target.value->as<ast::FieldSelect>();
               field != nullptr && field->field.empty()) {
      expand_row(target, bound);
    } else {
      const size_t changed_names = uses == nullptr ? 0 : uses->changed_names;
      const Expression* value = bind(*target.value);
      if (uses != nullptr && uses->changed_names > changed_names && target.alias.empty())
        uses->implied_aliases[target.position - 1] = column_name(target);
      const auto source = std::ranges::find(names_.columns(), value, &NamedValue::value);
      bound.push_back(source == names_.columns().end() ? NamedValue{.value = value} : *source);
      bound.back().name = column_name(target);
      bound.back().is_hidden = false;
    }
    limit_list(bound.size(), "target lists");
  }
  return bound;
}

void Clause::expand_row(const ast::SelectItem& entry, NamedValues& targets) {
  const ast::Expr& written = *entry.value->as<ast::FieldSelect>()->row;
  const Expression* row = with_written_fields(written, bind(written));
  if (ViewUses* uses = planner_.view_context().uses) {
    if (written_row(written)) {
      uses->note_star(entry, table_named_by(written), *names_with_table(table_named_by(written)));
    } else {
      uses->expanded_rows[entry.position - 1] = row->type;
    }
  }
  const std::vector<CompositeField> fields = planner_.binder().fields_in(*row);
  if (fields.empty()) fail(sqlstate::wrong_object_type, "record type has not been registered");
  for (size_t i = 0; i < fields.size(); ++i)
    targets.push_back({std::string(fields[i].name), make_field(row, i, fields[i], planner_.arena())});
}

void Clause::expand_star(std::string_view table, NamedValues& targets) {
  if (variables() != nullptr && names_with_table(table) == nullptr) {
    if (const auto members = variables()->expand(table, planner_.arena())) {
      for (const RowMember& member : *members) targets.push_back({std::string(member.name), member.value});
      return;
    }
  }
  if (table.empty() && names_.empty()) {
    fail(sqlstate::syntax_error, "SELECT * with no tables specified is not valid");
  }
  reject(!table.empty() && !names_.has_table(table) && is_outer_table(table), "a star of an outer query");
  for (const NamedValue& column : names_.columns(table)) {
    if (column.is_hidden) continue;
    planner_.note_read(column);
    targets.push_back(column);
  }
}

bool Clause::is_outer_table(std::string_view table) const {
  return std::ranges::any_of(planner_.enclosing_queries(),
                             [&](const EnclosingQuery& query) { return query.names->has_table(table); });
}

const Names* Clause::names_with_table(std::string_view table) const {
  if (names_.has_table(table)) return &names_;
  for (size_t level = planner_.enclosing_queries().size(); level-- > 0;) {
    const Names* names = planner_.enclosing_queries()[level].names;
    if (names->has_table(table)) return names;
  }
  return nullptr;
}

std::optional<std::vector<RowMember>> Clause::whole_row(const ast::Expr& node) {
  std::optional<std::vector<RowMember>> members = written_row(node);
  if (ViewUses* uses = planner_.view_context().uses; uses != nullptr && members && node.is<ast::Star>())
    uses->note_star(*node.as<ast::Star>(), *names_with_table(table_named_by(node)));
  return members;
}

bool Clause::expands_when_compared(const ast::Star& star) {
  if (planner_.has_standard_rows()) return true;
  if (ViewUses* uses = planner_.view_context().uses; uses != nullptr && star.position != 0)
    uses->unexpanded_stars.insert(star.position - 1);
  return false;
}

std::optional<std::vector<RowMember>> Clause::written_row(const ast::Expr& node) {
  std::string_view table;
  if (const auto* star = node.as<ast::Star>()) table = star->table;
  if (const auto* name = node.as<ast::ColumnRef>(); name != nullptr && name->table.empty()) {
    if (!has_column({}, name->column)) table = name->column;
  }
  const Names* names = table.empty() ? nullptr : names_with_table(table);
  if (names == nullptr && node.is<ast::Star>() && variables() != nullptr)
    return variables()->expand(table, planner_.arena());
  if (names == nullptr || (names->shape_of(table) == Names::Shape::scalar && !node.is<ast::Star>()))
    return std::nullopt;
  std::vector<RowMember> members;
  for (const NamedValue& each : names->columns(table)) {
    if (each.is_hidden) continue;
    planner_.note_read(each);
    members.push_back({each.name, pass_from(*names, each.value, each.name)});
  }
  return members;
}

std::optional<std::vector<RowMember>> Clause::row_value(const ast::Expr& node) {
  const ViewUses* const uses = planner_.view_context().uses;
  if (uses == nullptr || !uses->blanks_whole_rows) return present_row(node);
  std::optional<std::vector<RowMember>> members;
  planner_.without_marking([&] { members = present_row(node); });
  if (!members) return members;
  for (RowMember& member : *members)
    member.value = make_constant(member.value->type, Value::null(), planner_.arena());
  return members;
}

std::optional<std::vector<RowMember>> Clause::present_row(const ast::Expr& node) {
  std::optional<std::vector<RowMember>> written = written_row(node);
  const Names* names = written ? names_with_table(table_named_by(node)) : nullptr;
  if (names != nullptr && names->shape_of(table_named_by(node)) == Names::Shape::scalar) return std::nullopt;
  if (!written || names == nullptr || names->present_columns(table_named_by(node)).empty()) return written;

  std::vector<RowMember> members;
  for (const NamedValue& column : names->present_columns(table_named_by(node))) {
    planner_.note_read(column);
    members.push_back({column.name, pass_from(*names, column.value, column.name)});
  }
  return members;
}

const Expression* Clause::table_value(const ast::Star& table) {
  const ast::Expr node{{&table}};
  const Names* names = table.table.empty() ? nullptr : names_with_table(table.table);
  const std::optional<std::vector<RowMember>> members = row_value(node);
  if (!members)
    return names == nullptr ? nullptr : table_column(table.table, names->columns(table.table).front().name);
  const Type type = names == nullptr ? TypeId::record : row_type_of(*names, table, *members, planner_);
  return make_only_if(row_witness(node), make_row_of(*members, type, planner_.arena()), planner_.arena());
}

void Clause::note_bare_name(const ast::ColumnRef& name) {
  ViewUses* const uses = planner_.view_context().uses;
  if (uses == nullptr || planner_.has_standard_rows() || has_column({}, name.column)) return;
  const Names* names = names_with_table(name.column);
  if (names == nullptr || names->shape_of(name.column) != Names::Shape::scalar) return;
  uses->sole_columns[name.position - 1] = names->select_list(name.column);
  ++uses->changed_names;
}

const Expression* Clause::with_written_fields(const ast::Expr& node, const Expression* row) {
  const Names* names =
      node.is<ast::Star>() || node.is<ast::ColumnRef>() ? names_with_table(table_named_by(node)) : nullptr;
  if (names == nullptr || names->present_columns(table_named_by(node)).empty()) return row;
  const std::optional<std::vector<RowMember>> members = written_row(node);
  return members ? make_anonymous_row(*members, planner_.arena()) : row;
}

const Expression* Clause::row_witness(const ast::Expr& node) {
  const std::string_view table = table_named_by(node);
  const Names* names = names_with_table(table);
  const Expression* witness = names == nullptr ? nullptr : names->witness_of(table);
  return witness == nullptr ? nullptr : pass_from(*names, witness, witness->name);
}

// At no level, if they are the names of this query.
const Expression* Clause::pass_from(const Names& names, const Expression* value, std::string_view name) {
  const auto& enclosing = planner_.enclosing_queries();
  return planner_.pass_inward(
      value, name, std::ranges::find(enclosing, &names, &EnclosingQuery::names) - enclosing.begin());
}

const Expression* Clause::constrain(const Expression* value, uint32_t domain) {
  if (const auto* defined = planner_.schema().find<UserType>(ObjectId{domain}))
    value = make_cast(value, defined->type, Coercion::assignment, planner_.arena());
  const Expression* passes = plan_domain_rules(ObjectId{domain}, value, planner_);
  if (passes == nullptr) return value;
  reject(value->depends_on.is_volatile, "a cast of a volatile value to a domain with constraints");
  return make_case(value->type, std::array{passes, value, value}, planner_.arena());
}

Variables* Clause::variables() const {
  return planner_.view_context().outer == nullptr ? planner_.variables() : nullptr;
}

bool Clause::has_column(std::string_view table, std::string_view name) const {
  const auto has_it = [&](const EnclosingQuery& query) { return query.names->find(table, name) != nullptr; };
  return names_.find(table, name) != nullptr || std::ranges::any_of(planner_.enclosing_queries(), has_it);
}

// Null if the name does not mean one.
const Expression* Clause::variable(std::string_view qualifier, std::string_view name) {
  using enum Variables::Precedence;
  const bool is_column = has_column(qualifier, name);
  if (is_column && variables()->precedence() == Variables::Precedence::column) return nullptr;
  const std::array parts{qualifier, name};
  const Expression* found =
      variables()->find(std::span(parts).subspan(qualifier.empty() ? 1 : 0), is_column, planner_.arena());
  if (found == nullptr || !is_column || variables()->precedence() != neither) return found;
  SqlError error(sqlstate::ambiguous_column, fmt::format(R"(column reference "{}{}{}" is ambiguous)",
                                                         qualifier, qualifier.empty() ? "" : ".", name));
  error.detail = "It could refer to either a PL/pgSQL variable or a table column.";
  throw error;
}

const Expression* Clause::column(std::string_view table, std::string_view name) {
  const Expression* found = variables() == nullptr ? nullptr : variable(table, name);
  return found != nullptr ? found : table_column(table, name);
}

const Expression* Clause::table_column(std::string_view table, std::string_view name) {
  if (const NamedValue* found = names_.find(table, name)) {
    planner_.note_read(*found);
    return found->value;
  }
  std::vector<EnclosingQuery>& enclosing = planner_.enclosing_queries();
  bool has_table = names_.has_table(table);
  for (size_t level = enclosing.size(); level-- > 0 && (table.empty() || !has_table);) {
    if (const NamedValue* found = enclosing[level].names->find(table, name)) {
      planner_.note_read(*found);
      return planner_.pass_inward(found->value, found->name, level);
    }
    has_table = enclosing[level].names->has_table(table);
  }
  constexpr std::array<std::string_view, 6> system_columns = {"tableoid", "xmin", "cmin",
                                                              "xmax",     "cmax", "ctid"};
  reject(std::ranges::count(system_columns, name) > 0 && (table.empty() ? !names_.empty() : has_table),
         fmt::format("the system column {} in this place", name));
  if (table.empty()) {
    if (const Expression* row = table_value({name})) return row;
    fail(sqlstate::undefined_column, R"(column "{}" does not exist)", name);
  }
  if (!has_table) fail(sqlstate::undefined_table, R"(missing FROM-clause entry for table "{}")", table);
  fail(sqlstate::undefined_column, "column {}.{} does not exist", table, name);
}

const Expression* Clause::qualified_column(const ast::ColumnRef& name) {
  const auto value_among = [&](std::span<const NamedValue> columns) {
    const NamedValue* found = find_named(columns, name.column);
    if (found == nullptr)
      fail(sqlstate::undefined_column, "column {}.{} does not exist", name.table, name.column);
    planner_.note_read(*found);
    return found->value;
  };
  if (const auto columns = names_.columns_in(name.schema, name.table)) return value_among(*columns);
  for (size_t level = planner_.enclosing_queries().size(); level-- > 0;) {
    if (const auto columns = planner_.enclosing_queries()[level].names->columns_in(name.schema, name.table)) {
      return planner_.pass_inward(value_among(*columns), name.column, level);
    }
  }
  if (variables() != nullptr) {
    const std::array parts{name.schema, name.table, name.column};
    if (const Expression* field = variables()->find(parts, /*has_other_meaning=*/false, planner_.arena()))
      return field;
  }
  fail(sqlstate::undefined_table, R"(missing FROM-clause entry for table "{}")", name.table);
}

// In PostgreSQL such an aggregate belongs to the outer query.
bool Clause::has_only_outer_columns(Expressions values) const {
  bool has_outer = false;
  bool has_own = false;
  const auto classify = [&](const Expression& node) {
    const auto passes = [&](const EnclosingQuery& query) {
      return std::ranges::count(query.argument_slots, node.index) > 0;
    };
    if (node.kind == ExpressionKind::column) {
      (std::ranges::any_of(planner_.enclosing_queries(), passes) ? has_outer : has_own) = true;
    }
    return true;
  };
  for (const Expression* value : values) {
    if (value != nullptr) sql::visit(*value, classify);
  }
  return has_outer && !has_own;
}

void Clause::begin_aggregate() {
  const std::vector<EnclosingQuery>& enclosing = planner_.enclosing_queries();
  passed_before_aggregate_ = enclosing.empty() ? 0 : enclosing.back().arguments.size();
}

// The query around computes it, and passes its result in place of the columns that only it has used.
const Expression* Clause::outer_aggregate(AggregateCall call, std::optional<size_t> earlier_arguments) {
  std::vector<EnclosingQuery>& enclosing = planner_.enclosing_queries();
  reject(!earlier_arguments || enclosing.back().clause == nullptr,
         "this aggregate over the rows of an outer query");
  EnclosingQuery outer = std::move(enclosing.back());
  const auto over_outer_rows = [&](const Expression& node) -> const Expression* {
    reject(node.subquery != nullptr, "a subquery in an aggregate over the rows of an outer query");
    if (node.kind != ExpressionKind::column) return nullptr;
    return outer.arguments.at(std::ranges::find(outer.argument_slots, node.index) -
                              outer.argument_slots.begin());
  };
  const Expression* result = nullptr;
  {
    enclosing.pop_back();
    const absl::Cleanup return_inside = [&] { enclosing.push_back(std::move(outer)); };
    for (const Expression** part : {&call.argument, &call.filter}) {
      if (*part != nullptr) *part = rewrite(**part, planner_.arena(), over_outer_rows);
    }
    outer.arguments.resize(*earlier_arguments);
    outer.argument_slots.resize(*earlier_arguments);
    result = outer.clause->aggregate(call);
  }
  return planner_.pass_inward(result, result->name, enclosing.size() - 1);
}

const Expression* Clause::aggregate(const AggregateCall& call) {
  const std::optional<size_t> earlier_arguments = std::exchange(passed_before_aggregate_, std::nullopt);
  if (has_only_outer_columns(std::array{call.argument, call.filter}))
    return outer_aggregate(call, earlier_arguments);
  if (aggregates_ == nullptr) {
    fail(sqlstate::grouping_error, "aggregate functions are not allowed in {}", title_);
  }
  limit_list(aggregates_->size(), "the aggregates of a query");
  planner_.note_if_volatile(call.argument);
  planner_.note_if_volatile(call.filter);
  auto known = std::ranges::find_if(*aggregates_,
                                    [&](const Aggregate& other) { return equivalent(other.call, call); });
  if (known == aggregates_->end()) known = aggregates_->insert(known, {call, planner_.add_slots(1)});
  const std::string shown = call.argument->depends_on.none() ? "*" : label_of(*call.argument);
  return make_column(known->slot, call.type, fmt::format("{}({})", call.name, shown), planner_.arena());
}

PlannedSubquery Clause::subquery(const ast::SubqueryExpr& link) {
  return bind_subquery(*link.select, [&](const std::shared_ptr<BoundSelect>& query, InnerQuery& inner) {
    plan_subquery(link, *query, inner);
  });
}

void Clause::plan_subquery(const ast::SubqueryExpr& link, BoundSelect& query, InnerQuery& inner) {
  const bool is_exists = link.kind == ast::SubqueryExpr::Kind::exists;
  Joined rows = query.plan({.window = is_exists ? first_row_only() : RowWindow()});
  memoize(rows.root, rows.entries, {query.first, is_exists ? 0 : query.columns.size(), is_exists}, planner_);
  inner.set_root(
      planner_.subquery_lookahead().add(inner, planner_.enclosing_queries().back(), std::move(rows)));
}

PlannedSubquery Clause::bind_subquery(
    const ast::SelectStmt& select,
    absl::FunctionRef<void(const std::shared_ptr<BoundSelect>&, InnerQuery&)> plan) {
  limit_list(planner_.plan().subqueries.size(), "the subqueries of a statement");
  // Inside an aggregate it can take no other, whose result that one would read before it is there.
  planner_.enclosing_queries().push_back(
      {.names = &names_, .clause = passed_before_aggregate_ ? nullptr : this});
  const absl::Cleanup leave = [&] { planner_.enclosing_queries().pop_back(); };
  const std::shared_ptr<BoundSelect> query = bind_query(select, planner_);
  auto inner =
      std::make_unique<InnerQuery>(nullptr, query->first, planner_.enclosing_queries().back().argument_slots);
  plan(query, *inner);
  planner_.estimator().add_subquery(*inner, [query] { return query->estimate({}); });
  const EnclosingQuery& own = planner_.enclosing_queries().back();
  PlannedSubquery planned{inner.get(), {}, own.arguments, own.has_volatile_subquery};
  planner_.plan().subqueries.push_back(std::move(inner));
  for (const ResultColumn& column : query->columns) planned.column_types.push_back(column.type);
  if (!query->columns.empty()) {
    planned.domains = {query->columns.front().domain, query->columns.front().element_domain};
    planned.has_c_collation = query->columns.front().has_c_collation;
  }
  return planned;
}

const Expression* Clause::set_call(const SetCall& call) {
  planner_.note_if_volatile(call.call);
  if (sets_ != nullptr) return sets_->add(call);
  fail(sqlstate::feature_not_supported, "set-returning functions are not allowed in {}", title_);
}

const Expression* Clause::window_call(const WindowCall& call) {
  for (const Expression* argument : call.arguments) planner_.note_if_volatile(argument);
  for (const auto* keys : {&call.partition, &call.order}) {
    for (const OrderKey& key : *keys) planner_.note_if_volatile(key.value);
  }
  if (windows_ != nullptr) return windows_->add(call);
  fail(sqlstate::windowing_error, "window functions are not allowed in {}", title_);
}

std::span<const Routine> Clause::system_routines(const ast::ObjectName& name) {
  const std::optional<ObjectId> space =
      name.schema.empty() ? pg_catalog_id : system_namespace_named(name.schema);
  if (!space) return {};
  const std::span<const Routine> routines = planner_.plan().system_catalog->routines_named(*space, name.name);
  if (!routines.empty()) planner_.note_catalog_read();
  return routines;
}

const Expression* Clause::function(std::string_view name, Expressions arguments) {
  if (name != "grouping") return bind_session_function(name, arguments, planner_);
  reject(has_only_outer_columns(arguments), "GROUPING over the keys of an outer query");
  if (aggregates_ == nullptr)
    fail(sqlstate::grouping_error, "grouping operations are not allowed in {}", title_);
  return make_grouping_call(arguments, planner_.arena());
}

const Expression* Clause::stored_aggregate(const ast::FunctionCall& call,
                                           absl::FunctionRef<const Expression*(const ast::Expr&)> bind) {
  return bind_stored_aggregate(call, bind, planner_);
}

bool Clause::has_stored_functions(const ast::FunctionCall& call) {
  return !stored_candidates(call, planner_).empty();
}

bool Clause::prefers_stored_function(const ast::FunctionCall& call, Expressions arguments,
                                     std::span<const Routine> rivals) {
  return choose_stored_function(call, arguments, rivals, planner_) != nullptr;
}

const Expression* Clause::stored_call(const ast::FunctionCall& call, Expressions arguments,
                                      std::span<const Routine> rivals) {
  const StoredFunction* chosen = choose_stored_function(call, arguments, rivals, planner_);
  if (chosen == nullptr) return nullptr;
  if (chosen->is_procedure)
    fail(sqlstate::wrong_object_type, "{} is a procedure, and needs CALL", chosen->name);
  const Expression* node = make_stored_call(*chosen, call, arguments, *this, planner_);
  return chosen->returns_set ? with_domains(set_call({node, nullptr}), node->domains(), planner_.arena())
                             : node;
}

}  // namespace spillway::sql
