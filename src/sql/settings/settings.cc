#include "sql/settings/settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "sql/types/encoding.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

constexpr size_t max_value_bytes = 4096;
constexpr size_t max_changes_per_transaction = 10'000;

constexpr size_t max_custom_parameters = 1000;

// These begin afresh with each transaction, from the parameter of the same name after "default_".
bool belongs_to_transaction(const Parameter& parameter) {
  return parameter.name == "transaction_isolation" || parameter.name == "transaction_read_only" ||
         parameter.name == "transaction_deferrable";
}

bool names_role(const Parameter& parameter) {
  return parameter.name == "role" || parameter.name == "session_authorization";
}

// Functions set these on every call, and refresh() derives nothing from them.
bool needs_no_refresh(const Parameter& parameter) {
  return parameter.name == "search_path" || is_custom_name(parameter.name);
}

Isolation isolation_named(std::string_view name) {
  if (name == "serializable") return Isolation::serializable;
  return name == "repeatable read" ? Isolation::snapshot : Isolation::read_committed;
}

}  // namespace

Settings::Settings(User user, std::string database) : user_(std::move(user)), database_(std::move(database)) {
  initial_.push_back({&parameter_named("session_authorization"), user_.name});
  refresh();
}

void Settings::enter_hot_standby() {
  is_in_hot_standby_ = true;
  set_fact("in_hot_standby", "on");
  refresh();
}

const Parameter* Settings::find(std::string_view name) const {
  if (!is_custom_name(name)) return find_parameter(name);
  const auto found = std::ranges::find_if(
      custom_, [&](const auto& custom) { return equals_ignoring_case(name, custom->name); });
  return found == custom_.end() ? nullptr : &(*found)->parameter;
}

const Parameter& Settings::parameter_named(std::string_view name) const {
  if (const Parameter* parameter = find(name)) return *parameter;
  if (is_absent_parameter(name)) unsupported(fmt::format(R"(the parameter "{}")", name));
  fail(sqlstate::undefined_object, R"(unrecognized configuration parameter "{}")", name);
}

const Parameter& Settings::parameter_to_set(std::string_view name) {
  if (is_custom_name(name) && find(name) == nullptr) {
    if (custom_.size() >= max_custom_parameters)
      fail(sqlstate::program_limit_exceeded, "a session may have at most {} settings of its own",
           max_custom_parameters);
    auto custom =
        std::make_shared<CustomParameter>(CustomParameter{absl::AsciiStrToLower(std::string(name))});
    custom->parameter = custom_parameter(custom->name);
    custom_.push_back(std::move(custom));
  }
  return parameter_named(name);
}

std::string Settings::show(std::string_view name) const {
  return std::string(value_of(parameter_named(name)));
}

void Settings::set(std::string_view name, std::optional<std::string_view> value, bool local) {
  check_for_interrupts(static_cast<int32_t>(changes_.size()) / 10 + 10);  // refresh() searches them.
  if (changes_.size() >= max_changes_per_transaction) {
    fail(sqlstate::program_limit_exceeded, "too many settings were changed in one transaction");
  }
  const Parameter& parameter = parameter_to_set(name);
  if (definer_ && names_role(parameter)) {
    fail(sqlstate::insufficient_privilege, R"(cannot set parameter "{}" within security-definer function)",
         parameter.name);
  }
  if (parameter.name == "session_authorization") set("role", "none", local);
  std::string canonical = checked(parameter, value.value_or(initial_value_of(parameter)));
  changes_.push_back({&parameter, std::move(canonical), local || belongs_to_transaction(parameter), !value});
  needs_no_refresh(parameter) ? void(++version_) : refresh();
}

void Settings::reset_all() {
  const auto reset = [&](const Parameter& parameter) {
    if (names_role(parameter)) return;
    if (!belongs_to_transaction(parameter) && (latest(changes_, parameter) || latest(committed_, parameter)))
      set(parameter.name, std::nullopt, false);
  };
  std::ranges::for_each(all_parameters(), reset);
  for (const auto& custom : custom_) reset(custom->parameter);
}

void Settings::set_initial(std::string_view name, std::string_view value) {
  const Parameter& parameter = parameter_to_set(name);
  initial_.push_back({&parameter, checked(parameter, value)});
  refresh();
}

SettingDefault Settings::checked_default(std::string_view name, std::optional<std::string_view> value) const {
  const std::string lowered = absl::AsciiStrToLower(std::string(name));
  const Parameter parameter = is_custom_name(name) ? custom_parameter(lowered) : parameter_named(name);
  if (belongs_to_transaction(parameter)) {
    fail(sqlstate::cant_change_runtime_parameter, R"(parameter "{0}" has no default; set "default_{0}")",
         parameter.name);
  }
  reject(parameter.name == "session_authorization", "a default for session_authorization");
  return {std::string(parameter.name), checked(parameter, value.value_or(parameter.default_value))};
}

void Settings::set_server_defaults(const SettingDefaults& defaults) {
  if (server_.empty() && defaults.empty()) return;
  server_.clear();
  append_valid(defaults, server_);
  refresh();
}

void Settings::set_user_defaults(const SettingDefaults& defaults) {
  if (defaults.empty()) return;
  append_valid(defaults, initial_);
  refresh();
}

void Settings::append_valid(const SettingDefaults& defaults, Assignments& list) {
  for (const auto& [name, value] : defaults) {
    try {
      const Parameter& parameter = parameter_to_set(name);
      if (parameter.canonical != nullptr) list.push_back({&parameter, parameter.canonical(parameter, value)});
    } catch (const SqlError&) {
      continue;
    }
  }
}

