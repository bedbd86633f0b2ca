// Functions that ask the session: the time, randomness, settings, and what drivers want to know.
#include "sql/expression/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/byte_string.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

int64_t transaction_timestamp(Call call) { return call.time().transaction_start; }
int64_t statement_timestamp(Call call) { return call.time().statement_start; }
int64_t clock_timestamp(Call call) { return call.host().clock_timestamp(); }

double random_fraction(Call call) { return static_cast<double>(call.host().random_bits() >> 11) * 0x1p-53; }

Text random_uuid(Call call) {
  auto bytes = std::bit_cast<std::array<char, kUuidBytes>>(
      std::array{call.host().random_bits(), call.host().random_bits()});
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | 0x40);  // Version 4,
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);  // of RFC 4122's variant.
  return call.arena().copy(Text(bytes.data(), bytes.size()));
}

std::string current_setting(Call call, Text name) { return call.host().setting(name); }
std::string set_config(Call call, Text name, Text value, bool local) {
  return call.host().set_setting(name, value, local);
}
std::string session_user(Call call) { return call.host().setting("session_authorization"); }
std::string version(Call call) { return "PostgreSQL " + call.host().setting("server_version"); }
std::string current_database(Call call) { return call.host().database_name(); }
int64_t backend_id(Call call) { return call.host().backend_id(); }
Text current_schema() { return "public"; }

// A standby turns clients away, so whoever can ask is on the primary.
bool is_in_recovery() { return false; }

// Connection pools call this on every release. No advisory lock can be taken, so none is held.
Text release_advisory_locks() { return ""; }

}  // namespace

Routines session_routines() {
  using enum Stability;
  return {
      {"clock_timestamp", {}, kTimestampTz, strict<clock_timestamp>, kVolatile},
      {"current_database", {}, kName, strict<current_database>, kStable},
      {"current_schema", {}, kName, strict<current_schema>, kStable},
      {"current_setting", {kText}, kText, strict<current_setting>, kStable},
      {"current_setting", {kText, kBool}, kText, nullptr},
      {"gen_random_uuid", {}, kUuid, strict<random_uuid>, kVolatile},
      {"now", {}, kTimestampTz, strict<transaction_timestamp>, kStable},
      {"pg_advisory_unlock_all", {}, kText, strict<release_advisory_locks>, kVolatile},
      {"pg_backend_pid", {}, kInt4, strict<backend_id>, kStable},
      {"pg_is_in_recovery", {}, kBool, strict<is_in_recovery>, kStable},
      {"random", {}, kFloat8, strict<random_fraction>, kVolatile},
      {"session_user", {}, kName, strict<session_user>, kStable},
      {"set_config", {kText, kText, kBool}, kText, strict<set_config>, kVolatile},
      {"statement_timestamp", {}, kTimestampTz, strict<statement_timestamp>, kStable},
      {"transaction_timestamp", {}, kTimestampTz, strict<transaction_timestamp>, kStable},
      {"version", {}, kText, strict<version>, kStable},
  };
}

}  // namespace spillway::sql
