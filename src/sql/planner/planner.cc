#include "sql/planner/planner.h"

#include <algorithm>

#include "sql/catalog/user_type.h"
#include "sql/executor/system_catalog.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/subquery_lookahead.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

constexpr size_t max_slots = 1 << 16;

}  // namespace

Planner::Planner(Plan& plan, ParameterTypes& parameters, RunContext* run)
    : plan_(plan),
      parameters_(parameters),
      binder_(plan.arena, parameters, this, this),
      estimator_(std::make_unique<Estimator>(plan, run)),
      subquery_lookahead_(std::make_unique<SubqueryLookahead>(*this)) {
  if (const std::optional<ObjectId> database = plan.search_path.database())
    binder_.set_case_rules(case_rules_of(*plan.schema, *database));
}

Planner::~Planner() = default;

bool Planner::has_guessed() const { return estimator_->has_guessed(); }

const RelationBinding* Planner::binding_of(const ast::ObjectName& name) const {
  const StoredView* view = view_context_.view;
  if (view == nullptr) return nullptr;
  const auto found =
      std::ranges::find(view->bindings, static_cast<uint32_t>(name.position - 1), &RelationBinding::offset);
  if (found == view->bindings.end()) fail_damaged(*view);
  return &*found;
}

const Object& Planner::find_relation(const ast::ObjectName& name) const {
  if (const RelationBinding* binding = binding_of(name)) {
    const Object* bound = schema().holder_of(binding->relation);
    if (bound == nullptr) fail_damaged(*view_context_.view);
    return *bound;
  }
  require_usage_of(name.schema);
  const std::optional<ObjectId> space =
      plan_.system_catalog->namespace_of(name.schema, name.name, plan_.search_path, schema());
  const Object* holder = space ? schema().holder_of(*space, name.name) : nullptr;
  if (holder == nullptr) fail_undefined_table(name);
  if (holder->name != name.name) fail(sqlstate::wrong_object_type, R"("{}" is an index)", name.name);
  if (const auto* table = holder->as<Table>())
    reject(name.is_only && table->is_partitioned(), "ONLY before a partitioned table");
  if (name.schema.empty()) plan_.found_by_path.insert(holder);
  return *holder;
}

EnumCatalog::Definition Planner::enum_of(Type type) const { return enum_in(schema(), type); }

const EnumLabel* Planner::find_literal(Type type, std::string_view text) const {
  if (view_context_.outer != nullptr) return find_label(type, text);  // A view's text follows each renaming.
  check_for_interrupts(static_cast<int32_t>(plan_.enum_literals.size()));
  for (const EnumLiteral& literal : plan_.enum_literals) {
    if (literal.type != type || literal.label.text != text) continue;
    if (const EnumLabel* label = present_label(schema(), literal)) return label;
  }
  const EnumLabel* label = find_label(type, text);
  if (label != nullptr) plan_.enum_literals.push_back({type, *label});
  return label;
}

std::vector<CompositeField> Planner::row_fields(Type type) const { return row_fields_in(schema(), type); }

NamedType Planner::find_type(const ast::TypeName& written) {
  const auto offset = static_cast<uint32_t>(written.name.position - 1);
  const Object* found = nullptr;
  if (const StoredView* view = view_context_.view) {
    const auto binding = std::ranges::find(view->types, offset, &TypeBinding::offset);
    if (binding != view->types.end()) found = schema().holder_of(binding->type);
  }
  if (found == nullptr) require_usage_of(written.name.schema);
  if (found == nullptr) found = find_user_type(schema(), plan_.search_path, written.name);
  if (found != nullptr && view_context_.uses != nullptr)
    view_context_.uses->types.push_back({offset, found->id});
  const DeclaredType declared = type_written_as(written, found);
  if (declared.domain != ObjectId{} && written.name.schema.empty() && view_context_.view == nullptr)
    plan_.found_by_path.insert(found);
  return {declared.type, static_cast<uint32_t>(declared.domain)};
}

