// Between the names and the OIDs of relations, types, schemas and functions, for regclass and its kin.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/executor/session_state.h"
#include "sql/executor/system_catalog.h"
#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

// These two are FunctionHost's find_object() and object_name().
uint32_t oid_of_object(SessionState& session, TypeId kind, std::string_view text, NeedsUsage usage);
std::string name_of_object(SessionState& session, TypeId kind, uint32_t oid);

// The relation that this text names, which is a table, an index, a sequence or a view.
std::optional<uint32_t> find_class(const SessionState& session, std::string_view text);
// Whether the search path finds the relation by its bare name. Nothing if there is no such relation.
std::optional<bool> is_class_visible(const SessionState& session, uint32_t oid);

// Of an enum, an array of one, or a domain.
std::optional<std::string> user_type_name(const SessionState& session, uint32_t oid);

// to_regclass and its kin, and pg_typeof.
Routines object_name_routines();

}  // namespace spillway::sql::system
