#include "sql/ddl/lookup.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/catalog/engine_errors.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/functions.h"
#include "sql/ddl/name_literals.h"
#include "sql/ddl/relation_rows.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/system_catalog.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/table_rules.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {

namespace {

using ast::ObjectType;

const Object* find_named(const SessionState& session, ObjectType type, const ast::ObjectName& name) {
  const Schema& schema = *session.catalog.schema();
  if (type == ObjectType::database) return schema.holder_of(cluster_id, name.name);
  session.require_usage_of(name.schema);
  if (is_function(type)) return find_named_function(session, name);
  if (is_type(type)) {
    const SearchPath& path = session.search_path();
    for (const ObjectId space :
         name.schema.empty()
             ? path.searched()
             : std::vector{path.find_namespace(schema, name.schema).value_or(pg_catalog_id)}) {
      if (const auto* found = schema.find<UserType>(space, name.name)) return found;
    }
    return nullptr;
  }
  const std::optional<ObjectId> space = type == ObjectType::schema
                                            ? session.search_path().find_namespace(schema, name.name)
                                            : session.namespace_of(name.schema, name.name);
  if (!space) return nullptr;
  if (is_system_namespace(*space)) {
    fail(sqlstate::insufficient_privilege, R"(permission denied: "{}" is a system catalog)", name.name);
  }
  return type == ObjectType::schema ? schema.holder_of(*space) : schema.holder_of(*space, name.name);
}

// A name that is taken is not locked, or two clients that both skip it would wait for each other.
bool try_claim(CatalogView& catalog, ObjectId parent, std::string_view name) {
  catalog.refresh();
  return catalog.schema()->holder_of(parent, name) == nullptr && catalog.lock_name(parent, name) == nullptr;
}

Plan& in_context_of(const SessionState& session, Plan& plan) {
  plan.schema = session.catalog.schema();
  plan.search_path = session.search_path();
  return plan;
}

bool names_new_table(const SessionState& session, std::string_view text, const Table& table) {
  const Schema& schema = *session.catalog.schema();
  if (schema.holder_of(table.id) != nullptr) return false;
  const QualifiedName name = read_qualified_name(text);
  return name.name == table.name &&
         (name.schema.empty() ? !session.namespace_of({}, name.name)
                              : name.schema == name_of_namespace(schema, table.parent));
}

std::optional<ObjectId> lock_named_by(SessionState& session, Type type, std::string_view literal,
                                      const Table& table) {
  if (type.is(TypeId::regclass) && names_new_table(session, literal, table)) return table.id;
  return lock_named_by(session, type, literal);
}

// For the literals that are names only because of where they stand, as in next_id('invoice_seq'). The stored text
// casts them, so that it shows what it depends on.
AddedCasts lock_implied_names(SessionState& session, const Expression& bound, const Table& table,
                              Respellings& ids) {
  AddedCasts casts;
  sql::visit(bound, [&](const Expression& node) {
    if (node.kind != ExpressionKind::cast || !is_object_reference(node.type.element())) return true;
    const Expression& name = node.argument(0);
    if (name.kind != ExpressionKind::constant || name.index == 0 || ids.contains(name.index)) return true;
    std::string literal;
    append_text(name.type, name.constant, TimeZone(), literal);
    if (const std::optional<ObjectId> id = lock_named_by(session, node.type, literal, table)) {
      ids[name.index] = text_of(*id);
      casts[name.index] = to_string(node.type);
    }
    return true;
  });
  return casts;
}

[[noreturn]] void fail_duplicate_type(std::string_view name) {
  fail(sqlstate::duplicate_object, R"(type "{}" already exists)", name);
}

void report_taken(SessionState& session, SqlState state, const std::string& what, bool if_not_exists) {
  if (!if_not_exists) throw SqlError(state, what + " already exists");
  session.notice(NoticeLevel::notice, state, what + " already exists, skipping");
}

bool is_relation(ObjectType type) {
  return type <= ObjectType::view || type == ObjectType::column || type == ObjectType::constraint;
}

std::string absence_of(ObjectType type, const ast::ObjectName& name) {
  return fmt::format(R"({} "{}" does not exist)", is_relation(type) ? "relation" : name_of(type), name.name);
}

[[noreturn]] void fail_absent(SessionState& session, ObjectType type, const ast::ObjectName& name) {
  if (is_type(type)) throw SqlError(sqlstate::undefined_object, absence_of(type, name));
  if (is_function(type)) throw SqlError(sqlstate::undefined_function, absence_of(type, name));
  if (!is_relation(type)) {
    throw SqlError(
        type == ObjectType::schema ? sqlstate::invalid_schema_name : sqlstate::invalid_catalog_name,
        absence_of(type, name));
  }
  if (!name.schema.empty()) session.search_path().require_namespace(*session.catalog.schema(), name.schema);
  fail_undefined_table(name);
}

// A request for a lock holds up all who come later, so only one who has the right may make it.
std::shared_ptr<const Object> lock_checked(SessionState& session, ObjectType type,
                                           const ast::ObjectName& name, LockMode mode, Sequences sequences,
                                           absl::FunctionRef<void(const Object&)> require_right) {
  const auto find = [&] {
    const Object* found = find_named(session, type, name);
    if (found != nullptr) require_right(*found);
    return found;
  };
  return session.catalog.lock(find, mode, sequences);
}

// For each call that means a cast, as mood('sad') does. The stored text has the cast.
void lock_called_types(SessionState& session, const ast::Expr& written, const Table& table, Respellings& ids,
                       AddedCasts& casts) {
  walk(written, [&](const ast::Expr& node) {
    const auto* call = node.as<ast::FunctionCall>();
    if (call == nullptr || call->arguments.size() != 1 || ids.contains(call->name.position - 1) ||
        is_builtin_function(call->name)) {
      return true;
    }
    if (!is_builtin_type_name(call->name.name) &&
        find_named(session, ObjectType::type, call->name) == nullptr)
      return true;
    const ast::TypeCast cast = as_cast(*call);
    ids.merge(lock_all_referenced(session, ast::Expr{{&cast}}, table));
    casts[call->name.position - 1];
    return true;
  });
}

std::string text_with_ids(const ast::Expr& written, const Expression& bound, const Table& table,
                          Execution& execution) {
  Respellings respellings = lock_all_referenced(execution.session(), written, table);
  AddedCasts casts = lock_implied_names(execution.session(), bound, table, respellings);
  respell_time_literals(bound, execution.time(), respellings);
  sql::visit(bound, [&](const Expression& node) {
    const StoredCall* call = StoredCall::of(node);
    if (call == nullptr || call->position() == 0) return true;
    const StoredFunction& function = call->function();
    execution.session().require_usage_of(name_of_namespace(execution.schema(), function.parent));
    if (!execution.session().catalog.lock(function.id, LockMode::shared))
      fail(sqlstate::undefined_function, "function {} does not exist", function.name);
    respellings[call->position() - 1] = text_of(function.id);
    return true;
  });
  lock_called_types(execution.session(), written, table, respellings, casts);
  return deparse_expression(written, respellings, names_of_columns(table), casts);
}

}  // namespace

