// The methods of SessionRights that keep SR4.
#include <algorithm>
#include <set>

#include "sql/catalog/stored_function.h"
#include "sql/executor/operator.h"
#include "sql/executor/session_rights.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

bool runs_code(const Schema& schema, ObjectId id) {
  const auto is_function = [&](ObjectId other) { return schema.find<StoredFunction>(other) != nullptr; };
  const auto* domain = schema.find<UserType>(id);
  check_stack_depth();
  return is_function(id) ||
         (domain != nullptr && std::ranges::any_of(domain->dependencies, [&](const ObjectDependency& each) {
            check_for_interrupts();
            return runs_code(schema, each.on.id);
          }));
}

// Where it calls functions, and for a default also how.
std::set<std::pair<ObjectDependency, std::string_view>> calls_of(const Schema& schema, const Object* object) {
  std::set<std::pair<ObjectDependency, std::string_view>> calls;
  if (object == nullptr) return calls;
  const auto* table = object->as<Table>();
  for (const ObjectDependency& dependency : object->dependencies) {
    if (!runs_code(schema, dependency.on.id)) continue;
    const auto column = table == nullptr ? std::nullopt : table->position_of_column(dependency.from.column);
    calls.emplace(dependency, column ? std::string_view(table->columns[*column].default_text) : "");
  }
  return calls;
}

}  // namespace

void SessionRights::require_right_to_attach_code(const Object* old, const Object& now) {
  if (authority().is_superuser || !authority().has(predefined_role::write_all_data) || is_temporary(now.id))
    return;
  const Schema& schema = *catalog_.schema();
  const bool is_in_new_place = old == nullptr || old->parent != now.parent || old->name != now.name;
  auto calls = calls_of(schema, &now);
  for (const auto& known : calls_of(schema, is_in_new_place ? nullptr : old)) calls.erase(known);
  if (calls.empty() && !(is_in_new_place && now.kind() == ObjectKind::function)) return;

  Authority without = authority();
  without.inherited.erase(std::string(predefined_role::write_all_data));
  const auto holds_without = [&](const Object& object, Privileges privilege) {
    return overlap(without.privileges(acl_of(object), securable_of(object)), privilege);
  };
  const auto is_allowed_trigger = [&](const auto& call) {
    const auto* table = now.as<Table>();
    return table != nullptr && std::ranges::count(table->triggers, call.first.from.id, &Trigger::id) > 0 &&
           holds_without(now, Privileges::trigger);
  };
  const Object* place = schema.holder_of(now.parent);
  if (place != nullptr && holds_without(*place, Privileges::create) &&
      (without.has(old == nullptr ? owner_of_new(now) : owner_of(now)) ||
       std::ranges::all_of(calls, is_allowed_trigger)))
    return;
  SqlError error(sqlstate::insufficient_privilege,
                 fmt::format("permission denied to put code into {} {}", name_of(now.kind()), now.name));
  error.hint = "That takes owning it, and CREATE on its schema. pg_write_all_data stands for neither.";
  throw error;
}

bool SessionRights::runs_as_owner(const StoredFunction& function, const Execution* statement) {
  constexpr size_t most_remembered = 32;
  if (function.is_security_definer) return true;
  if (may_be_planted(function, statement)) {
    // Otherwise it would be the scope's owner who gained rights.
    if (!authority().may_become(owner_of(function))) fail_permission_denied(function);
    return true;
  }
  // Any other caller would gain rights by it. One that creates roles can make itself the owner's member
  // anyway.
  if (!authority().is_superuser && !authority().creates_roles) return false;
  if (function.id == ObjectId{} || std::ranges::count(trusted_functions_, function.id) > 0) return false;
  const auto owner = shared_authority_of(owner_of(function));
  if (!owner->authority.is_superuser && owner->authority.has(predefined_role::write_all_data))
    return owner->authority.name != authority().name;
  if (trusted_functions_.size() == most_remembered) trusted_functions_.clear();
  trusted_functions_.push_back(function.id);
  return false;
}

}  // namespace spillway::sql
