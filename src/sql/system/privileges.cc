// has_table_privilege and its kin.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/planner/system_relations.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"
#include "sql/system/roles.h"
#include "sql/users/accounts.h"

namespace spillway::sql::system {
namespace {

enum class AskedColumn : uint8_t { none, given, any };

// An OID that is no role's has what PUBLIC has.
Authority authority_given(EvaluationContext& context, Type type, Value given) {
  SessionState& session = Execution::of(context).session();
  const std::optional<std::string> name = type.is(TypeId::oid) ? name_of_role(context, given.integer())
                                          : given.bytes() == "public"
                                              ? std::nullopt
                                              : std::optional(role_named(session, given.bytes()).name);
  return name ? session.rights.authority_of(*name) : Authority{.inherited = {{std::string(every_role), 0}}};
}

TypeId reference_to(Securable kind) {
  if (kind == Securable::name_space) return TypeId::regnamespace;
  if (kind == Securable::function) return TypeId::regprocedure;
  return kind == Securable::type ? TypeId::regtype : TypeId::regclass;
}

// A name that means nothing is an error, and such an OID gives nothing.
std::optional<ObjectId> object_given(SessionState& session, Securable kind, Type type, Value given) {
  if (type.is(TypeId::oid)) {
    const auto oid = static_cast<uint32_t>(given.integer());
    const bool exists = kind == Securable::database
                            ? session.catalog.schema()->find<DatabaseEntry>(ObjectId{oid}) != nullptr
                            : oid != 0 && session.object_name(reference_to(kind), oid) != std::to_string(oid);
    return exists ? std::optional(ObjectId{oid}) : std::nullopt;
  }
  if (kind == Securable::database) return session.database_named(given.bytes());
  if (kind == Securable::name_space)
    return session.search_path().require_namespace(*session.catalog.schema(), given.bytes());
  return ObjectId{session.find_object(reference_to(kind), given.bytes())};
}

Acl acl_of_built_in(Securable kind, ObjectId id) {
  const auto relation = std::ranges::find(all_relations(), static_cast<uint32_t>(id), &SystemRelation::oid);
  const bool is_secret = kind == Securable::relation && relation != all_relations().end() &&
                         (relation->name == "pg_authid" || relation->name == "pg_shadow");
  Acl acl = Acl::initial(kind, administrator_name);
  if (!is_secret)
    acl.merge(
        {std::string(every_role), acl.owner, privileges_on(kind) & (Privileges::select | Privileges::usage)});
  return acl;
}

std::optional<int16_t> column_given(const Object& relation, Type type, Value given) {
  for (const auto& [name, number] : column_numbers_of(relation)) {
    if (type.is(TypeId::int2) ? number == given.integer() : name == given.bytes()) return number;
  }
  if (type.is(TypeId::int2)) return std::nullopt;
  fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", given.bytes(),
       relation.name);
}

// Whether `holds` is true of any entry of "SELECT, UPDATE WITH GRANT OPTION". It gives nothing for a word
// that it does not know.
bool holds_any(std::string_view list,
               absl::FunctionRef<std::optional<bool>(std::string_view word, bool with_option)> holds) {
  bool is_held = false;
  for (const absl::string_view entry : absl::StrSplit(absl::string_view(list.data(), list.size()), ',')) {
    check_for_interrupts();
    const std::string words = absl::AsciiStrToLower(absl::StripAsciiWhitespace(entry));
    const bool with_option = words.ends_with(" with grant option") || words.ends_with(" with admin option");
    const std::optional<bool> answer =
        holds(with_option ? words.substr(0, words.rfind(" with ")) : words, with_option);
    if (!answer) fail(sqlstate::invalid_parameter_value, R"(unrecognized privilege type: "{}")", words);
    is_held |= *answer;
  }
  return is_held;
}

// The arguments are perhaps a role, an object, perhaps a column, and a list of privileges.
Value inquire(Securable kind, AskedColumn asked, const Expression& call, EvaluationContext& context) {
  std::vector<Value> values;
  for (const Expression* argument : call.arguments) {
    if (values.emplace_back(argument->evaluate(context)).is_null()) return Value::null();
  }
  SessionState& session = Execution::of(context).session();
  const size_t place = values.size() - (asked == AskedColumn::given ? 3 : 2);
  const Authority role =
      place > 0 ? authority_given(context, call.argument(0).type, values[0]) : session.rights.authority();
  const std::optional<ObjectId> id = object_given(session, kind, call.argument(place).type, values[place]);
  if (!id) return Value::null();
  const Object* object = session.find_holder(*id);
  // The built-in objects of different catalogs may share an OID.
  if (object != nullptr && *id < ObjectId{first_user_oid} && securable_of(*object) != kind) object = nullptr;
  if (kind == Securable::sequence && (object == nullptr || object->kind() != ObjectKind::sequence))
    fail(sqlstate::wrong_object_type, "that relation is not a sequence");

  std::optional<int16_t> column = asked == AskedColumn::any ? Authority::any_column : 0;
  if (asked == AskedColumn::given && object != nullptr)
    column = column_given(*object, call.argument(place + 1).type, values[place + 1]);
  if (!column) return Value::null();
  const Acl acl = object != nullptr ? session.rights.acl_of(*object) : acl_of_built_in(kind, *id);
  return Value::of_bool(
      holds_any(values.back().bytes(), [&](std::string_view word, bool with_option) -> std::optional<bool> {
        const Privileges privilege = privilege_named(word);
        if (!overlap(privilege, asked == AskedColumn::none ? privileges_on(kind) : column_privileges))
          return std::nullopt;
        return overlap(privilege,
                       with_option ? role.grant_options(acl, *column) : role.privileges(acl, kind, *column));
      }));
}

template <Securable kind, AskedColumn asked = AskedColumn::none>
void add_privilege_inquiry(Routines& all, std::string_view function, Type column = {}) {
  const Evaluator evaluate = [](const Expression& call, EvaluationContext& context) {
    return inquire(kind, asked, call, context);
  };
  for (const Type object : {TypeId::text, TypeId::oid}) {
    std::vector<Type> parameters{object, TypeId::text};
    if (asked == AskedColumn::given) parameters.insert(parameters.begin() + 1, column);
    all.push_back({function, parameters, TypeId::boolean, evaluate, Stability::stable});
    parameters.insert(parameters.begin(), Type());
    for (const Type role : {TypeId::name, TypeId::oid}) {
      parameters.front() = role;
      all.push_back({function, parameters, TypeId::boolean, evaluate, Stability::stable});
    }
  }
}

bool holds_role(Call call, const Authority& member, size_t position, Value given, std::string_view list) {
  SessionState& session = Execution::of(call.context).session();
  const std::optional<std::string> role = call.argument_type(position).is(TypeId::oid)
                                              ? name_of_role(call.context, given.integer())
                                              : role_named(session, given.bytes()).name;
  return holds_any(list, [&](std::string_view word, bool with_option) -> std::optional<bool> {
    if (word != "usage" && word != "member") return std::nullopt;
    if (member.is_superuser || !role) return member.is_superuser;
    if (with_option) return session.rights.stored().has_admin_option(member, *role);
    return word == "usage" ? member.has(*role) : member.may_become(*role);
  });
}

bool has_role(Call call, Value role, std::string_view list) {
  return holds_role(call, Execution::of(call.context).session().rights.authority(), 0, role, list);
}

bool other_has_role(Call call, Value member, Value role, std::string_view list) {
  return holds_role(call, authority_given(call.context, call.argument_type(0), member), 1, role, list);
}

}  // namespace

