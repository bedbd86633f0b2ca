#include "sql/planner/from_clause.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "sql/executor/operators/streaming.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/estimator.h"
#include "sql/planner/memoization.h"
#include "sql/planner/row_sources.h"
#include "sql/planner/select.h"
#include "sql/planner/subquery_lookahead.h"
#include "sql/planner/system_relations.h"
#include "sql/planner/views.h"
#include "sql/planner/with.h"

namespace spillway::sql {
namespace {

NamedValues output_of(const BoundQuery& query, Arena& arena) {
  NamedValues columns;
  for (const ResultColumn& column : query.columns) {
    const Slot slot = query.first + static_cast<Slot>(columns.size());
    const Expression* value = make_column(slot, column.type, column.name, arena);
    columns.push_back({column.name, as_output(value, column, arena), column.table_oid, column.column_number});
  }
  return columns;
}

std::vector<std::string_view> shared_names(const ast::JoinRef& join, const Names& left, const Names& right) {
  std::vector<std::string_view> names(join.using_columns.begin(), join.using_columns.end());
  if (!join.natural) return names;
  for (const NamedValue& column : left.columns()) {
    if (!column.is_hidden && right.find({}, column.name) != nullptr) names.emplace_back(column.name);
  }
  return names;
}

const NamedValue& using_column(const Names& side, std::string_view name) {
  if (const NamedValue* column = side.find({}, name)) return *column;
  fail(sqlstate::undefined_column, R"(column "{}" specified in USING clause does not exist in both tables)",
       name);
}

}  // namespace

RelationSet JoinGroup::members() const {
  RelationSet all = 0;
  for (const JoinItem& item : items) all |= item.members;
  return all;
}

Conditions JoinGroup::conditions_of_all_rows() const {
  Conditions all;
  for (const JoinItem& item : items) {
    if (!item.sides.empty())
      std::ranges::copy(item.sides[0].conditions_of_all_rows(), std::back_inserter(all));
  }
  std::ranges::copy(conditions, std::back_inserter(all));
  return all;
}

void JoinGroup::merge(JoinGroup other) {
  std::ranges::move(other.items, std::back_inserter(items));
  conditions.insert(conditions.end(), other.conditions.begin(), other.conditions.end());
}

void FromClause::add(Part part) {
  names_.add(part.names);
  group_.merge(std::move(part.group));
}

void FromClause::add_unnamed(BoundPointer query) { add(add_query(std::move(query), "*", {})); }

void FromClause::add_semi_join(SemiJoin join) {
  group_.merge(add_query(std::move(join.query), {}, {}).group);
  group_.items.back().kind = join.kind;
  group_.items.back().on = std::move(join.on);
}

void FromClause::add_left_join(BoundPointer outer, BoundPointer inner, const Conditions& on) {
  JoinGroup left = add_query(std::move(outer), {}, {}).group;
  JoinGroup right = add_query(std::move(inner), {}, {}).group;
  right.conditions = on;
  group_.items.push_back(
      {.members = left.members() | right.members(), .sides = {std::move(left), std::move(right)}});
  // The two were bound earlier, so the queries that enclose us now say nothing about them.
  for (Relation& relation : relations_) relation.is_uncorrelated = false;
}

Conditions FromClause::take_conditions(absl::FunctionRef<bool(Slot)> is_read) {
  Conditions taken;
  for (const Expression* condition : std::exchange(group_.conditions, {}))
    (reads_column(*condition, is_read) ? taken : group_.conditions).push_back(condition);
  return taken;
}

void FromClause::add_target(const TableSlots& slots, std::string alias) {
  const Table& table = *slots.table;
  add(add_relation({std::move(alias), slots.first, TableSlots::count(table), &table},
                   columns_of(table, slots.first, planner_.arena())));
}

void FromClause::join_target(const TableSlots& slots, std::string alias, const Expression* on,
                             bool keeps_unmatched) {
  JoinGroup source = std::exchange(group_, {});
  add_target(slots, std::move(alias));
  add_condition(on);
  if (!keeps_unmatched) return group_.merge(std::move(source));
  JoinGroup target = std::exchange(group_, {});
  group_.items.push_back(
      {.members = source.members() | target.members(), .sides = {std::move(source), std::move(target)}});
}

const Relation* FromClause::relation_holding(Slot slot) const {
  const auto found =
      std::ranges::find_if(relations_, [&](const Relation& relation) { return relation.holds(slot); });
  return found == relations_.end() ? nullptr : &*found;
}

std::optional<SlotOrigin> FromClause::origin_of(const Expression& value) const {
  const Relation* relation = value.kind == ExpressionKind::column ? relation_holding(value.index) : nullptr;
  return relation == nullptr ? std::nullopt : std::optional(relation->origin_of(value.index));
}

std::optional<double> FromClause::distinct_values(const Expression& value) const {
  const Relation* relation = value.kind == ExpressionKind::column ? relation_holding(value.index) : nullptr;
  return relation != nullptr && relation->query && relation->has_column(value.index)
             ? relation->query->distinct_values(value.index - relation->first)
             : planner_.estimator().distinct_values(value);
}

RelationSet FromClause::relations_holding(Slot slot) const {
  RelationSet found = 0;
  for (size_t i = 0; i < relations_.size(); ++i) {
    if (relations_[i].holds(slot)) found |= RelationSet{1} << i;
  }
  return found;
}

RelationSet FromClause::relations_in(const Expression& expression) const {
  RelationSet found = 0;
  sql::visit(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) found |= relations_holding(node.index);
    return node.depends_on.columns;
  });
  return found;
}

