#include "sql/system/monitoring_functions.h"

#include <chrono>

#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/types/datetime.h"

namespace spillway::sql::system {
namespace {

const std::chrono::system_clock::time_point start_of_process = std::chrono::system_clock::now();

int64_t start_time() {
  return timestamp_from_unix_micros(start_of_process.time_since_epoch() / std::chrono::microseconds(1));
}

// It is no pg_lsn, since all of those are positions of the change feed.
int64_t log_position(Call call) {
  Transaction& transaction = Execution::of(call.context).transaction();
  const LogPosition position = transaction.visible_position();
  transaction.depend_on(position);
  return static_cast<int64_t>(position);
}

Numeric bytes_between(int64_t later, int64_t earlier) { return subtract(Numeric{later}, Numeric{earlier}); }

}  // namespace

Routines monitoring_routines() {
  using enum TypeId;
  return {
      {"pg_postmaster_start_time", {}, timestamp_tz, strict<start_time>, Stability::stable},
      {"pg_wal_lsn_diff", {pg_lsn, pg_lsn}, numeric, strict<bytes_between>},
      {"spillway_log_position", {}, int8, strict<log_position>, Stability::volatile_call},
  };
}

}  // namespace spillway::sql::system
