#include "sql/ddl/lookup.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/catalog/engine_errors.h"
#include "sql/ddl/columns.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/table_rules.h"
#include "sql/users/accounts.h"

namespace spillway::sql {

namespace {

using ast::ObjectType;

// Without a password, the administrator may log in under any name.
std::string_view own_name(const User& user) {
  return user.is_administrator() ? administrator_name : user.name;
}

const Object* find_named(const SessionState& session, ObjectType type, const ast::ObjectName& name) {
  const Schema& schema = *session.catalog.schema();
  if (type == ObjectType::database) return schema.holder_of(cluster_id, name.name);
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

bool names_new_table(const SessionState& session, std::string_view text, const Table& table) {
  const Schema& schema = *session.catalog.schema();
  if (schema.holder_of(table.id) != nullptr) return false;
  const QualifiedName name = read_qualified_name(text);
  return name.name == table.name &&
         (name.schema.empty() ? !session.namespace_of({}, name.name)
                              : name.schema == name_of_namespace(schema, table.parent));
}

[[noreturn]] void fail_duplicate_type(std::string_view name) {
  fail(sqlstate::duplicate_object, R"(type "{}" already exists)", name);
}

void report_taken(SessionState& session, SqlState state, const std::string& what, bool if_not_exists) {
  if (!if_not_exists) throw SqlError(state, what + " already exists");
  session.notice(NoticeLevel::notice, state, what + " already exists, skipping");
}

}  // namespace

std::shared_ptr<const Object> try_lock_named(SessionState& session, ObjectType type,
                                             const ast::ObjectName& name, LockMode mode,
                                             Sequences sequences) {
  return session.catalog.lock([&] { return find_named(session, type, name); }, mode, sequences);
}

std::shared_ptr<const Object> lock_named(SessionState& session, ObjectType type, const ast::ObjectName& name,
                                         LockMode mode, bool if_exists, Sequences sequences) {
  if (std::shared_ptr<const Object> found = try_lock_named(session, type, name, mode, sequences))
    return found;
  const bool is_relation = type != ObjectType::schema && type != ObjectType::database && !is_type(type);
  const std::string message =
      fmt::format(R"({} "{}" does not exist)", is_relation ? "relation" : name_of(type), name.name);
  if (if_exists) {
    session.notice(NoticeLevel::notice, sqlstate::successful_completion, message + ", skipping");
    return nullptr;
  }
  if (is_type(type)) throw SqlError(sqlstate::undefined_object, message);
  if (!is_relation)
    throw SqlError(
        type == ObjectType::schema ? sqlstate::invalid_schema_name : sqlstate::invalid_catalog_name, message);
  if (!name.schema.empty()) session.search_path().require_namespace(*session.catalog.schema(), name.schema);
  fail_undefined_table(name);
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
      return holder.name == name ? ObjectType::table : ObjectType::index;
    case ObjectKind::sequence:
      return ObjectType::sequence;
    case ObjectKind::view:
      return ObjectType::view;
    case ObjectKind::type:
      return holder.as<UserType>()->is_domain ? ObjectType::domain : ObjectType::type;
  }
  UNREACHABLE();
}

void require_type(const Object& holder, std::string_view name, ObjectType type) {
  if (type_of(holder, name) == type || (type == ObjectType::type && holder.kind() == ObjectKind::type))
    return;
  fail(sqlstate::wrong_object_type, R"("{}" is not {} {})", name, type == ObjectType::index ? "an" : "a",
       name_of(type));
}

std::string_view name_of(ObjectType type) {
  constexpr std::array names = {"table",    "index", "sequence", "view",   "schema",
                                "database", "type",  "domain",   "column", "constraint"};
  return names.at(static_cast<size_t>(type));
}

ObjectId lock_target_namespace(SessionState& session, std::string_view qualifier) {
  const auto find = [&] {
    const std::optional<std::string_view> name = qualifier.empty() ? session.current_schema() : qualifier;
    if (!name) fail(sqlstate::invalid_schema_name, "no schema has been selected to create in");
    session.search_path().require_namespace(*session.catalog.schema(), *name);
    return find_named(session, ObjectType::schema, {.name = *name});
  };
  return session.catalog.lock(find, LockMode::shared)->id;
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

bool claim_schema_name(SessionState& session, std::string_view name, bool if_not_exists) {
  if (name.starts_with("pg_"))
    fail(sqlstate::reserved_name, R"(unacceptable schema name "{}": the prefix "pg_" is reserved)", name);
  const std::optional<ObjectId> database = session.search_path().database();
  if (!database || !session.catalog.lock(*database, LockMode::shared)) {
    fail(sqlstate::invalid_catalog_name, R"(database "{}" has been dropped)", session.settings.database());
  }
  if (!system_namespace_named(name) && try_claim(session.catalog, *database, name)) return true;
  report_taken(session, sqlstate::duplicate_schema, fmt::format(R"(schema "{}")", name), if_not_exists);
  return false;
}

void initialize(Object& object, SessionState& session, ObjectId parent, std::string_view name) {
  object.id = session.catalog.catalog().new_id();
  object.parent = parent;
  object.name = name;
  object.owner = own_name(session.settings.user());
}

std::string new_owner(Execution& execution, std::string_view user) {
  const User& giver = execution.settings().user();
  if (user.empty() || user == giver.name) return std::string(own_name(giver));
  if (user != administrator_name &&
      std::ranges::count(or_fail(list_users(execution)), user, &User::name) == 0) {
    fail(sqlstate::undefined_object, R"(role "{}" does not exist)", user);
  }
  if (!giver.is_administrator())
    fail(sqlstate::insufficient_privilege, R"(must be member of role "{}")", user);
  return std::string(user);
}

void lock_type(SessionState& session, ObjectId id) {
  if (!session.catalog.lock(id, LockMode::shared))
    fail(sqlstate::undefined_object, "type with OID {} does not exist", text_of(id));
}

std::shared_ptr<const UserType> lock_type(SessionState& session, const ast::ObjectName& name) {
  const auto find = [&]() -> const Object* {
    return find_user_type(*session.catalog.schema(), session.search_path(), name);
  };
  if (find() == nullptr) return nullptr;
  return std::static_pointer_cast<const UserType>(session.catalog.lock(find, LockMode::shared));
}

void set_declared_type(Column& column, const ast::TypeName& written, SessionState& session) {
  const std::shared_ptr<const UserType> found = lock_type(session, written.name);
  column.type = as_column_type(type_written_as(written, found.get()));
  column.domain = found && found->is_domain ? found->id : ObjectId{};
}

ObjectId lock_referenced(SessionState& session, const ast::Literal& literal) {
  CatalogView& catalog = session.catalog;
  const std::optional<ObjectId> given = literal.text == "-" ? ObjectId{} : id_in(literal.text);
  // Each further round needs another committed DROP.
  while (true) {
    catalog.refresh();
    const ObjectId id = given ? *given : ObjectId{session.find_object(TypeId::regclass, literal.text)};
    if (given && id_in(session.object_name(TypeId::regclass, static_cast<uint32_t>(id)))) {
      fail(sqlstate::undefined_table, "relation with OID {} does not exist", literal.text);
    }
    if (catalog.schema()->holder_of(id) == nullptr) return id;  // One of the system's, or zero.
    if (catalog.schema()->find<Sequence>(id) == nullptr) {
      if (catalog.lock(id, LockMode::shared)) return id;
    } else if (const Sequence* sequence = catalog.use_sequence(id)) {
      if (session.block.has_savepoints()) catalog.keep_past_savepoints(*sequence);
      catalog.refresh();
      return id;
    }
  }
}

Respellings lock_all_referenced(SessionState& session, const ast::Expr& expression, const Table& table) {
  Respellings ids;
  for_each_relation_literal(expression, [&](const ast::Literal& literal) {
    ids[literal.offset] =
        text_of(names_new_table(session, literal.text, table) ? table.id : lock_referenced(session, literal));
  });
  for_each_type_name(expression, [&](const ast::TypeName& written) {
    if (const auto type = lock_type(session, written.name))
      ids[written.name.position - 1] = text_of(type->id);
  });
  return ids;
}

std::string stored_text(const ast::Expr& written, const Expression& bound, const Table& table,
                        Execution& execution) {
  Respellings respellings = lock_all_referenced(execution.session(), written, table);
  respell_time_literals(bound, execution.time(), respellings);
  return deparse_expression(written, respellings);
}

void require_no_pending_checks(const SessionState& session, const Table& table) {
  if (!session.block.has_pending_checks_of(table)) return;
  SqlError error(
      sqlstate::object_in_use,
      fmt::format(R"(cannot change "{}" because it has pending checks of a foreign key)", table.name));
  error.hint = "Run SET CONSTRAINTS ALL IMMEDIATE first.";
  throw error;
}

void require_no_open_query(SessionState& session, const Table& table) {
  require_no_pending_checks(session, table);
  if (!session.cursors.any_reads(table.lock_tree()) && !session.block.portals().any_reads(table.lock_tree()))
    return;
  fail(sqlstate::object_in_use, R"(table "{}" is being used by active queries in this session)", table.name);
}

}  // namespace spillway::sql