RelationSet FromClause::needed_by(RelationSet members) const {
  RelationSet needed = 0;
  for (size_t i = 0; i < relations_.size(); ++i) {
    if ((members >> i & 1) != 0) needed |= relations_[i].needs;
  }
  return needed & ~members;
}

std::vector<Slot> FromClause::used_slots(RelationSet members) const {
  std::vector<Slot> slots;
  for (size_t i = 0; i < relations_.size(); ++i) {
    if ((members >> i & 1) == 0) continue;
    for (Slot slot = relations_[i].first; relations_[i].has_column(slot); ++slot) {
      if (planner_.is_used(slot)) slots.push_back(slot);
    }
    if (const std::optional<Slot> witness = relations_[i].witness; witness && planner_.is_used(*witness))
      slots.push_back(*witness);
  }
  return slots;
}

FromClause::Part FromClause::read(const ast::FromItem& item) {
  return item.visit([this](const auto& content) { return read(content); });
}

FromClause::Part FromClause::read(const ast::SubqueryRef& subselect) {
  if (!subselect.lateral) return add_query(bind_query(*subselect.select, planner_), {}, subselect.alias);
  return beside_left_items([&] { return read_lateral(subselect); });
}

FromClause::Part FromClause::read_lateral(const ast::SubqueryRef& subselect) {
  const ast::SelectStmt& select = *subselect.select;
  const std::shared_ptr<BoundSelect> query = bind_query(select, planner_);
  const EnclosingQuery passed = planner_.enclosing_queries().back();
  const bool may_rewrite = !passed.arguments.empty() && !select.distinct && select.order_by.empty() &&
                           !query->columns.empty() && around_ == nullptr &&
                           planner_.view_context().uses == nullptr;
  if (std::optional<Part> part = may_rewrite ? as_computed_columns(*query, subselect.alias) : std::nullopt)
    return *std::move(part);

  // One that reads the items to its left only in its WHERE is a plain join.
  const size_t width = query->columns.size();
  std::optional<Conditions> on =
      may_rewrite && may_join_on(passed.arguments) ? query->decorrelate(passed, width) : std::nullopt;
  if (!on) {
    PlannedQuery planned = plan_whole(query);
    if (select.values.empty()) memoize(planned.root, planned.entries, {planned.first, width}, planner_);
    return add_lateral(std::move(planned), {}, subselect.alias);
  }
  NamedValues columns = output_of(*query, planner_.arena());
  columns.resize(width);
  Part part = add_relation({.first = query->first, .width = query->columns.size(), .query = query},
                           std::move(columns), subselect.alias);
  for (const Expression* test : *on) planner_.mark_used(*test);
  part.group.conditions = *std::move(on);
  note_lateral_inputs(passed.arguments);
  return part;
}

