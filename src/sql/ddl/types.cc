// CREATE TYPE, ALTER TYPE ... ADD VALUE, and CREATE DOMAIN.
#include <algorithm>
#include <set>

#include "sql/catalog/references.h"
#include "sql/catalog/user_type.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/planner.h"
#include "sql/planner/table_rules.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

// Between labels that are added at an end, and at most between a label and the one that was added before it.
constexpr int64_t wide_rank_step = int64_t{1} << 48;
constexpr int64_t narrow_rank_step = int64_t{1} << 32;
static_assert(max_enum_labels < INT64_MAX / wide_rank_step / 2);

// EN2. It leaves most of the room beside the neighbour that was named, which is the likeliest to be named
// again.
int64_t rank_at(std::span<const EnumLabel> labels, size_t place, bool is_after) {
  if (labels.empty()) return 0;
  if (place == 0) return labels.front().rank - wide_rank_step;
  if (place == labels.size()) return labels.back().rank + wide_rank_step;
  const int64_t step = std::min((labels[place].rank - labels[place - 1].rank) / 2, narrow_rank_step);
  if (step == 0)
    fail(sqlstate::program_limit_exceeded, "there is no room for another label in this place of the enum");
  return is_after ? labels[place].rank - step : labels[place - 1].rank + step;
}

void add_label(UserType& type, std::string_view text, size_t place, bool is_after) {
  if (text.size() > max_name_bytes)
    fail(sqlstate::invalid_name, R"(invalid enum label "{}": labels must be {} bytes or less)", text,
         max_name_bytes);
  if (type.labels.size() == max_enum_labels)
    fail(sqlstate::program_limit_exceeded, "an enum can have at most {} labels", max_enum_labels);
  type.labels.insert(type.labels.begin() + static_cast<ptrdiff_t>(place),
                     {rank_at(type.labels, place, is_after), std::string(text)});
}

UserType new_type(SessionState& session, const ast::ObjectName& name) {
  UserType made;
  const ObjectId name_space = lock_target_namespace(session, name.schema);
  reject(is_temporary(name_space), "a temporary type");
  claim_type_name(session, name_space, name.name);
  initialize(made, session, name_space, name.name);
  return made;
}

// Reading a value recurses into its fields.
void require_shallow(const UserType& composite, const Schema& schema) {
  constexpr int most_levels = 16;
  std::set<const Object*> level{&composite};
  for (int depth = 0; !level.empty(); ++depth) {
    if (depth == most_levels)
      fail(sqlstate::program_limit_exceeded, "composite types can be nested {} deep", most_levels);
    for (const Object* outer : std::exchange(level, {})) {
      for (const ObjectDependency& inner : outer->dependencies) level.insert(schema.holder_of(inner.on.id));
    }
    level.erase(nullptr);
  }
}

std::string name_of_domain_check(const UserType& domain, size_t inherited, std::string_view given) {
  const auto is_taken = [&](std::string_view name) {
    return std::ranges::count(std::span(domain.checks).subspan(inherited), name, &Check::name) > 0;
  };
  if (is_taken(given))
    fail(sqlstate::duplicate_object, R"(constraint "{}" for domain "{}" already exists)", given, domain.name);
  std::string name(given);
  for (int attempt = 0; name.empty() || is_taken(name); ++attempt) {
    check_for_interrupts();
    const std::string ending = attempt == 0 ? "_check" : fmt::format("_check{}", attempt);
    name = fmt::format("{}{}", truncated_name(domain.name, max_name_bytes - ending.size()), ending);
  }
  return name;
}

}  // namespace

void create_enum(const ast::CreateEnumStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  UserType made = new_type(session, statement.type);
  // UT1. Another session may take an id in between.
  for (ObjectId next;
       (next = session.catalog.catalog().new_id()) != ObjectId{static_cast<uint32_t>(made.id) + 1};)
    made.id = next;
  made.type = {TypeId::enumeration, static_cast<int32_t>(made.id)};
  std::set<std::string_view> seen;
  for (const std::string_view label : statement.labels) {
    if (!seen.insert(label).second)
      fail(sqlstate::unique_violation, R"(enum label "{}" is given more than once)", label);
    add_label(made, label, made.labels.size(), /*is_after=*/true);
  }
  session.catalog.store(std::move(made));
}

