// The parameters of a statement whose types a user has defined.
#pragma once

#include "sql/planner/planner.h"

namespace spillway::sql {

// Replaces each type that only names an OID (see type_to_look_up) by what the schema says of it.
void look_up_declared_types(ParameterTypes& parameters, const Schema& schema);

// Once the whole statement is bound. A parameter must pass its domain's constraints even if nothing reads it.
void plan_domain_parameters(Planner& planner);

}  // namespace spillway::sql
