#include "sql/system/roles.h"

#include <absl/strings/ascii.h>

#include <map>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/session_state.h"
#include "sql/system/row_writer.h"
#include "sql/types/array.h"
#include "sql/users/accounts.h"

namespace spillway::sql::system {
namespace {

// As "name=value", by user and database.
std::map<std::pair<std::string, std::string>, std::vector<Value>> stored_defaults(Execution& execution,
                                                                                  Arena& texts) {
  std::map<std::pair<std::string, std::string>, std::vector<Value>> configs;
  for (const auto& [scope, setting] : or_fail(list_defaults(execution.transaction()))) {
    configs[{scope.user, scope.database}].push_back(
        Value::of_bytes(texts.copy(setting.name + "=" + setting.value)));
  }
  return configs;
}

void add_role(RowWriter& writer, const Role& role) {
  writer.add({{"oid", oid_of_role(role.name)},
              {"rolname", role.name},
              {"rolsuper", role.is_superuser},
              {"rolcreaterole", role.creates_roles},
              {"rolcreatedb", role.creates_databases},
              {"rolcanlogin", role.can_log_in},
              {"rolinherit", role.inherits},
              {"rolreplication", role.replicates},
              {"rolbypassrls", role.bypasses_row_security},
              {"rolconnlimit", role.connection_limit}});
  if (role.valid_until) writer.amend({{"rolvaliduntil", *role.valid_until}});
}

}  // namespace

std::optional<std::string> name_of_role(EvaluationContext& context, int64_t oid) {
  if (oid == oid_of_role(administrator_name)) return std::string(administrator_name);
  using NamesByOid = std::map<int64_t, std::string>;
  const auto names = context.cache->object_of<NamesByOid>(&account_keys, [&] {
    auto made = std::make_shared<NamesByOid>();
    for (const Role& role : list_roles(Execution::of(context).session()))
      made->emplace(oid_of_role(role.name), role.name);
    return made;
  });
  return names->contains(oid) ? std::optional(names->at(oid)) : std::nullopt;
}

void fill_memberships(RowWriter& writer) {
  for (const Role& member : list_roles(writer.execution().session())) {
    for (const Membership& membership : member.memberships) {
      writer.add({{"roleid", oid_of_role(membership.role)},
                  {"member", oid_of_role(member.name)},
                  {"grantor", oid_of_role(membership.grantor)},
                  {"admin_option", membership.has_admin_option}});
    }
  }
}

void fill_roles(RowWriter& writer) {
  Arena texts;
  auto configs = stored_defaults(writer.execution(), texts);
  for (const Role& role : list_roles(writer.execution().session())) {
    add_role(writer, role);
    writer.amend({{"rolpassword", "********"}});
    const std::vector<Value>& config = configs[{role.name, ""}];
    if (!config.empty()) writer.amend({{"rolconfig", Array::pack(config, writer.arena())}});
  }
}

void fill_role_settings(RowWriter& writer) {
  Arena texts;
  for (const auto& [scope, config] : stored_defaults(writer.execution(), texts)) {
    const auto& [user, database] = scope;
    const auto* entry = writer.schema().find<DatabaseEntry>(cluster_id, database);
    if (!database.empty() && entry == nullptr) continue;  // 0.2.0 took any name, and it has no alias yet.
    writer.add({{"setdatabase", entry == nullptr ? ObjectId{} : entry->id},
                {"setrole", oid_of_role(user)},
                {"setconfig", Array::pack(config, writer.arena())}});
  }
}

void fill_credentials(RowWriter& writer) {
  if (!writer.execution().session().rights.authority_to("read pg_authid").is_superuser)
    fail(sqlstate::insufficient_privilege, "permission denied for table pg_authid");
  for (const Role& role : list_roles(writer.execution().session())) {
    add_role(writer, role);
    if (!role.password.empty()) writer.amend({{"rolpassword", role.password}});
  }
}

void fill_settings(RowWriter& writer) {
  const Settings& settings = writer.execution().settings();
  for (const Parameter& parameter : all_parameters()) {
    const auto [type, unit, in_unit] = describe(parameter);
    const std::string_view value = settings.value_of(parameter);
    writer.add({{"name", parameter.name},
                {"setting", in_unit(value)},
                {"short_desc", std::string_view()},  // Tools cannot read a NULL here.
                {"vartype", type},
                {"context", parameter.canonical == nullptr ? "internal"
                            : parameter.is_privileged      ? "superuser"
                                                           : "user"},
                {"source", value == parameter.default_value ? "default" : "session"},
                {"boot_val", in_unit(parameter.default_value)},
                {"reset_val", in_unit(settings.initial_value_of(parameter))}});
    if (!unit.empty()) writer.amend({{"unit", unit}});
  }
}

}  // namespace spillway::sql::system
