#include "sql/settings/parameters.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/memory_account.h"
#include "sql/types/encoding.h"
#include "sql/types/error.h"
#include "sql/types/hash_table.h"
#include "sql/types/interrupts.h"
#include "sql/types/name.h"
#include "sql/types/text_scanner.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {
namespace {

using Words = std::initializer_list<std::string_view>;

std::string lower_case(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

bool is_among(std::string_view word, Words words) { return std::ranges::find(words, word) != words.end(); }

[[noreturn]] void invalid(const Parameter& parameter, std::string_view value) {
  fail(sqlstate::invalid_parameter_value, R"(invalid value for parameter "{}": "{}")", parameter.name, value);
}

[[noreturn]] void not_honoured(const Parameter& parameter, std::string_view value) {
  unsupported(fmt::format(R"({} = "{}")", parameter.name, value));
}

std::string one_of(const Parameter& parameter, std::string_view value, Words honoured, Words others = {}) {
  std::string word = lower_case(value);
  if (is_among(word, others)) not_honoured(parameter, value);
  if (!is_among(word, honoured)) invalid(parameter, value);
  return word;
}

std::string label(const Parameter&, std::string_view value) {
  std::string text(value.substr(0, max_name_bytes));
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

// Whether the user may take it is not for the settings to say (SR3 in sql/state/session_rights.h).
std::string name_of_role(const Parameter&, std::string_view value) { return std::string(value); }

std::string boolean(const Parameter& parameter, std::string_view value) {
  const std::string word = lower_case(value);
  if (is_among(word, {"on", "true", "t", "yes", "y", "1"})) return "on";
  if (is_among(word, {"off", "false", "f", "no", "n", "0"})) return "off";
  fail(sqlstate::invalid_parameter_value, R"(parameter "{}" requires a Boolean value)", parameter.name);
}

std::string fixed_boolean(const Parameter& parameter, std::string_view value) {
  if (boolean(parameter, value) != parameter.default_value) not_honoured(parameter, value);
  return std::string(parameter.default_value);
}

std::string fixed_word(const Parameter& parameter, std::string_view value) {
  if (lower_case(value) != lower_case(parameter.default_value)) not_honoured(parameter, value);
  return std::string(parameter.default_value);
}

// The units of a quantity, largest first. Their sizes are in the one that has no suffix.
struct Unit {
  std::string_view suffix;
  double size;
};
constexpr std::array<Unit, 7> time_units{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"", 1}, {"us", 0.001}}};
constexpr std::array<Unit, 6> memory_units{
    {{"TB", 1 << 30}, {"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}, {"", 1}, {"B", 1.0 / 1024}}};

std::optional<int64_t> parse_quantity(std::string_view text, std::span<const Unit> units, double step = 1) {
  text = trimmed(text);
  double count = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), count);
  const auto unit = std::ranges::find(units, trimmed({end, text.end()}), &Unit::suffix);
  if (failure != std::errc() || unit == units.end()) return std::nullopt;
  constexpr double page_kb = 8;
  if (!unit->suffix.empty()) step = std::min(step, page_kb);  // No size is rounded by more than that.
  const double quantity = step * std::rint(unit->suffix.empty() ? count : count * unit->size / step);
  if (quantity >= 0 && quantity <= std::numeric_limits<int32_t>::max()) return quantity;
  return std::nullopt;
}

std::string quantity(const Parameter& parameter, std::string_view value, std::span<const Unit> units) {
  const auto parsed = parse_quantity(value, units, parameter.unit_kb);
  if (!parsed || static_cast<double>(*parsed) < parameter.least ||
      static_cast<double>(*parsed) > parameter.most)
    invalid(parameter, value);
  if (*parsed == 0) return "0";
  const auto size = [](const Unit& unit) { return static_cast<int64_t>(unit.size); };
  const auto unit = std::ranges::find_if(units, [&](const Unit& unit) { return *parsed % size(unit) == 0; });
  return fmt::format("{}{}", *parsed / size(*unit), unit->suffix);
}

std::string duration(const Parameter& parameter, std::string_view value) {
  return quantity(parameter, value, time_units);
}

std::string memory(const Parameter& parameter, std::string_view value) {
  return quantity(parameter, value, memory_units);
}

// The settings of TCP are shown without their unit, as in PostgreSQL.
std::string bare_quantity(const Parameter& parameter, std::string_view value, std::span<const Unit> units) {
  const auto parsed = parse_quantity(value, units);
  if (!parsed) invalid(parameter, value);
  return std::to_string(*parsed);
}

std::string bare_milliseconds(const Parameter& parameter, std::string_view value) {
  return bare_quantity(parameter, value, time_units);
}

std::string bare_seconds(const Parameter& parameter, std::string_view value) {
  constexpr std::array<Unit, 7> units{
      {{"d", 86'400}, {"h", 3600}, {"min", 60}, {"s", 1}, {"", 1}, {"ms", 0.001}, {"us", 0.000'001}}};
  return bare_quantity(parameter, value, units);
}

constexpr std::string_view never = "-1";

std::string duration_or_never(const Parameter& parameter, std::string_view value) {
  return trimmed(value) == never ? std::string(never) : duration(parameter, value);
}

std::string isolation(const Parameter& parameter, std::string_view value) {
  return one_of(parameter, value, {"read uncommitted", "read committed", "repeatable read", "serializable"});
}

std::string message_level(const Parameter& parameter, std::string_view value) {
  if (lower_case(value) == "debug") return "debug2";
  return one_of(
      parameter, value,
      {"debug5", "debug4", "debug3", "debug2", "debug1", "log", "info", "notice", "warning", "error"});
}

std::string any_text(const Parameter& /*parameter*/, std::string_view value) { return std::string(value); }

template <typename Number>
std::string number(const Parameter& parameter, std::string_view value) {
  const std::string_view digits = trimmed(value);
  Number parsed = 0;
  const auto [end, failure] = std::from_chars(digits.begin(), digits.end(), parsed);
  if (failure != std::errc() || end != digits.end() ||
      !(parsed >= parameter.least && parsed <= parameter.most))
    invalid(parameter, value);
  return fmt::format("{}", parsed);
}

// Any positive number asks for the shortest form that reads back exactly.
std::string float_digits(const Parameter& parameter, std::string_view value) {
  if (!is_among(value, {"1", "2", "3"})) not_honoured(parameter, value);
  return std::string(value);
}

// P4: there is no switch that relaxes durability. A commit is on a majority of the nodes, which is all that
// `local` and `remote_write` ask for. A read on a standby sees every acknowledged commit, as with `remote_apply`.
std::string durability(const Parameter& parameter, std::string_view value) {
  const std::string word = lower_case(value);
  if (is_among(word, {"local", "remote_write", "remote_apply"})) return word;
  return fixed_boolean(parameter, value);
}

std::string plan_cache_mode(const Parameter& parameter, std::string_view value) {
  return one_of(parameter, value, {"auto", "force_generic_plan", "force_custom_plan"});
}

std::string replication_role(const Parameter& parameter, std::string_view value) {
  return one_of(parameter, value, {"origin", "replica", "local"});
}

// Those in which messages, numbers and the names of months are as in the C locale.
std::string plain_locale(const Parameter& parameter, std::string_view value) {
  const std::string name = lower_case(value.substr(0, value.find('.')));
  if (!is_among(name, {"", "c", "posix", "en_us"})) not_honoured(parameter, value);
  return std::string(value);
}

std::string interval_style(const Parameter& parameter, std::string_view value) {
  return one_of(parameter, value, {"postgres", "iso_8601"}, {"postgres_verbose", "sql_standard"});
}

std::string encoding(const Parameter& /*parameter*/, std::string_view value) {
  if (const Encoding* converted = Encoding::named(value)) return std::string(converted->name());
  return lower_case(value).find("ascii") != std::string::npos ? "SQL_ASCII" : "UTF8";
}

// The position of the first comma that is not in quotes, or else the end.
size_t end_of_item(std::string_view list) {
  bool is_quoted = false;
  for (size_t at = 0; at < list.size(); ++at) {
    if (list[at] == ',' && !is_quoted) return at;
    is_quoted ^= list[at] == '"';
  }
  return list.size();
}

std::string list_of_names(const Parameter& parameter, std::string_view value) {
  if (trimmed(value).empty()) return std::string(value);
  for (size_t start = 0; start <= value.size();) {
    check_for_interrupts();
    const size_t length = end_of_item(value.substr(start));
    const std::string_view name = trimmed(value.substr(start, length));
    const bool is_well_formed = name.starts_with('"')
                                    ? name.ends_with('"') && std::ranges::count(name, '"') % 2 == 0
                                    : !name.empty() && std::ranges::none_of(name, is_space);
    if (!is_well_formed) invalid(parameter, value);
    start += length + 1;
  }
  return std::string(value);
}

std::string date_style(const Parameter& parameter, std::string_view value) {
  return changed_date_style(parameter.default_value, value);
}

std::string time_zone(const Parameter& parameter, std::string_view value) {
  if (!TimeZone::find(value)) invalid(parameter, value);
  return TimeZone::canonical_name(value);
}

// In the order of TimeStyle's enumerations.
constexpr std::array<std::string_view, 4> date_notations = {"ISO", "SQL", "Postgres", "German"};
constexpr std::array<std::string_view, 3> field_orders = {"MDY", "DMY", "YMD"};

constexpr Parameter flag(std::string_view name, std::string_view usual) { return {name, usual, boolean}; }

constexpr Parameter count(std::string_view name, std::string_view usual, double least,
                          double most = INT32_MAX) {
  return {.name = name, .default_value = usual, .canonical = number<int32_t>, .least = least, .most = most};
}

constexpr Parameter factor(std::string_view name, std::string_view usual, double least = 0,
                           double most = std::numeric_limits<double>::max()) {
  return {.name = name, .default_value = usual, .canonical = number<double>, .least = least, .most = most};
}

constexpr Parameter amount(std::string_view name, std::string_view usual, double least_kb,
                           int32_t unit_kb = 1) {
  return {.name = name, .default_value = usual, .canonical = memory, .least = least_kb, .unit_kb = unit_kb};
}

// Those that tune PostgreSQL's planner, vacuum or memory change no answer, so they are accepted and have no
// effect. They have PostgreSQL's ranges and units. So are those that say how soon it looks for deadlocks and dead clients, which Spillway does at its own pace.
constexpr Parameter parameters[] = {
    {.name = "application_name", .default_value = "", .canonical = label, .reported = true},
    {.name = "array_nulls", .default_value = "on", .canonical = fixed_boolean},
    // Nothing is ever vacuumed, but job queues read these three.
    {.name = "autovacuum_naptime", .default_value = "1min"},
    {.name = "autovacuum_vacuum_scale_factor", .default_value = "0.2"},
    {.name = "autovacuum_vacuum_threshold", .default_value = "50"},
    {.name = "backslash_quote", .default_value = "safe_encoding", .canonical = fixed_word},
    {.name = "block_size", .default_value = "16384"},
    {.name = "bytea_output", .default_value = "hex", .canonical = fixed_word},
    {.name = "check_function_bodies", .default_value = "on", .canonical = boolean},
    {.name = "client_encoding", .default_value = "UTF8", .canonical = encoding, .reported = true},
    {.name = "client_min_messages", .default_value = "notice", .canonical = message_level},
    factor("cpu_index_tuple_cost", "0.005"),
    factor("cpu_operator_cost", "0.0025"),
    factor("cpu_tuple_cost", "0.01"),
    factor("cursor_tuple_fraction", "0.1", 0, 1),
    {.name = "data_checksums", .default_value = "on"},
    {.name = "data_directory_mode", .default_value = "0700"},
    {.name = "DateStyle", .default_value = "ISO, MDY", .canonical = date_style, .reported = true},
    {.name = "deadlock_timeout", .default_value = "1s", .canonical = duration, .least = 1},
    count("default_statistics_target", "100", 1, 10000),
    {.name = "default_table_access_method", .default_value = "heap", .canonical = fixed_word},
    {.name = "default_tablespace", .default_value = "", .canonical = fixed_word},
    {.name = "default_toast_compression", .default_value = "pglz", .canonical = fixed_word},
    // No switch: a serializable transaction that only reads takes effect at its snapshot, so every snapshot is
    // one that DEFERRABLE would wait for.
    flag("default_transaction_deferrable", "off"),
    {.name = "default_transaction_isolation", .default_value = "read committed", .canonical = isolation},
    // Gains that a session cannot write by mistake. It is off, as in PostgreSQL, since most sessions write.
    // Turn it on for those that only report. Nothing was measured, and it has no journal entry.
    {.name = "default_transaction_read_only", .default_value = "off", .canonical = boolean, .reported = true},
    {.name = "default_with_oids", .default_value = "off", .canonical = fixed_boolean},
    amount("effective_cache_size", "4GB", 8, 8),
    count("effective_io_concurrency", "1", 0, 1000),
    flag("enable_async_append", "on"),
    flag("enable_bitmapscan", "on"),
    flag("enable_gathermerge", "on"),
    flag("enable_hashagg", "on"),
    flag("enable_hashjoin", "on"),
    flag("enable_incremental_sort", "on"),
    flag("enable_indexonlyscan", "on"),
    flag("enable_indexscan", "on"),
    flag("enable_material", "on"),
    flag("enable_memoize", "on"),
    flag("enable_mergejoin", "on"),
    flag("enable_nestloop", "on"),
    flag("enable_parallel_append", "on"),
    flag("enable_parallel_hash", "on"),
    flag("enable_partition_pruning", "on"),
    flag("enable_partitionwise_aggregate", "off"),
    flag("enable_partitionwise_join", "off"),
    flag("enable_seqscan", "on"),
    flag("enable_sort", "on"),
    flag("enable_tidscan", "on"),
    {.name = "escape_string_warning", .default_value = "off", .canonical = boolean},
    {.name = "extra_float_digits", .default_value = "1", .canonical = float_digits},
    count("from_collapse_limit", "8", 1),
    {.name = "fsync", .default_value = "on"},
    flag("geqo", "on"),
    count("geqo_effort", "5", 1, 10),
    count("geqo_generations", "0", 0),
    count("geqo_pool_size", "0", 0),
    factor("geqo_seed", "0", 0, 1),
    factor("geqo_selection_bias", "2", 1.5, 2),
    count("geqo_threshold", "12", 2),
    amount("gin_pending_list_limit", "4MB", 64),
    factor("hash_mem_multiplier", "2", 1, 1000),
    // It gains that a client which hangs, or has vanished behind a proxy, stops others for this long at most.
    // It is off because a client that lives keeps its locks in PostgreSQL, and a person at psql or a migration
    // may rely on that. Turn it on for roles whose transactions never pause, such as the payments'
    // (docs/guide/on-call.md, journal/silent-lock-holders.md).
    {.name = "idle_blocker_timeout", .default_value = "0", .canonical = duration},
    // The four timeouts gain that a forgotten or runaway session gives up its locks, snapshot and memory;
    // that was not measured. They are off, as in PostgreSQL, since only the application knows how long is too
    // long. Turn them on for everybody or for a user once you know (docs/guide/on-call.md,
    // journal/seeing-sessions.md).
    {.name = "idle_in_transaction_session_timeout", .default_value = "0", .canonical = duration},
    {.name = "idle_session_timeout", .default_value = "0", .canonical = duration},
    {.name = "in_hot_standby", .default_value = "off", .reported = true},
    {.name = "integer_datetimes", .default_value = "on", .reported = true},
    {.name = "IntervalStyle", .default_value = "postgres", .canonical = interval_style, .reported = true},
    {.name = "is_superuser", .default_value = "off", .reported = true},
    flag("jit", "off"),  // No switch: like its kin it has no effect.
    factor("jit_above_cost", "100000", -1),
    flag("jit_expressions", "on"),
    factor("jit_inline_above_cost", "500000", -1),
    factor("jit_optimize_above_cost", "500000", -1),
    flag("jit_tuple_deforming", "on"),
    count("join_collapse_limit", "8", 1),
    {.name = "lc_collate", .default_value = "C"},
    {.name = "lc_ctype", .default_value = "C"},
    {.name = "lc_messages", .default_value = "C", .canonical = plain_locale},
    {.name = "lc_monetary", .default_value = "C", .canonical = plain_locale},
    {.name = "lc_numeric", .default_value = "C", .canonical = plain_locale},
    {.name = "lc_time", .default_value = "C", .canonical = plain_locale},
    // Off: see the four timeouts above, and journal/seeing-sessions.md.
    {.name = "lock_timeout", .default_value = "0", .canonical = duration},
    {.name = "log_lock_waits", .default_value = "on", .canonical = fixed_boolean, .is_privileged = true},
    {.name = "log_min_duration_statement",
     .default_value = "1s",
     .canonical = duration_or_never,
     .is_privileged = true},
    amount("logical_decoding_work_mem", "64MB", 64),
    count("maintenance_io_concurrency", "10", 0, 1000),
    amount("maintenance_work_mem", "64MB", 1024),
    {.name = "max_function_args", .default_value = "100"},
    {.name = "max_identifier_length", .default_value = "63"},
    {.name = "max_index_keys", .default_value = "32"},
    count("max_parallel_maintenance_workers", "2", 0, 1024),
    count("max_parallel_workers", "8", 0, 1024),
    count("max_parallel_workers_per_gather", "1024", 0, 1024),
    {.name = "max_prepared_transactions", .default_value = "0"},
    {.name = "max_replication_slots", .default_value = "100"},
    {.name = "max_slot_wal_keep_size",
     .default_value = "128GB",
     .canonical = memory,
     .is_privileged = true,
     .least = 64,
     .unit_kb = 1024},
    amount("min_parallel_index_scan_size", "512kB", 0, 8),
    amount("min_parallel_table_scan_size", "8MB", 0, 8),
    flag("parallel_leader_participation", "on"),
    factor("parallel_setup_cost", "1000"),
    factor("parallel_tuple_cost", "0.1"),
    {.name = "password_encryption", .default_value = "scram-sha-256", .canonical = fixed_word},
    {.name = "plan_cache_mode", .default_value = "auto", .canonical = plan_cache_mode},
    {.name = "queue_timeout", .default_value = "5s", .canonical = duration},
    {.name = "quote_all_identifiers", .default_value = "off", .canonical = fixed_boolean},
    factor("random_page_cost", "4"),
    factor("recursive_worktable_factor", "10", 0.001, 1e+06),
    {.name = "role", .default_value = "none", .canonical = name_of_role},
    {.name = "row_security", .default_value = "on", .canonical = boolean},
    {.name = "search_path", .default_value = R"("$user", public)", .canonical = list_of_names},
    factor("seq_page_cost", "1"),
    {.name = "server_encoding", .default_value = "UTF8", .reported = true},
    {.name = "server_version", .default_value = "15.0 (Spillway)", .reported = true},
    {.name = "server_version_num", .default_value = "150000"},
    {.name = "session_authorization", .default_value = "", .canonical = name_of_role, .reported = true},
    {.name = "session_replication_role",
     .default_value = "origin",
     .canonical = replication_role,
     .is_privileged = true},
    // It lets the busiest row take many times the payments that are sent statement by statement. It is off since
    // it changes what a lock means, and costs such an update a second pass (journal/shared-additions.md).
    flag("spillway.shared_additions", "off"),
    {.name = "standard_conforming_strings",
     .default_value = "on",
     .canonical = fixed_boolean,
     .reported = true},
    // Off: see the four timeouts above, and journal/seeing-sessions.md.
    {.name = "statement_timeout", .default_value = "0", .canonical = duration},
    {.name = "synchronize_seqscans", .default_value = "on", .canonical = boolean},
    {.name = "synchronous_commit", .default_value = "on", .canonical = durability},
    count("tcp_keepalives_count", "0", 0),
    {.name = "tcp_keepalives_idle", .default_value = "0", .canonical = bare_seconds},
    {.name = "tcp_keepalives_interval", .default_value = "0", .canonical = bare_seconds},
    {.name = "tcp_user_timeout", .default_value = "0", .canonical = bare_milliseconds},
    amount("temp_buffers", "8MB", 800, 8),
    {.name = "temp_tablespaces", .default_value = "", .canonical = fixed_word},
    {.name = "TimeZone", .default_value = "UTC", .canonical = time_zone, .reported = true},
    {.name = "track_activity_query_size", .default_value = "1kB"},
    flag("transaction_deferrable", "off"),
    {.name = "transaction_isolation", .default_value = "read committed", .canonical = isolation},
    {.name = "transaction_read_only", .default_value = "off", .canonical = boolean},
    {.name = "transaction_timeout", .default_value = "0", .canonical = fixed_word},
    {.name = "transform_null_equals", .default_value = "off", .canonical = fixed_boolean},
    {.name = "vacuum_cost_delay", .default_value = "0", .canonical = duration, .most = 100},
    count("vacuum_cost_limit", "200", 1, 10000),
    count("vacuum_cost_page_dirty", "20", 0, 10000),
    count("vacuum_cost_page_hit", "1", 0, 10000),
    count("vacuum_cost_page_miss", "2", 0, 10000),
    count("vacuum_failsafe_age", "1600000000", 0, 2100000000),
    count("vacuum_freeze_min_age", "50000000", 0, 1000000000),
    count("vacuum_freeze_table_age", "150000000", 0, 2000000000),
    count("vacuum_multixact_failsafe_age", "1600000000", 0, 2100000000),
    count("vacuum_multixact_freeze_min_age", "5000000", 0, 1000000000),
    count("vacuum_multixact_freeze_table_age", "150000000", 0, 2000000000),
    {.name = "wal_level", .default_value = "logical"},
    {.name = "wal_sender_timeout", .default_value = "1min", .canonical = duration},
    amount("work_mem", "64MB", 64),
    {.name = "xmloption", .default_value = "content", .canonical = fixed_word},
};

}  // namespace

std::span<const Parameter> all_parameters() { return parameters; }

const Parameter* find_parameter(std::string_view name) {
  static const auto by_name = [] {
    const ChargedTo nobody(nullptr);  // It outlives the connection that happens to need it first.
    HashMap<std::string, const Parameter*> all;
    for (const Parameter& parameter : parameters) all[lower_case(parameter.name)] = &parameter;
    return all;
  }();
  const auto found = by_name.find(lower_case(name));
  return found == by_name.end() ? nullptr : found->second;
}

bool bears_on_rights(std::string_view name) {
  constexpr std::string_view names[] = {"client_encoding", "role", "search_path", "session_authorization"};
  const Parameter* parameter = find_parameter(name);
  return parameter != nullptr && (parameter->is_privileged || std::ranges::count(names, parameter->name) > 0);
}

bool is_custom_name(std::string_view name) {
  const auto is_part = [](char c) {
    return absl::ascii_isalnum(c) || c == '_' || c == '$' || c == '.' || !absl::ascii_isascii(c);
  };
  return name.find('.') != std::string_view::npos && name.size() <= 4 * max_name_bytes &&
         name.front() != '.' && name.back() != '.' && std::ranges::all_of(name, is_part) &&
         find_parameter(name) == nullptr;
}

Parameter custom_parameter(std::string_view name) {
  return {.name = name, .default_value = "", .canonical = any_text};
}

ParameterDescription describe(const Parameter& parameter) {
  const auto canonical = parameter.canonical;
  const std::string_view usual = parameter.default_value;
  if (canonical == duration || canonical == duration_or_never)
    return {"integer", "ms",
            [](std::string_view value) { return std::to_string(duration_setting(value).count()); }};
  if (canonical == bare_milliseconds) return {"integer", "ms"};
  if (canonical == bare_seconds) return {"integer", "s"};
  if (canonical == memory && parameter.unit_kb == 8)
    return {"integer", "8kB",
            [](std::string_view value) { return std::to_string(memory_setting(value) / 8192); }};
  if (canonical == memory)
    return {"integer", "kB",
            [](std::string_view value) { return std::to_string(memory_setting(value) / 1024); }};
  if (canonical == isolation || canonical == message_level || canonical == interval_style ||
      canonical == durability || canonical == plan_cache_mode)
    return {"enum"};
  if (canonical == number<double>) return {"real"};
  if (usual == "on" || usual == "off") return {"bool"};
  return {!usual.empty() && std::ranges::all_of(usual, is_digit) ? "integer" : "string"};
}

std::string changed_date_style(std::string_view current, std::string_view change) {
  std::string_view notation;
  std::string_view order;
  for (const std::string& word : list_setting(change)) {
    if (word == "default") continue;
    const std::string_view meant = word.starts_with("euro")                      ? "dmy"
                                   : word == "us" || word.starts_with("noneuro") ? "mdy"
                                                                                 : std::string_view(word);
    const auto choose = [&](std::span<const std::string_view> choices, std::string_view& chosen) {
      const auto found = std::ranges::find_if(
          choices, [&](std::string_view choice) { return equals_ignoring_case(choice, meant); });
      if (found == choices.end() || (!chosen.empty() && chosen != *found)) return false;
      chosen = *found;
      return true;
    };
    if (!choose(date_notations, notation) && !choose(field_orders, order))
      invalid(*find_parameter("datestyle"), change);
  }
  if (order.empty()) order = notation == "German" ? "DMY" : current.substr(current.find(' ') + 1);
  return fmt::format("{}, {}", notation.empty() ? current.substr(0, current.find(',')) : notation, order);
}

TimeStyle style_setting(std::string_view date_style, std::string_view interval_style) {
  const auto position = [&](std::span<const std::string_view> choices) {
    return std::ranges::find_if(
               choices,
               [&](std::string_view choice) { return date_style.find(choice) != std::string_view::npos; }) -
           choices.begin();
  };
  return {static_cast<TimeStyle::Notation>(position(date_notations)),
          static_cast<TimeStyle::Order>(position(field_orders)), interval_style == "iso_8601"};
}

std::chrono::milliseconds duration_setting(std::string_view value) {
  return std::chrono::milliseconds(value == never ? -1 : parse_quantity(value, time_units).value());
}

size_t memory_setting(std::string_view value) { return parse_quantity(value, memory_units).value() * 1024; }

std::vector<std::string> list_setting(std::string_view value) {
  std::vector<std::string> items;
  while (!value.empty()) {
    const size_t end = end_of_item(value);
    const std::string_view item = trimmed(value.substr(0, end));
    const bool quoted = item.size() >= 2 && item.front() == '"' && item.back() == '"';
    items.push_back(quoted ? std::string(item.substr(1, item.size() - 2)) : lower_case(item));
    value.remove_prefix(std::min(end + 1, value.size()));
  }
  return items;
}

}  // namespace spillway::sql
