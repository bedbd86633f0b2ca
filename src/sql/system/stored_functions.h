// What the catalog shows of users' functions and of triggers.
#pragma once

#include <cstdint>
#include <string>

#include "sql/catalog/stored_function.h"
#include "sql/executor/session_state.h"
#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

class RowWriter;

// Null unless the OID is that of one in the session's database.
const StoredFunction* stored_function_with_oid(const SessionState& session, int64_t oid);

// As pg_get_function_arguments and pg_get_function_result give them.
std::string parameter_list_of(const StoredFunction& function, bool with_defaults, const Execution& execution);
std::string result_of(const StoredFunction& function, const Execution& execution);

// Rows of pg_proc, pg_language, pg_trigger and information_schema.triggers.
void add_stored_functions(RowWriter& writer);
void add_stored_languages(RowWriter& writer);
void fill_aggregates(RowWriter& writer);
void fill_triggers(RowWriter& writer);
void fill_standard_triggers(RowWriter& writer);

Routines stored_function_routines();

}  // namespace spillway::sql::system