const Table& Planner::use_table(const ast::ObjectName& name) {
  if (find_system_relation(name) != nullptr) {
    fail(sqlstate::feature_not_supported, R"("{}" is part of the catalog, and can only be read by SELECT)",
         name.name);
  }
  const Object& relation = find_relation(name);
  reject(relation.kind() == ObjectKind::view, "writing to a view, or copying from one without a SELECT,");
  const auto* table = relation.as<Table>();
  if (table == nullptr) fail(sqlstate::wrong_object_type, R"("{}" is a sequence)", name.name);
  if (table->definition && table->id != refreshed_view_)
    fail(sqlstate::wrong_object_type, R"("{}" is a materialized view)", name.name);
  use_table(*table);
  return *table;
}

void Planner::use_table(const Table& table) {
  if (!table.is_populated) unpopulated_view_ = &table;
  if (std::ranges::count(plan_.tables, table.lock_tree()) == 0) plan_.tables.push_back(table.lock_tree());
  plan_.is_query = true;
}

// NOWAIT and SKIP LOCKED are about rows. Were the table locked only with the first row, a wait for an index
// build would pass for a locked row.
void Planner::lock_rows_of(const Table& table) {
  if (table.definition && table.id != refreshed_view_)
    fail(sqlstate::wrong_object_type, R"(cannot lock rows in materialized view "{}")", table.name);
  plan_.written_tables.push_back(table.lock_tree());
  if (plan_.writes_as.empty()) plan_.writes_as = "SELECT FOR UPDATE";
  ++row_locks_;
}

Slot Planner::add_slots(size_t count) {
  if (plan_.slots + count > max_slots) {
    fail(sqlstate::statement_too_complex, "the statement involves too many columns");
  }

  return static_cast<Slot>(std::exchange(plan_.slots, plan_.slots + count));
}

void Planner::mark_used(const Expression& expression) {
  sql::visit(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) mark_used(node.index);
    return true;
  });
}

void Planner::mark_used(Slot slot) {
  if (uses_.size() <= slot) uses_.resize(slot + 1);
  ++uses_[slot];
}

size_t Planner::count_uses(Slot first, size_t slots) const {
  size_t count = 0;
  for (size_t slot = first; slot < std::min(first + slots, uses_.size()); ++slot) count += uses_[slot];
  return count;
}

void Planner::forget_uses(Slot first, size_t slots) {
  for (size_t slot = first; slot < std::min(first + slots, uses_.size()); ++slot) uses_[slot] = 0;
}

void Planner::drop_use(Slot slot) {
  if (is_used(slot)) --uses_[slot];
}

void Planner::without_marking(absl::FunctionRef<void()> bind) {
  std::vector<size_t> before = uses_;
  bind();
  uses_ = std::move(before);
}

bool Planner::may_vary() const {
  return (!enclosing_queries_.empty() && !enclosing_queries_.back().arguments.empty()) ||
         std::ranges::count(common_tables_, CommonTableName::Stage::in_step, &CommonTableName::stage) > 0;
}

void Planner::note_if_volatile(const Expression* value) {
  if (value == nullptr || !value->depends_on.is_volatile) return;
  ++volatile_values_;
  plan_.is_volatile = true;
  for (EnclosingQuery& query : enclosing_queries_) query.has_volatile_subquery = true;
}

void Planner::forget_subquery(const Subquery& subquery) {
  estimator_->forget_subquery(subquery);
  std::erase_if(plan_.subqueries, [&](const auto& each) { return each.get() == &subquery; });
}

const Expression* Planner::fold(const Expression* expression) {
  if (expression == nullptr) return nullptr;
  if (plan_.calls_functions) {
    expression = inline_calls(*expression, *this, [&](const StoredFunction& function) {
      return is_used_by_index(schema(), function) && !calls_an_overload(function, plan_) &&
             require(function, Privileges::execute) != RequirementId::none;
    });
  }
  const Expression* folded = fold_constants(*expression, arena());
  note_if_volatile(folded);
  sql::visit(*folded, [&](const Expression& node) {
    if (!node.depends_on.parameters) return false;
    if (!node.depends_on.same_for_all_rows() || node.depends_on.statement) return true;
    if (node.kind != ExpressionKind::parameter) plan_.foldable.push_back(&node);
    return false;
  });
  return folded;
}

const Expression* Planner::all_of(Expressions conditions) {
  return conditions.empty() ? nullptr : make_connective(ExpressionKind::logical_and, conditions, arena());
}

