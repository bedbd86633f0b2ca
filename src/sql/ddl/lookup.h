// Finding and locking the relation that a DDL statement names.
#pragma once

#include <memory>
#include <string_view>

#include "sql/executor/session_state.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

// Locking them is for dropping or restarting them, and goes with mode `exclusive`.
enum class Sequences : uint8_t { leave, lock };

// The table to which the name belongs, locked in mode `alter` at least. Null if there is none.
std::shared_ptr<const Table> lock_owner(SessionState& session, std::string_view schema, std::string_view name,
                                        LockMode mode, Sequences sequences = Sequences::leave);

// Fails unless the name is that of a table. Null if it is missing and `may_be_missing`.
std::shared_ptr<const Table> lock_table(SessionState& session, const ast::ObjectName& name, LockMode mode,
                                        bool may_be_missing = false, Sequences sequences = Sequences::leave);

// Fails if a cursor or a portal of this session reads the table. Their plans survive only a change of names.
void require_no_open_query(SessionState& session, const Table& table);

// Its table is locked, so no other DROP has taken it. But `release-page --without-proof` may have.
void drop_tree_unless_lost(SessionState& session, TreeId tree);

// For IF NOT EXISTS: claims the name, or tells the client that it is taken.
bool claim_or_skip(SessionState& session, std::string_view name);

[[noreturn]] void fail_not_a_table(std::string_view name);

}  // namespace spillway::sql
