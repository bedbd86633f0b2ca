// A connection that has more than its share of memory must still be able to run the statements that free
// some: ROLLBACK, COMMIT, CLOSE, DEALLOCATE and DISCARD, and BEGIN, whose success drivers take for
// granted. Parsing and planning them takes memory too, and so
// may taking in another session's DDL. While a MemoryWaiver applies, none of that is refused. It applies only
// to short texts without parameters, so what they can take is bounded.
// Other housekeeping, such as SET and SAVEPOINT, keeps what it takes, and drivers hide its errors. It has a waiver
// until it has taken a small allowance since the connection was last found within its share.
#pragma once

#include <string_view>
#include <utility>

#include "base/memory_account.h"
#include "sql/executor/session_state.h"
#include "sql/session/statement.h"

namespace spillway::sql {

class MemoryWaiver {
 public:
  // Judges by the first word, for a text that is not parsed yet.
  static bool is_for(SessionState& session, std::string_view text);
  static bool is_for(SessionState& session, const Statement& statement) {
    const Plan& plan = statement.plan();
    return statement.has_memory_waiver() ||
           (!plan.is_query && plan.tables.empty() && plan.parameter_types.empty() &&
            is_for(session, statement.text()));
  }

  MemoryWaiver(SessionState& session, bool applies)
      : session_(session),
        outer_(std::exchange(session.is_memory_waived, applies)),
        refusal_(applies ? MemoryRefusal::forbidden() : MemoryRefusal::allowed()) {}
  MemoryWaiver(const MemoryWaiver&) = delete;
  MemoryWaiver& operator=(const MemoryWaiver&) = delete;
  ~MemoryWaiver() { session_.is_memory_waived = outer_; }

 private:
  SessionState& session_;
  const bool outer_;
  const MemoryRefusal refusal_;
};

}  // namespace spillway::sql