// Of SELECT random() * 6 ORDER BY random() * 6, the Normalizer makes SELECT random() * $1 ORDER BY random()
// * 6. That would draw one number for the output and another for the order.
void Planner::note_key(const Expression& key) const {
  reject(key.type.is(TypeId::tid), "ordering or grouping by ctid");
  if (!key.depends_on.is_volatile || !parameters_.stand_for_literals || parameters_.types.empty()) return;
  sql::visit(key, [](const Expression& node) {
    reject(node.kind == ExpressionKind::constant || node.kind == ExpressionKind::parameter,
           "a volatile key whose literals may have become parameters");
    return true;
  });
}

bool Planner::hint(const KeyHint& place) {
  KeyHint known = place.cut_down_to(
      [](const Expression& value) { return is_safe_to_look_ahead(value) && !value.depends_on.columns; });
  if (known.is_empty() || plan_.hints.size() == lookahead) return false;

  for (const Expression* value : known.expressions()) hint_parameters_of(*value);
  return plan_.hints.emplace_back(std::move(known)).is_whole_key;
}

// Of several calls the last counts, which is the outermost. A document or a list is seldom a key, and dear to read twice.
void Planner::hint_call(const StoredFunction& function, Expressions inputs) {
  if (variables() != nullptr || function.element) return;
  CallHint hint{&function};
  bool has_parameter = false;
  for (const Expression* input : inputs) {
    const Type type = input->type;
    const bool is_simple = !type.is_array && !type.has_named_rows() && !is_json(type);
    const bool is_known = is_simple && is_safe_to_look_ahead(*input) && !input->depends_on.columns;
    hint.arguments.push_back(is_known ? input : nullptr);
    if (is_known) has_parameter |= hint_parameters_of(*input);
  }
  if (has_parameter) plan_.call_hint = std::move(hint);
}

bool Planner::hint_parameters_of(const Expression& value) {
  std::vector<uint32_t>& parameters = plan_.hinted_parameters;
  bool has_any = false;
  sql::visit(value, [&](const Expression& node) {
    if (node.kind != ExpressionKind::parameter) return true;
    has_any = true;
    if (std::ranges::count(parameters, node.index) == 0) parameters.push_back(node.index);
    return true;
  });
  return has_any;
}

const SystemRelation* Planner::find_system_relation(const ast::ObjectName& name) const {
  const SystemCatalog* catalog = plan_.system_catalog;
  if (catalog == nullptr) return nullptr;
  const RelationBinding* binding = binding_of(name);
  const std::string_view qualifier = binding != nullptr ? binding->schema : name.schema;
  const std::optional<ObjectId> space =
      qualifier.empty() ? catalog->namespace_of({}, name.name, plan_.search_path, schema())
                        : system_namespace_named(qualifier);
  if (!space || !is_system_namespace(*space)) return nullptr;
  const SystemRelation* relation = catalog->find_relation(*space, name.name);
  if (relation == nullptr) unsupported(fmt::format("the catalog relation {}", name.name));
  return relation;
}

// The view may never be read. Taking it makes the answer wait for a confirmation like any other (R6).
void Planner::note_catalog_read() { plan_.needs_view = true; }

const Expression* Planner::pass_inward(const Expression* value, std::string_view name, size_t level) {
  mark_used(*value);
  for (EnclosingQuery& query : std::span(enclosing_queries_).subspan(level)) {
    const auto is_same = [&](const Expression* argument) { return equivalent(*argument, *value); };
    const size_t position = std::ranges::find_if(query.arguments, is_same) - query.arguments.begin();
    if (position == query.arguments.size()) {
      query.arguments.push_back(value);
      query.argument_slots.push_back(add_slots(1));
    }
    value = make_column_for(query.argument_slots[position], *value, name, arena());
  }
  return value;
}

void fail_undefined_table(const ast::ObjectName& name) {
  SqlError error(sqlstate::undefined_table, fmt::format(R"(relation "{}{}{}" does not exist)", name.schema,
                                                        name.schema.empty() ? "" : ".", name.name));
  error.position = name.position;
  throw error;
}

void fail_damaged(const StoredView& view) {
  fail(sqlstate::data_corrupted, R"(the definition of view "{}" is damaged)", view.name);
}

}  // namespace spillway::sql