std::shared_ptr<const Object> try_lock_named(SessionState& session, ObjectType type,
                                             const ast::ObjectName& name, LockMode mode,
                                             Sequences sequences) {
  return lock_checked(session, type, name, mode, sequences, [&](const Object& found) {
    if (mode == LockMode::alter || mode == LockMode::exclusive) session.rights.require_owner(found);
  });
}

std::shared_ptr<const Object> try_lock_to_drop(SessionState& session, ObjectType type,
                                               const ast::ObjectName& name, Sequences sequences) {
  return lock_checked(session, type, name, LockMode::exclusive, sequences,
                      [&](const Object& found) { session.rights.require_right_to_drop(found); });
}

std::shared_ptr<const Object> lock_named(SessionState& session, ObjectType type, const ast::ObjectName& name,
                                         LockMode mode, bool if_exists, Sequences sequences) {
  if (std::shared_ptr<const Object> found = try_lock_named(session, type, name, mode, sequences))
    return found;
  if (!if_exists) fail_absent(session, type, name);
  session.notice(NoticeLevel::notice, sqlstate::successful_completion, absence_of(type, name) + ", skipping");
  return nullptr;
}

std::shared_ptr<const Object> require_named(SessionState& session, ObjectType type,
                                            const ast::ObjectName& name) {
  const Object* found = find_named(session, type, name);
  if (found == nullptr) fail_absent(session, type, name);
  return session.catalog.schema()->object(found->id);
}

