#include "sql/system/object_names.h"

#include <algorithm>
#include <array>

#include "sql/catalog/user_type.h"
#include "sql/executor/execution.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/parser.h"
#include "sql/system/builtins.h"
#include "sql/system/contents.h"
#include "sql/system/describing.h"
#include "sql/system/relations.h"
#include "sql/system/stored_functions.h"
#include "sql/types/object_reference.h"
#include "sql/users/accounts.h"

namespace spillway::sql::system {
namespace {

struct ClassName {
  ObjectId space;
  std::string_view name;
};

std::optional<ClassName> name_of_class(const SessionState& session, uint32_t oid) {
  const auto id = static_cast<ObjectId>(oid);
  const Object* holder = session.find_holder(id);
  if (holder == nullptr) {
    const auto found = std::ranges::find(all_relations(), oid, &SystemRelation::oid);
    return found == all_relations().end() ? std::nullopt
                                          : std::optional<ClassName>({found->space, found->name});
  }
  if (session.catalog.schema()->find<Namespace>(holder->parent) == nullptr ||
      holder->kind() == ObjectKind::function ||
      (holder->kind() == ObjectKind::type && !holder->as<UserType>()->is_composite()))
    return std::nullopt;
  if (holder->id == id) return ClassName{holder->parent, holder->name};
  for (const Index& index : holder->as<Table>()->indexes) {
    if (index.id == id) return ClassName{holder->parent, index.name};
  }
  return std::nullopt;
}

// A helper task may be the one that casts a name.
void require_usage_to_look_in(const SessionState& session, std::string_view qualifier, NeedsUsage usage) {
  if (qualifier.empty() || usage == NeedsUsage::no) return;
  const Schema& schema = *session.catalog.schema();
  const std::optional<ObjectId> id = session.search_path().find_namespace(schema, qualifier);
  if (const auto* space = id ? schema.find<Namespace>(*id) : nullptr)
    session.rights.require_as_helper(*space, Privileges::usage);
}

std::optional<uint32_t> find_class(const SessionState& session, const QualifiedName& wanted,
                                   NeedsUsage usage) {
  require_usage_to_look_in(session, wanted.schema, usage);
  const std::optional<ObjectId> space = session.namespace_of(wanted.schema, wanted.name);
  if (!space) return std::nullopt;
  if (is_system_namespace(*space)) return session.system_catalog.find_relation(*space, wanted.name)->oid;
  const Object& holder = *session.catalog.schema()->holder_of(*space, wanted.name);
  return static_cast<uint32_t>(holder.name == wanted.name ? holder.id
                                                          : holder.as<Table>()->find_index(wanted.name)->id);
}

// The grammar knows best how to read the name of a type, so it is parsed as that of a cast.
uint32_t read_type_name(const SessionState& session, std::string_view text, NeedsUsage usage) {
  const ParseTree tree(fmt::format("SELECT CAST(NULL AS {})", text));
  const ast::Stmt& statement = tree.statements().front();
  if (const auto* refused = statement.as<ast::RefusedStmt>()) refused->raise();
  const auto* select = statement.as<ast::SelectStmt>();
  const bool is_plain = tree.statements().size() == 1 && select != nullptr && select->targets.size() == 1 &&
                        select->targets[0].value->is<ast::TypeCast>();
  if (!is_plain) fail(sqlstate::invalid_name, "invalid name syntax");
  ast::TypeName written = select->targets[0].value->as<ast::TypeCast>()->type;
  require_usage_to_look_in(session, written.name.schema, usage);
  // In pg_type an array has the name of its element after an underscore.
  if (std::string_view& name = written.name.name;
      name.starts_with('_') && !written.is_array && !session.namespace_of(written.name.schema, name)) {
    name.remove_prefix(1);
    written.is_array = true;
  }
  for (const auto& [oid, pseudo_type] : oids::pseudo_types) {
    if (written.name.name == pseudo_type) return oid;
  }
  return type_written_as(written,
                         find_user_type(*session.catalog.schema(), session.search_path(), written.name))
      .oid();
}

// A user's, or else a built-in one. `arguments` are the OIDs of types.
uint32_t find_any_function(const SessionState& session, const QualifiedName& name,
                           const std::optional<std::vector<uint32_t>>& arguments, NeedsUsage usage) {
  require_usage_to_look_in(session, name.schema, usage);
  std::vector<const StoredFunction*> found =
      find_functions(*session.catalog.schema(), session.search_path(), {name.schema, name.name});
  const auto oid = [](const FunctionParameter* parameter) { return parameter->declared.oid(); };
  std::erase_if(found, [&](const StoredFunction* each) {
    return arguments && !std::ranges::equal(each->inputs(), *arguments, {}, oid);
  });
  if (!arguments && found.size() > 1)
    fail(sqlstate::ambiguous_function, R"(more than one function named "{}")", name.name);
  if (!found.empty()) return static_cast<uint32_t>(found.front()->id);
  if (!arguments) return find_function(name.name, std::nullopt);
  std::vector<Type> types;
  for (const uint32_t type : *arguments) types.push_back(type_with_oid(type).value_or(Type()));
  return find_function(name.name, types);
}

// As "name(type, type)". Text stands in for cstring.
uint32_t function_with_signature(const SessionState& session, std::string_view text, NeedsUsage usage) {
  const size_t open = text.find('(');
  if (open == std::string_view::npos || !text.ends_with(')'))
    fail(sqlstate::invalid_text_representation, "expected the types of the function's arguments");
  std::vector<uint32_t> arguments;
  for (const std::string& name : list_setting(text.substr(open + 1, text.size() - open - 2)))
    arguments.push_back(name == "cstring" ? oid_of(TypeId::text) : read_type_name(session, name, usage));
  return find_any_function(session, read_qualified_name(text.substr(0, open)), arguments, usage);
}

Value reference_or_null(Call call, std::string_view text) try {
  const uint32_t oid = call.host().find_object(call.result_type(), text);
  return ObjectReference::pack(oid, call.host().object_name(call.result_type(), oid), call.arena());
} catch (const SqlError& error) {
  if (is_for_missing_object(error)) return Value::null();
  throw;
}

Value description_of_object(Call call, int64_t catalog, int64_t oid, int64_t column) {
  reject(
      column != 0 || (catalog != oids::pg_class && catalog != oids::pg_type && catalog != oids::pg_namespace),
      "describing an object that is no relation, type or schema");
  const Object* holder = Execution::of(call.context).session().find_holder(static_cast<ObjectId>(oid));
  if (holder == nullptr) return Value::null();
  const TypeId reference = catalog == oids::pg_class  ? TypeId::regclass
                           : catalog == oids::pg_type ? TypeId::regtype
                                                      : TypeId::regnamespace;
  const std::string_view kind = holder->id == static_cast<ObjectId>(oid) ? name_of(holder->kind()) : "index";
  return Value::of_bytes(call.arena().copy(
      fmt::format("{} {}", kind, call.host().object_name(reference, static_cast<uint32_t>(oid)))));
}

Value type_of_argument(const Expression& call, EvaluationContext& context) {
  call.argument(0).evaluate(context);
  const uint32_t oid = oid_of(call.argument(0).type);
  return ObjectReference::pack(oid, context.host->object_name(TypeId::regtype, oid), *context.arena);
}

}  // namespace

uint32_t oid_of_object(SessionState& session, TypeId kind, std::string_view text, NeedsUsage usage) {
  if (kind == TypeId::regtype) return read_type_name(session, text, usage);
  if (kind == TypeId::regoper || kind == TypeId::regoperator) unsupported("a reference to an operator");
  if (kind == TypeId::regprocedure) return function_with_signature(session, text, usage);
  const QualifiedName wanted = read_qualified_name(text);
  if (!wanted.database.empty() && wanted.database != session.settings.database())
    unsupported("a reference to another database");
  if (kind == TypeId::regrole) {
    return oid_of_role(role_named(session, wanted.name).name);
  }
  const auto require_namespace = [&](std::string_view name) {
    return session.search_path().require_namespace(*session.catalog.schema(), name);
  };
  if (kind == TypeId::regnamespace) {
    if (!wanted.schema.empty()) fail(sqlstate::invalid_name, "invalid name syntax");
    return static_cast<uint32_t>(require_namespace(wanted.name));
  }
  if (!wanted.schema.empty()) require_namespace(wanted.schema);
  if (kind == TypeId::regproc) return find_any_function(session, wanted, std::nullopt, usage);
  if (const std::optional<uint32_t> oid = find_class(session, wanted, usage)) return *oid;
  fail(sqlstate::undefined_table, R"(relation "{}{}{}" does not exist)", wanted.schema,
       wanted.schema.empty() ? "" : ".", wanted.name);
}

std::string name_of_object(SessionState& session, TypeId kind, uint32_t oid) {
  if (oid == 0) return "-";
  if (kind == TypeId::regoper || kind == TypeId::regoperator) return std::to_string(oid);
  if (kind == TypeId::regtype) {
    if (const std::optional<Type> type = described_type(oid)) return to_string(*type);
    if (std::optional<std::string> name = user_type_name(session, oid)) return *std::move(name);
    for (const auto& [its_oid, pseudo_type] : oids::pseudo_types) {
      if (oid == its_oid) return pseudo_type;
    }
  } else if (kind == TypeId::regproc || kind == TypeId::regprocedure) {
    if (const StoredFunction* stored = stored_function_with_oid(session, oid)) {
      return (kind == TypeId::regproc ? sql::name_of_function : signature_of)(*session.catalog.schema(),
                                                                              session.search_path(), *stored);
    }
    if (std::optional<std::string> name = name_of_function(oid, kind == TypeId::regprocedure)) return *name;
  } else if (kind == TypeId::regrole) {
    for (const Role& role : list_roles(session)) {
      if (oid_of_role(role.name) == oid) return quote_identifier(role.name);
    }
  } else if (kind == TypeId::regnamespace) {
    const ObjectId id{oid};
    const Object* holder = session.find_holder(id);
    if (is_system_namespace(id) || (holder != nullptr && holder->kind() == ObjectKind::name_space)) {
      return quote_identifier(name_of_namespace(*session.catalog.schema(), id));
    }
  } else if (const std::optional<ClassName> relation = name_of_class(session, oid)) {
    return session.relation_name(relation->space, relation->name);
  }
  return std::to_string(oid);
}

std::optional<uint32_t> find_class(const SessionState& session, std::string_view text) {
  return find_class(session, read_qualified_name(text), NeedsUsage::yes);
}

std::optional<bool> is_class_visible(const SessionState& session, uint32_t oid) {
  const std::optional<ClassName> relation = name_of_class(session, oid);
  if (!relation) return std::nullopt;
  if (const auto* type = session.catalog.schema()->find<UserType>(ObjectId{oid}))
    return name_of_user_type(*session.catalog.schema(), session.search_path(), *type) ==
           quote_identifier(type->name);
  return session.namespace_of({}, relation->name) == relation->space;
}

std::optional<std::string> user_type_name(const SessionState& session, uint32_t oid) {
  const Schema& schema = *session.catalog.schema();
  const auto* own = schema.find<UserType>(ObjectId{oid});
  const std::optional<Type> type = user_type_with_oid(schema, oid);
  if (!type || session.find_holder(own != nullptr ? own->id : DeclaredType{*type}.definition()) == nullptr)
    return std::nullopt;
  return own != nullptr ? name_of_user_type(schema, session.search_path(), *own)
                        : name_of_type(schema, session.search_path(), {*type});
}

Routines object_name_routines() {
  using enum TypeId;
  constexpr Stability stable = Stability::stable;
  return {
      {"pg_describe_object", {oid, oid, int4}, text, describing<description_of_object>, stable},
      {"pg_typeof", {any_element}, regtype, type_of_argument, stable, /*accepts_nulls=*/true},
      {"pg_typeof", {any_array}, regtype, type_of_argument, stable, /*accepts_nulls=*/true},
      {"to_regclass", {text}, regclass, strict<reference_or_null>, stable},
      {"to_regnamespace", {text}, regnamespace, strict<reference_or_null>, stable},
      {"to_regproc", {text}, regproc, strict<reference_or_null>, stable},
      {"to_regprocedure", {text}, regprocedure, strict<reference_or_null>, stable},
      {"to_regrole", {text}, regrole, strict<reference_or_null>, stable},
      {"to_regtype", {text}, regtype, strict<reference_or_null>, stable},
  };
}

}  // namespace spillway::sql::system
