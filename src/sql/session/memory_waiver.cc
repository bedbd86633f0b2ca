#include "sql/session/memory_waiver.h"

#include <algorithm>
#include <array>

#include "io/tasks/preemption.h"
#include "sql/parser/lexer.h"

namespace spillway::sql {

namespace {

bool is_within_allowance(SessionState& session) {
  constexpr size_t allowance_bytes = 16 * KiB;
  const MemoryAccount* const account = MemoryContext::current().account;
  if (account == nullptr) return false;
  if (session.end_of_allowance == 0) session.end_of_allowance = account->used_bytes() + allowance_bytes;
  return account->used_bytes() < session.end_of_allowance;
}

}  // namespace

bool MemoryWaiver::is_for(SessionState& session, std::string_view text) {
  static constexpr auto verbs = std::to_array<std::string_view>(
      {"abort", "begin", "close", "commit", "deallocate", "discard", "end", "rollback", "start"});
  if (text.size() > Statement::max_waived_text_bytes) return false;
  const StatementKind kind = kind_of_statement(text);
  if (kind == StatementKind::work) return false;
  const auto unchecked = io::InterruptScope::uninterruptible();  // Its check is what may have to be waived.
  const Token first = Lexer(text).next();
  return std::ranges::any_of(verbs, [&](std::string_view verb) { return first.is(verb); }) ||
         (kind == StatementKind::housekeeping && is_within_allowance(session));
}

}  // namespace spillway::sql
