// What the catalog shows of users, of their rights and of their settings.
#pragma once

#include <optional>
#include <string>

#include "sql/executor/execution.h"
#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

class RowWriter;

// It lists the roles once for each statement.
std::optional<std::string> name_of_role(EvaluationContext& context, int64_t oid);

void fill_roles(RowWriter& writer);
// pg_authid, which only a superuser may read. The administrator's own password is not stored.
void fill_credentials(RowWriter& writer);
void fill_memberships(RowWriter& writer);
void fill_role_settings(RowWriter& writer);
void fill_settings(RowWriter& writer);

// has_table_privilege and its kin.
Routines privilege_routines();

}  // namespace spillway::sql::system