// LATERAL (SELECT cents / 50 AS fee) adds no relation, only a name for a value.
std::optional<FromClause::Part> FromClause::as_computed_columns(const BoundSelect& query,
                                                                const ast::Alias& alias) {
  const EnclosingQuery& passed = planner_.enclosing_queries().back();
  const auto is_of_outer_query = [&](const Expression* argument) { return relations_in(*argument) == 0; };
  if (keeps_columns_apart_ || is_on_nullable_side_ || is_right_of_outer_join_ || is_left_of_join_ ||
      std::ranges::any_of(passed.arguments, is_of_outer_query))
    return std::nullopt;
  const std::optional<Conditions> values = query.outputs_over_arguments(passed);
  if (!values) return std::nullopt;
  NamedValues columns = output_of(query, planner_.arena());
  for (size_t i = 0; i < columns.size(); ++i) {
    if ((*values)[i]->type != columns[i].value->type) return std::nullopt;  // Folding has changed a modifier.
    columns[i].value = as_output((*values)[i], query.columns[i], planner_.arena());
  }
  rename_columns(columns, alias);
  return Part{.names = {std::string(alias.name), std::move(columns)}};
}

// The ON of a left join can name only its two sides.
bool FromClause::may_join_on(Expressions arguments) const {
  if (!is_on_nullable_side_ && !is_right_of_outer_join_) return true;
  return left_of_subquery_ != 0 && std::ranges::all_of(arguments, [&](const Expression* argument) {
           return relations_in(*argument) != 0 && (relations_in(*argument) & ~left_of_subquery_) == 0;
         });
}

FromClause::Part FromClause::read(const ast::FunctionRef& function) {
  bool is_scalar = false;
  Type row_type;
  Part part = beside_left_items([&] {
    TableFunction planned = plan_table_function(function, planner_);
    is_scalar = planned.is_scalar;
    row_type = planned.row_type;
    if (ViewUses* uses = planner_.view_context().uses; uses != nullptr && function.position != 0)
      uses->calls_in_from[function.position - 1] = {!function.alias.name.empty(), planned.call_types,
                                                    ast::column_name({function.call})};
    return add_lateral(std::move(planned.query), ast::column_name({function.call}), function.alias);
  });
  if (row_type.has_named_rows()) name_fields(part.names, function, row_type);
  if (is_scalar || (!planner_.has_standard_rows() && part.names.columns().size() == 1))
    part.names.set_shape(Names::Shape::scalar);
  return part;
}

// The function gives the present fields of its rows, of which a view may know fewer, or by other names.
void FromClause::name_fields(Names& names, const ast::FunctionRef& function, Type row_type) {
  const auto named_as = [&](const std::vector<CompositeField>& fields) {
    NamedValues columns(names.columns().begin(), names.columns().begin() + std::ssize(fields));
    for (size_t i = 0; i < fields.size(); ++i) columns[i].name = fields[i].name;
    return columns;
  };
  NamedValues present = named_as(planner_.row_fields(row_type));
  NamedValues written = named_as(planner_.written_fields(row_type));
  if (function.with_ordinality) {
    written.push_back(names.columns().back());
    written.back().name = "ordinality";
  }
  rename_columns(written, function.alias);
  names = {names.aliases().front(), std::move(written)};
  if (function.with_ordinality) return;
  names.set_row_type(row_type);
  keep_present_columns(names, std::move(present));
}

// A LATERAL item is read like a correlated subquery, whose outer query is all that stands to its left.
FromClause::Part FromClause::beside_left_items(absl::FunctionRef<Part()> read_item) {
  Names to_the_left = names_;
  for (const Names* side : left_sides_) to_the_left.add(*side);
  planner_.enclosing_queries().push_back({&to_the_left, /*is_lateral=*/true});
  const absl::Cleanup leave = [&] { planner_.enclosing_queries().pop_back(); };
  return read_item();
}

void FromClause::note_lateral_inputs(Expressions values) {
  for (const Expression* value : values) {
    sql::visit(*value, [&](const Expression& node) {
      const Relation* holder = node.kind == ExpressionKind::column ? relation_holding(node.index) : nullptr;
      if (holder != nullptr && holder->table != nullptr) lateral_inputs_.push_back(&node);
      return true;
    });
  }
}

