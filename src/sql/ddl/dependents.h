// Dropping objects together with all that depends on them or lies in them.
#pragma once

#include <span>
#include <string>

#include "sql/executor/session_state.h"

namespace spillway::sql {

// The caller has locked the targets exclusively. One may be a column or a key that its table has just lost;
// then only its dependents remain to be dropped. Without `cascade`, one that would not go by itself is a
// 2BP01. `what` names the targets in that error. If it is empty, the client is not told what else was
// dropped. For a column, `with_column` is the schema from just before it went.
void drop_with_dependents(SessionState& session, std::span<const ObjectAddress> targets, bool cascade,
                          std::string_view what, std::shared_ptr<const Schema> with_column = nullptr);

// Fails with 0A000 if a view, a trigger or a publication names the column.
void require_changeable_type(const Schema& schema, ObjectAddress column);

inline constexpr std::string_view hint_to_cascade = "Use DROP ... CASCADE to drop the dependent objects too.";
SqlError refusal_to_drop(std::string_view what);

}  // namespace spillway::sql