std::shared_ptr<const Table> lock_table(SessionState& session, const ast::ObjectName& name, LockMode mode,
                                        Privileges needed, Sequences sequences) {
  const auto holder =
      lock_checked(session, ObjectType::table, name, mode, sequences, [&](const Object& found) {
        require_type(found, name.name, ObjectType::table);
        session.rights.require(
            {.object = &found, .privilege = needed, .by = Requirement::Columns::listed_or_any});
      });
  if (!holder) fail_absent(session, ObjectType::table, name);
  return std::static_pointer_cast<const Table>(holder);
}

std::shared_ptr<const Table> lock_table(SessionState& session, const ast::ObjectName& name, LockMode mode,
                                        Sequences sequences) {
  const std::shared_ptr<const Object> holder =
      lock_named(session, ObjectType::table, name, mode, /*if_exists=*/false, sequences);
  require_type(*holder, name.name, ObjectType::table);
  return std::static_pointer_cast<const Table>(holder);
}

ObjectType type_of(const Object& holder, std::string_view name) {
  switch (holder.kind()) {
    case ObjectKind::database:
      return ObjectType::database;
    case ObjectKind::name_space:
      return ObjectType::schema;
    case ObjectKind::table:
      if (holder.name != name) return ObjectType::index;
      return holder.as<Table>()->definition ? ObjectType::materialized_view : ObjectType::table;
    case ObjectKind::sequence:
      return ObjectType::sequence;
    case ObjectKind::view:
      return ObjectType::view;
    case ObjectKind::type:
      return holder.as<UserType>()->is_domain ? ObjectType::domain : ObjectType::type;
    case ObjectKind::function:
      if (holder.as<StoredFunction>()->is_aggregate()) return ObjectType::aggregate;
      return holder.as<StoredFunction>()->is_procedure ? ObjectType::procedure : ObjectType::function;
    case ObjectKind::publication:
    case ObjectKind::subscription:
      unsupported(fmt::format("this statement for a {}", name_of(holder.kind())));
  }
  UNREACHABLE();
}

void require_type(const Object& holder, std::string_view name, ObjectType type) {
  if (type == ObjectType::routine || type_of(holder, name) == type ||
      (type == ObjectType::type && holder.kind() == ObjectKind::type))
    return;
  fail(sqlstate::wrong_object_type, R"("{}" is not {} {})", name, type == ObjectType::index ? "an" : "a",
       name_of(type));
}

void require_stored_rows(const Object& holder, std::string_view name) {
  if (type_of(holder, name) != ObjectType::materialized_view) require_type(holder, name, ObjectType::table);
}

std::string_view name_of(ObjectType type) {
  constexpr std::array names = {
      "table",  "index",    "sequence",  "materialized view", "view",      "schema", "database",  "type",
      "domain", "function", "procedure", "routine",           "aggregate", "column", "constraint"};
  return names.at(static_cast<size_t>(type));
}

ObjectId lock_target_namespace(SessionState& session, std::string_view qualifier) {
  if (creates_temporary(session, qualifier)) {
    prepare_temporary_namespace(session);
    return temporary_namespace_id;
  }
  const auto find = [&] {
    const std::optional<std::string_view> name = qualifier.empty() ? session.current_schema() : qualifier;
    if (!name) fail(sqlstate::invalid_schema_name, "no schema has been selected to create in");
    session.search_path().require_namespace(*session.catalog.schema(), *name);
    return find_named(session, ObjectType::schema, {.name = *name});
  };
  const ObjectId id = session.catalog.lock(find, LockMode::shared)->id;
  require_create_in(session, id);
  return id;
}