FromClause::Part FromClause::add_lateral(PlannedQuery query, std::string name, const ast::Alias& alias) {
  const EnclosingQuery& own = planner_.enclosing_queries().back();
  std::vector<Assignment> arguments;
  RelationSet needs = 0;
  for (const Expression* argument : own.arguments) {
    for (const FromClause* outer = around_; outer != nullptr; outer = outer->around_) {
      if (outer->relations_in(*argument) != 0) unsupported("a LATERAL reference out of a FULL JOIN");
    }
    arguments.push_back({own.argument_slots[arguments.size()], argument});
    needs |= relations_in(*argument);
  }
  note_lateral_inputs(own.arguments);
  query.entries =
      over_arguments(std::move(query.entries), own.argument_slots, own.arguments, planner_.arena());
  query.root = with_arguments(std::move(query.root), std::move(arguments));
  Part part = add_query(std::move(query), std::move(name), alias);
  relations_.back().needs = needs;
  return part;
}

FromClause::Part FromClause::read(const ast::JoinRef& join) {
  if (join.kind == ast::JoinRef::Kind::full) return read_full_join(join);
  const bool is_nullable = is_on_nullable_side_;
  is_on_nullable_side_ = is_nullable || join.kind == ast::JoinRef::Kind::right;
  is_left_of_join_ = true;
  Part left = read(join.left);
  is_left_of_join_ = false;
  is_on_nullable_side_ = is_nullable || join.kind == ast::JoinRef::Kind::left;
  left_sides_.push_back(&left.names);
  const bool was_right = std::exchange(is_right_of_outer_join_,
                                       is_right_of_outer_join_ || join.kind != ast::JoinRef::Kind::inner);
  const bool is_subquery = join.kind == ast::JoinRef::Kind::left && join.right.is<ast::SubqueryRef>();
  if (is_subquery) left_of_subquery_ = left.group.members();
  Part right = read(join.right);
  left_of_subquery_ = 0;
  is_right_of_outer_join_ = was_right;
  left_sides_.pop_back();
  is_on_nullable_side_ = is_nullable;
  if (join.kind == ast::JoinRef::Kind::right &&
      (needed_by(right.group.members()) & left.group.members()) != 0) {
    fail(sqlstate::invalid_column_reference,
         "a LATERAL item cannot refer to the left side of its RIGHT JOIN");
  }

  Relation* const nullable =
      join.kind == ast::JoinRef::Kind::inner
          ? nullptr
          : (join.kind == ast::JoinRef::Kind::right ? left : right).group.items.front().relation;
  const auto count_uses = [&] { return planner_.count_uses(nullable->first, nullable->width); };
  // A view that is being defined must know every column that it reads.
  const bool was_unread =
      nullable != nullptr && (count_uses() == 0 || is_subquery) && planner_.view_context().uses == nullptr;
  const auto names_of_both = [&] {
    Names both = left.names;
    both.add(right.names);
    return both;
  };
  Conditions on{Clause(planner_, names_of_both(), "JOIN/ON").bind_condition(join.on)};
  // Only now, since ON may be tested within a scan, before that has set its witness.
  if (join.kind == ast::JoinRef::Kind::left) make_nullable(right);
  if (join.kind == ast::JoinRef::Kind::right) make_nullable(left);
  Part joined{.names = names_of_both()};
  joined.names.replace_unqualified(merge_columns(join, left.names, right.names, on));

  if (join.kind == ast::JoinRef::Kind::right) std::swap(left, right);
  for (const Expression* condition : on) add_condition(condition, right.group);
  if (join.kind == ast::JoinRef::Kind::inner) {
    joined.group = std::move(left.group);
    joined.group.merge(std::move(right.group));
    return joined;
  }
  note_lateral_inputs(right.group.conditions);
  if (was_unread) nullable->uses_by_own_join = count_uses();
  joined.group.items.push_back({.members = left.group.members() | right.group.members(),
                                .sides = {std::move(left.group), std::move(right.group)}});
  return joined;
}