Routines privilege_routines() {
  Routines all;
  add_privilege_inquiry<Securable::relation>(all, "has_table_privilege");
  add_privilege_inquiry<Securable::relation, AskedColumn::any>(all, "has_any_column_privilege");
  for (const Type column : {TypeId::text, TypeId::int2})
    add_privilege_inquiry<Securable::relation, AskedColumn::given>(all, "has_column_privilege", column);
  add_privilege_inquiry<Securable::sequence>(all, "has_sequence_privilege");
  add_privilege_inquiry<Securable::name_space>(all, "has_schema_privilege");
  add_privilege_inquiry<Securable::database>(all, "has_database_privilege");
  add_privilege_inquiry<Securable::function>(all, "has_function_privilege");
  add_privilege_inquiry<Securable::type>(all, "has_type_privilege");
  for (const Type role : {TypeId::name, TypeId::oid}) {
    all.push_back(
        {"pg_has_role", {role, TypeId::text}, TypeId::boolean, strict<has_role>, Stability::stable});
    for (const Type member : {TypeId::name, TypeId::oid})
      all.push_back({"pg_has_role",
                     {member, role, TypeId::text},
                     TypeId::boolean,
                     strict<other_has_role>,
                     Stability::stable});
  }
  return all;
}

}  // namespace spillway::sql::system