ObjectId lock_own_database(SessionState& session) {
  const std::optional<ObjectId> database = session.search_path().database();
  if (database && session.catalog.lock(*database, LockMode::shared)) return *database;
  fail(sqlstate::invalid_catalog_name, R"(database "{}" has been dropped)", session.settings.database());
}

void require_create_in(SessionState& session, ObjectId parent) {
  const Object* place = session.catalog.schema()->holder_of(parent);
  if (place == nullptr) fail(sqlstate::data_corrupted, "the catalog lacks the schema of an object");
  session.rights.require(*place, Privileges::create);
}

void require_creator_of_databases(SessionState& session) {
  if (session.rights.authority().creates_databases) return;
  fail(sqlstate::insufficient_privilege, "permission denied to create, rename or give away a database");
}

bool claim_name(SessionState& session, ObjectId name_space, std::string_view name, bool if_not_exists) {
  if (try_claim(session.catalog, name_space, name)) return true;
  if (session.catalog.schema()->find<UserType>(name_space, name) != nullptr) fail_duplicate_type(name);
  report_taken(session, sqlstate::duplicate_table, fmt::format(R"(relation "{}")", name), if_not_exists);
  return false;
}

void claim_type_name(SessionState& session, ObjectId name_space, std::string_view name) {
  if (!try_claim(session.catalog, name_space, name)) fail_duplicate_type(name);
}

void claim_function_key(SessionState& session, ObjectId name_space, const StoredFunction& function) {
  if (!try_claim(session.catalog, name_space, function.key)) fail_duplicate_function(function);
}

void fail_duplicate_function(const StoredFunction& function) {
  fail(sqlstate::duplicate_function, R"(function "{}" already exists with same argument types)",
       function.name);
}

void set_comment_text(Object& object, ObjectAddress subject, std::string_view text) {
  constexpr size_t max_comment_bytes = 1 * MiB;  // Each change of its object writes it again.
  if (text.size() > max_comment_bytes)
    fail(sqlstate::program_limit_exceeded, "a comment can have at most {} bytes", max_comment_bytes);
  object.set_comment(subject, text);
}

DefinitionPlanner::DefinitionPlanner(const SessionState& session)
    : planner(in_context_of(session, plan), no_parameters) {}

bool claim_schema_name(SessionState& session, std::string_view name, bool if_not_exists) {
  const ObjectId database = lock_own_database(session);
  require_create_in(session, database);
  if (name.starts_with("pg_"))
    fail(sqlstate::reserved_name, R"(unacceptable schema name "{}": the prefix "pg_" is reserved)", name);
  if (!system_namespace_named(name) && try_claim(session.catalog, database, name)) return true;
  report_taken(session, sqlstate::duplicate_schema, fmt::format(R"(schema "{}")", name), if_not_exists);
  return false;
}

void initialize(Object& object, SessionState& session, ObjectId parent, std::string_view name) {
  object.id = session.catalog.new_id(parent);
  object.parent = parent;
  object.name = name;
}

void lock_type(SessionState& session, ObjectId id) {
  if (!session.catalog.lock(id, LockMode::shared))
    fail(sqlstate::undefined_object, "type with OID {} does not exist", text_of(id));
}

std::shared_ptr<const Object> lock_type(SessionState& session, const ast::ObjectName& name) {
  session.require_usage_of(name.schema);
  const auto find = [&]() -> const Object* {
    return find_user_type(*session.catalog.schema(), session.search_path(), name);
  };
  if (find() == nullptr) return nullptr;
  return session.catalog.lock(find, LockMode::shared);
}

void require_fixed_fields(Type type, const Schema& schema) {
  reject(type.has_named_rows() && schema.find<UserType>(DeclaredType{type}.definition()) == nullptr,
         "a column or a field of the row type of a table or a view");
}