// One of its relations that has a row whenever the side has one stands witness for it.
void FromClause::make_nullable(Part& side) {
  Relation& relation = relations_.at(std::countr_zero(side.group.members() & ~nullable_));
  relation.witness = planner_.add_slots(1);
  side.names.set_witness(make_column(*relation.witness, TypeId::boolean, "found", planner_.arena()));
  nullable_ |= side.group.members();
}

// The columns of a join: one for each name in USING, and then all the others.
NamedValues FromClause::merge_columns(const ast::JoinRef& join, const Names& left, const Names& right,
                                      Conditions& equalities) {
  const std::vector<std::string_view> shared = shared_names(join, left, right);
  NamedValues columns;
  for (const std::string_view name : shared) {
    if (find_named(columns, name) != nullptr) {
      fail(sqlstate::duplicate_column, R"(column name "{}" appears more than once in USING clause)", name);
    }
    for (const Names* side : {&left, &right}) planner_.note_read(using_column(*side, name));
    const Expression* left_value = using_column(left, name).value;
    const Expression* right_value = using_column(right, name).value;
    const Expression* unified[] = {left_value, right_value};
    const Type type = planner_.binder().unify(unified, "JOIN/USING");
    equalities.push_back(planner_.binder().apply_operator("=", left_value, right_value));
    planner_.mark_used(*equalities.back());
    if (join.kind == ast::JoinRef::Kind::full) {
      const Expression* either = make_coalesce(type, unified, planner_.arena());
      columns.push_back({std::string(name), with_domains(either, common_domains(unified), planner_.arena())});
      continue;
    }
    // An inner join shows the side that needs no conversion: of 1 and 1.00, the numeric.
    const bool shows_right = join.kind == ast::JoinRef::Kind::inner
                                 ? left_value->type != type && right_value->type == type
                                 : join.kind == ast::JoinRef::Kind::right;
    const NamedValue& shown = using_column(shows_right ? right : left, name);
    const Expression* const value =
        with_domains(unified[shows_right ? 1 : 0], common_domains(unified), planner_.arena());
    columns.push_back(value == shown.value ? shown : NamedValue{std::string(name), value});
  }
  for (const Names* side : {&left, &right}) {
    std::ranges::copy_if(side->columns(), std::back_inserter(columns), [&](const NamedValue& column) {
      return std::ranges::count(shared, column.name) == 0;
    });
  }
  return columns;
}

FromClause::Part FromClause::add_query(BoundPointer query, std::string name, const ast::Alias& alias) {
  NamedValues columns = output_of(*query, planner_.arena());
  Relation relation{.alias = std::move(name), .first = query->first, .width = columns.size()};
  relation.query = std::move(query);
  return add_relation(std::move(relation), std::move(columns), alias);
}

FromClause::Part FromClause::add_relation(Relation relation, NamedValues columns, const ast::Alias& alias) {
  if (relations_.size() == max_relations) {
    fail(sqlstate::statement_too_complex, "a query may join at most {} tables", max_relations);
  }
  if (!alias.name.empty()) relation.alias = alias.name;
  relation.is_uncorrelated =
      relation.table != nullptr || (!planner_.may_vary() && planner_.side_effects() == 0);
  if (relation.table != nullptr) planner_.estimator().add_table(relation.table_slots());
  rename_columns(columns, alias);

  Part part{.names = {relation.alias, std::move(columns)}};
  const RelationSet member = RelationSet{1} << relations_.size();
  part.group.items.push_back({member, &relations_.emplace_back(std::move(relation))});
  return part;
}

void FromClause::rename_columns(NamedValues& columns, const ast::Alias& alias) {
  if (alias.columns.size() > columns.size()) {
    fail(sqlstate::invalid_column_reference,
         R"(table "{}" has {} columns available but {} columns specified)", alias.name, columns.size(),
         alias.columns.size());
  }
  for (size_t i = 0; i < alias.columns.size(); ++i) columns[i].name = alias.columns[i];
}

void FromClause::add_condition(const Expression* condition, JoinGroup& group) {
  if (condition == nullptr) return;
  for (const Expression* conjunct : conjuncts_of(*planner_.fold(condition))) {
    group.conditions.push_back(conjunct);
  }
}

}  // namespace spillway::sql