void create_composite(const ast::CreateCompositeStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  if (statement.fields.size() > max_columns)
    fail(sqlstate::too_many_columns, "a type can have at most {} fields", max_columns);
  UserType made = new_type(session, statement.type);
  made.type = {TypeId::record, static_cast<int32_t>(made.id)};
  std::set<ObjectDependency> needed;
  for (const ast::ColumnDef& field : statement.fields) {
    if (std::ranges::count(made.fields, field.name, &UserType::Field::name) > 0)
      fail(sqlstate::duplicate_column, R"(column "{}" specified more than once)", field.name);
    Column column;
    set_declared_type(column, field.type, session);
    reject(column.domain != ObjectId{}, "a domain in a composite type");
    made.fields.push_back({std::string(field.name), column.type});
    if (const ObjectId type = DeclaredType{column.type}.definition(); type != ObjectId{})
      needed.insert(ObjectDependency{.from = {made.id}, .on = {type}});
  }
  made.dependencies.assign(needed.begin(), needed.end());
  require_shallow(made, execution.schema());
  session.catalog.store(std::move(made));
}

void alter_enum(const ast::AlterEnumStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  UserType type =
      *lock_named(session, ast::ObjectType::type, statement.type, LockMode::alter)->as<UserType>();
  if (type.is_domain || type.is_composite())
    fail(sqlstate::wrong_object_type, "{} is not an enum", type.name);
  if (std::ranges::count(type.labels, statement.label, &EnumLabel::text) > 0) {
    const std::string message = fmt::format(R"(enum label "{}" already exists)", statement.label);
    if (!statement.if_not_exists) throw SqlError(sqlstate::duplicate_object, message);
    return session.notice(NoticeLevel::notice, sqlstate::duplicate_object, message + ", skipping");
  }
  size_t place = type.labels.size();
  if (statement.neighbour) {
    const auto found = std::ranges::find(type.labels, *statement.neighbour, &EnumLabel::text);
    if (found == type.labels.end())
      fail(sqlstate::invalid_parameter_value, R"("{}" is not an existing enum label)", *statement.neighbour);
    place = found - type.labels.begin() + (statement.is_after ? 1 : 0);
  }
  add_label(type, statement.label, place, statement.is_after);
  session.catalog.store(std::move(type));
}

void create_domain(const ast::CreateDomainStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const ast::ColumnDef& definition = statement.value;
  UserType made = new_type(session, statement.domain);
  Column value{.name = made.name};
  set_declared_type(value, definition.type, session);
  reject(value.type.has_named_rows(), "a domain over a composite type");
  if (definition.identity != nullptr || definition.is_generated)
    fail(sqlstate::syntax_error, "identity and generated columns are not possible for domains");
  made.is_domain = true;
  made.type = value.type;
  if (const auto* base = execution.schema().find<UserType>(value.domain)) {
    made.not_null = base->not_null;
    made.default_text = base->default_text;
    made.checks = base->checks;
    for (Check& check : made.checks) check.id = session.catalog.catalog().new_id();
  }
  made.not_null |= definition.not_null.value_or(false);

  DefinitionPlanner scratch(session);
  Planner& planner = scratch.planner;
  if (const ast::Expr* written = definition.default_value)
    made.default_text = stored_text(*written, *bind_default(*written, value, planner), {}, execution);
  const size_t inherited = made.checks.size();
  for (const ast::ConstraintDef& constraint : definition.constraints) {
    if (constraint.kind != ast::ConstraintDef::Kind::check)
      fail(sqlstate::syntax_error, "keys are not possible for domains");
    const Expression& bound = *bind_domain_check(
        *constraint.condition, make_column(0, made.type, "value", planner.arena()), planner);
    made.checks.push_back({session.catalog.catalog().new_id(),
                           name_of_domain_check(made, inherited, constraint.name),
                           stored_text(*constraint.condition, bound, {}, execution)});
  }
  std::ranges::sort(std::span(made.checks).subspan(inherited), {}, &Check::name);

  std::set<ObjectDependency> needed;
  for (const ObjectId base : {value.domain, enum_id_of(value.type)}) {
    if (base != ObjectId{}) needed.insert(ObjectDependency{.from = {made.id}, .on = {base}});
  }
  add_dependencies({made.id}, made.default_text, needed);
  for (const Check& check : made.checks) add_dependencies({made.id}, check.text, needed);
  made.dependencies.assign(needed.begin(), needed.end());
  session.catalog.store(std::move(made));
}

}  // namespace spillway::sql
