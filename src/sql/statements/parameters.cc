#include "sql/statements/parameters.h"

#include "sql/catalog/user_type.h"
#include "sql/planner/clause.h"

namespace spillway::sql {

void look_up_declared_types(ParameterTypes& parameters, const Schema& schema) {
  for (uint32_t index = 0; index < parameters.types.size(); ++index) {
    if (!parameters.types[index].is(TypeId::enumeration)) continue;
    const uint32_t oid = oid_of(parameters.types[index]);
    const std::optional<Type> found = user_type_with_oid(schema, oid);
    if (!found) unsupported(fmt::format("the parameter type with OID {}", oid));
    const auto* defined = schema.find<UserType>(ObjectId{oid});
    parameters.declare(index, {*found, defined != nullptr && defined->is_domain ? oid : 0});
  }
}

void plan_domain_parameters(Planner& planner) {
  if (!planner.parameters().may_grow) return;  // They do not come from a client.
  const Names none;
  for (const auto& [index, named] : planner.parameters().domains) {
    if (named.domain == 0) continue;
    const Expression* value = planner.binder().parameter(static_cast<int32_t>(index + 1));
    planner.plan().domain_parameters.push_back(
        {index, named.domain, Clause(planner, none, "parameters").constrain(value, named.domain)});
  }
  for (uint32_t index = 0; index < planner.parameters().types.size(); ++index) {
    if (!planner.parameters().types[index].has_named_rows()) continue;
    const Expression* value = planner.binder().parameter(static_cast<int32_t>(index + 1));
    const Expression* checked = planner.binder().check_fields(value, Binder::NullFields::are_checked);
    if (checked != value) planner.plan().domain_parameters.push_back({index, 0, checked});
  }
}

}  // namespace spillway::sql
