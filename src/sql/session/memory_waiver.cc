#include "sql/session/memory_waiver.h"

#include <algorithm>
#include <array>

#include "io/tasks/preemption.h"
#include "sql/parser/lexer.h"

namespace spillway::sql {

bool MemoryWaiver::is_for(std::string_view text) {
  static constexpr auto verbs = std::to_array<std::string_view>(
      {"abort", "begin", "close", "commit", "deallocate", "discard", "end", "rollback", "start"});
  if (text.size() > Statement::max_waived_text_bytes) return false;
  const auto unchecked = io::InterruptScope::uninterruptible();  // Its check is what may have to be waived.
  const Token first = Lexer(text).next();
  return std::ranges::any_of(verbs, [&](std::string_view verb) { return first.is(verb); });
}

}  // namespace spillway::sql