void set_declared_type(Column& column, const ast::TypeName& written, SessionState& session) {
  const std::shared_ptr<const Object> found = lock_type(session, written.name);
  const DeclaredType declared = type_written_as(written, found.get());
  require_fixed_fields(declared.type, *session.catalog.schema());
  if (found) session.rights.require(*found, Privileges::usage);
  column.type = as_column_type(declared.type);
  column.domain = declared.domain;
}

Respellings lock_all_referenced(SessionState& session, const ast::Expr& expression, const Table& table) {
  Respellings ids;
  for_each_name_literal(expression, [&](const ast::Literal& literal, TypeId kind) {
    if (const std::optional<ObjectId> id = lock_named_by(session, kind, literal.text, table))
      ids[literal.offset] = text_of(*id);
  });
  for_each_type_name(expression, [&](const ast::TypeName& written) {
    if (const auto type = lock_type(session, written.name))
      ids[written.name.position - 1] = text_of(type->id);
  });
  return ids;
}

void require_right_to_call(const Expression& bound, SessionState& session) {
  sql::visit(bound, [&](const Expression& node) {
    if (const StoredCall* call = StoredCall::of(node))
      session.rights.require(call->function(), Privileges::execute);
    return true;
  });
}

void require_right_to_inlined_calls(Plan& scratch, SessionState& session) {
  Approvals none;
  session.rights.require_all(std::exchange(scratch.requirements, {}), none);
}

void require_right_to_use(const DeclaredType& type, SessionState& session) {
  if (const auto* found = session.catalog.schema()->find<UserType>(type.definition()))
    session.rights.require(*found, Privileges::usage);
}

std::string stored_text(const ast::Expr& written, const Expression& bound, const Table& table,
                        Execution& execution) {
  std::string text = text_with_ids(written, bound, table, execution);
  require_no_relation_rows(text, bound, table, *execution.session().catalog.schema());
  return text;
}

std::string stored_text_with_rows(const ast::Expr& written, const Table& table, Execution& execution,
                                  absl::FunctionRef<const Expression*(const ast::Expr&, Planner&)> bind) {
  DefinitionPlanner first(execution.session());
  std::string text = text_with_ids(written, *bind(written, first.planner), table, execution);
  // Only in this text is (NEW).amount a plain column, and is a star in a ROW written out.
  DefinitionPlanner second(execution.session());
  bind(StoredExpression(text).node(), second.planner);
  require_no_fixed_rows(second.planner);
  return text;
}

void run_beside_callers(SessionState& session, absl::FunctionRef<void()> ddl) {
  const std::vector<TreeId> written = session.block.tables_written_by_callers();
  if (written.empty()) return ddl();
  const ObjectChanges before = session.catalog.changes();
  ddl();
  const auto require_unwritten = [&](const Table* table) {
    if (table == nullptr || std::ranges::count(written, table->lock_tree()) == 0) return;
    fail(sqlstate::object_in_use, R"(table "{}" is being used by active queries in this session)",
         table->name);
  };
  for (const auto& [id, object] : session.catalog.changes()) {
    const Table* table = object ? object->as<Table>() : nullptr;
    if (table == nullptr || (before.contains(id) && before.at(id) == object)) continue;
    require_unwritten(table);
    for (const ForeignKey& key : table->foreign_keys)
      require_unwritten(session.catalog.schema()->find<Table>(key.parent));
  }
}

void require_no_pending_checks(const SessionState& session, const Table& table) {
  if (!session.block.has_pending_checks_of(table)) return;
  SqlError error(
      sqlstate::object_in_use,
      fmt::format(R"(cannot change "{}" because it has pending checks of a foreign key or a trigger)",
                  table.name));
  error.hint = "Run SET CONSTRAINTS ALL IMMEDIATE first.";
  throw error;
}

void require_no_open_query(SessionState& session, const Table& table) {
  require_no_pending_checks(session, table);
  if (!session.block.is_used_by_caller(table.lock_tree()) && !session.cursors.any_reads(table.lock_tree()) &&
      !session.block.portals().any_reads(table.lock_tree()))
    return;
  fail(sqlstate::object_in_use, R"(table "{}" is being used by active queries in this session)", table.name);
}

}  // namespace spillway::sql
