#include "sql/system/log_positions.h"

#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"

namespace spillway::sql::system {
namespace {

int64_t current_position(Call call) {
  return static_cast<int64_t>(Execution::of(call.context).transaction().visible_position());
}

Numeric bytes_between(int64_t later, int64_t earlier) { return subtract(Numeric{later}, Numeric{earlier}); }

}  // namespace

Routines log_position_routines() {
  using enum TypeId;
  return {
      {"pg_current_wal_flush_lsn", {}, pg_lsn, strict<current_position>, Stability::volatile_call},
      {"pg_current_wal_lsn", {}, pg_lsn, strict<current_position>, Stability::volatile_call},
      {"pg_wal_lsn_diff", {pg_lsn, pg_lsn}, numeric, strict<bytes_between>},
  };
}

}  // namespace spillway::sql::system
