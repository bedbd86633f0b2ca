// Defaults and checks that name a sequence, as in nextval('invoice_id_seq'). They look the name up each time.
//   SU1. A sequence is not dropped while one of them names it. A new one could take its name, and would give
//        the same numbers again.
#pragma once

#include <span>
#include <string>

#include "sql/executor/session_state.h"
#include "sql/parser/ast/expressions.h"

namespace spillway::sql {

// For a new definition, which whoever drops the sequence cannot see before it is committed.
void lock_sequences_in(const ast::Expr& definition, SessionState& session);

// After these sequences have been dropped. With `cascade` it removes their users, and otherwise they are a
// 2BP01.
void settle_users_of(std::span<const std::string> sequences, bool cascade, SessionState& session);

}  // namespace spillway::sql
