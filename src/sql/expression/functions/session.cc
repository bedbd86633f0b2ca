// Functions that ask the session: the time, randomness, settings, and what drivers want to know.
#include <absl/strings/ascii.h>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/settings/parameters.h"
#include "sql/types/codecs/byte_string.h"
#include "sql/types/error.h"
#include "sql/types/network_address.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

int64_t transaction_timestamp(Call call) { return call.time().transaction_start; }
int64_t statement_timestamp(Call call) { return call.time().statement_start; }
int64_t clock_timestamp(Call call) { return call.host().clock_timestamp(); }

double random_fraction(Call call) { return static_cast<double>(call.host().random_bits() >> 11) * 0x1p-53; }

Text random_uuid(Call call) {
  auto bytes = std::bit_cast<std::array<char, uuid_bytes>>(
      std::array{call.host().random_bits(), call.host().random_bits()});
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | 0x40);  // Version 4,
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);  // of RFC 4122's variant.
  return call.arena().copy(Text(bytes.data(), bytes.size()));
}

std::string current_setting(Call call, Text name) { return call.host().setting(name); }

Value setting_if_any(Call call, Text name, bool may_be_missing) {
  // That one is known only so that a dump of PostgreSQL 17 can turn it off. An application that finds it goes on to
  // set it, where it would otherwise use idle_in_transaction_session_timeout.
  const bool is_usable =
      call.host().has_setting(name) && absl::AsciiStrToLower(std::string(name)) != "transaction_timeout";
  if (may_be_missing && !is_usable) return Value::null();
  return Value::of_bytes(call.arena().copy(call.host().setting(name)));
}

// Not strict: in PostgreSQL a NULL resets the setting, so to do nothing would be wrong.
template <bool is_plain>
Value set_config(const Expression& node, EvaluationContext& context) {
  const Value name = node.argument(0).evaluate(context);
  const Value value = node.argument(1).evaluate(context);
  const Value local = node.argument(2).evaluate(context);
  if (name.is_null()) fail(sqlstate::invalid_parameter_value, "set_config needs the name of a parameter");
  if (is_plain && bears_on_rights(name.bytes())) {
    fail(sqlstate::insufficient_privilege,
         R"(permission denied to set parameter "{}" in a stored expression)", name.bytes());
  }
  const std::string shown = context.host->set_setting(
      name.bytes(), value.is_null() ? std::nullopt : std::optional(value.bytes()), local.is_true());
  context.host->follow_settings(context);
  return Value::of_bytes(context.arena->copy(shown));
}

std::string current_user(Call call) { return call.host().current_user(); }
std::string session_user(Call call) { return call.host().setting("session_authorization"); }
std::string client_encoding(Call call) { return call.host().setting("client_encoding"); }
std::string server_encoding(Call call) { return call.host().setting("server_encoding"); }
std::string version(Call call) { return "PostgreSQL " + call.host().setting("server_version"); }
std::string current_database(Call call) { return call.host().database_name(); }
int64_t backend_id(Call call) { return call.host().backend_id(); }

Value client_host(Call call) {
  const auto client = call.host().client_address();
  const auto address = client ? NetworkAddress::parse(client->first, inet) : std::nullopt;
  return address ? address->to_value(call.arena()) : Value::null();
}

Value client_port(Call call) {
  const auto client = call.host().client_address();
  return client ? Value::of_integer(client->second) : Value::null();
}

Value current_schema(const Expression& /*node*/, EvaluationContext& context) {
  const std::optional<Text> schema = context.host->current_schema();
  return schema ? Value::of_bytes(context.arena->copy(*schema)) : Value::null();
}

bool is_in_recovery(Call call) { return call.host().setting("in_hot_standby") == "on"; }

}  // namespace

Routines session_routines() {
  using enum Stability;
  return {
      {"clock_timestamp", {}, timestamp_tz, strict<clock_timestamp>, volatile_call},
      {"current_database", {}, TypeId::name, strict<current_database>, stable},
      {"current_schema", {}, TypeId::name, current_schema, stable},
      {"current_setting", {text}, text, strict<current_setting>, stable},
      {"current_setting", {text, boolean}, text, strict<setting_if_any>, stable},
      {"current_user", {}, TypeId::name, strict<current_user>, stable},
      {"gen_random_uuid", {}, uuid, strict<random_uuid>, volatile_call},
      {"getdatabaseencoding", {}, TypeId::name, strict<server_encoding>, stable},
      {"inet_client_addr", {}, inet, strict<client_host>, stable},
      {"inet_client_port", {}, int4, strict<client_port>, stable},
      {"now", {}, timestamp_tz, strict<transaction_timestamp>, stable},
      {"pg_backend_pid", {}, int4, strict<backend_id>, stable},
      {"pg_client_encoding", {}, TypeId::name, strict<client_encoding>, stable},
      {"pg_is_in_recovery", {}, boolean, strict<is_in_recovery>, stable},
      {"random", {}, float8, strict<random_fraction>, volatile_call},
      {"session_user", {}, TypeId::name, strict<session_user>, stable},
      {"set_config", {text, text, boolean}, text, set_config</*is_plain=*/false>, volatile_call},
      {plain_set_config_name, {text, text, boolean}, text, set_config</*is_plain=*/true>, volatile_call},
      {"statement_timestamp", {}, timestamp_tz, strict<statement_timestamp>, stable},
      {"transaction_timestamp", {}, timestamp_tz, strict<transaction_timestamp>, stable},
      {"version", {}, text, strict<version>, stable},
  };
}

}  // namespace spillway::sql