std::string Settings::checked(const Parameter& parameter, std::string_view value) const {
  if (parameter.canonical == nullptr) {
    fail(sqlstate::cant_change_runtime_parameter, R"(parameter "{}" cannot be changed)", parameter.name);
  }
  if (parameter.is_privileged && !is_superuser()) {
    fail(sqlstate::insufficient_privilege, R"(permission denied to set parameter "{}")", parameter.name);
  }
  if (value.size() > max_value_bytes) {
    fail(sqlstate::invalid_parameter_value, R"(the value for parameter "{}" is too long)", parameter.name);
  }
  // What the value leaves unsaid, of the notation and the order of the fields, stays as it is.
  std::string canonical = parameter.name == "DateStyle" ? changed_date_style(value_of(parameter), value)
                                                        : parameter.canonical(parameter, value);
  if (parameter.name == "transaction_read_only" && canonical == "off" && is_in_hot_standby_)
    fail(sqlstate::feature_not_supported, "cannot set transaction read-write mode on a standby");
  return canonical;
}

std::string_view Settings::value_of(const Parameter& parameter) const {
  if (const auto value = latest(changes_, parameter)) return *value;
  if (parameter.name == "is_superuser") return is_superuser() ? "on" : "off";
  if (!belongs_to_transaction(parameter)) return committed_value_of(parameter);
  if (parameter.name == "transaction_read_only" && is_in_hot_standby_) return "on";

  return committed_value_of(parameter_named(fmt::format("default_{}", parameter.name)));
}

std::string_view Settings::committed_value_of(const Parameter& parameter) const {
  return latest(committed_, parameter).value_or(initial_value_of(parameter));
}

std::string_view Settings::initial_value_of(const Parameter& parameter) const {
  return latest(initial_, parameter).value_or(latest(server_, parameter).value_or(parameter.default_value));
}

std::optional<std::string_view> Settings::latest(const Assignments& list, const Parameter& parameter) {
  const auto found = std::ranges::find(list.rbegin(), list.rend(), &parameter, &Assignment::parameter);
  return found == list.rend() ? std::nullopt : std::optional<std::string_view>(found->value);
}

bool Settings::keep_changes() {
  const bool lasts = has_lasting_change();
  for (Assignment& change : changes_) {
    if (change.local) continue;
    std::erase_if(committed_, [&](const Assignment& old) { return old.parameter == change.parameter; });
    if (!change.is_reset) committed_.push_back(std::move(change));
  }
  changes_.clear();
  refresh();
  return lasts;
}

void Settings::rollback_to(Mark mark) {
  if (static_cast<size_t>(mark) >= changes_.size()) return;
  const bool is_fresh =
      std::ranges::all_of(std::span(changes_).subspan(static_cast<size_t>(mark)),
                          [](const Assignment& undone) { return needs_no_refresh(*undone.parameter); });
  changes_.resize(static_cast<size_t>(mark));
  is_fresh ? void(++version_) : refresh();
}

SettingDefaults Settings::committed() const {
  SettingDefaults values;
  values.reserve(committed_.size());
  for (const Assignment& one : committed_) values.push_back({std::string(one.parameter->name), one.value});
  return values;
}

void Settings::restore(const SettingDefaults& committed) {
  CHECK(changes_.empty());
  committed_.clear();
  for (const auto& [name, value] : committed) committed_.push_back({&parameter_to_set(name), value});
  refresh();
}

std::vector<std::string> Settings::custom_names() const {
  std::vector<std::string> names;
  names.reserve(custom_.size());
  for (const auto& custom : custom_) names.push_back(custom->name);
  return names;
}

void Settings::refresh() {
  const auto value = [&](std::string_view name) { return value_of(parameter_named(name)); };
  limits_.timeout = duration_setting(value("statement_timeout"));
  limits_.lock_timeout = duration_setting(value("lock_timeout"));
  idle_blocker_timeout_ = duration_setting(value("idle_blocker_timeout"));
  idle_in_transaction_timeout_ = duration_setting(value("idle_in_transaction_session_timeout"));
  idle_session_timeout_ = duration_setting(value("idle_session_timeout"));
  queue_timeout_ = duration_setting(value("queue_timeout"));
  work_memory_bytes_ = memory_setting(value("work_mem"));
  slow_statement_time_ = duration_setting(value("log_min_duration_statement"));
  if (slow_statement_time_.count() < 0) slow_statement_time_ = std::chrono::nanoseconds::max();
  time_zone_ = TimeZone::find(value("TimeZone")).value();
  time_zone_.style = style_setting(value("DateStyle"), value("IntervalStyle"));
  client_encoding_ = Encoding::named(value("client_encoding"));
  transaction_options_ = {.isolation = isolation_named(value("transaction_isolation")),
                          .read_only = value("transaction_read_only") == "on"};
  ++version_;
  const std::string_view role = value("role");
  const std::string_view session_user = value("session_authorization");
  if (session_user == session_user_ && role == (role_ ? std::string_view(*role_) : "none")) return;
  session_user_ = session_user;
  role_ = role == "none" ? std::nullopt : std::optional(std::string(role));
  ++role_version_;
}

std::vector<std::string> Settings::search_path() const {
  std::vector<std::string> names = list_setting(value_of(*find_parameter("search_path")));
  std::ranges::replace(names, std::string("$user"), current_user());
  return names;
}

}  // namespace spillway::sql
