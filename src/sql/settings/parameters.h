// The run-time parameters that exist, and the values that each takes.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/time_zone.h"

namespace spillway::sql {

struct Parameter {
  std::string_view name;
  std::string_view default_value;
  // Returns the value as SHOW spells it, or throws. Null if the parameter cannot be changed.
  std::string (*canonical)(const Parameter& parameter, std::string_view value) = nullptr;
  bool reported = false;       // The client is told of every change.
  bool is_privileged = false;  // Only a superuser may change it.
  // Of a number. A size is in kB, and one that is written without a unit is in steps of `unit_kb`.
  double least = 0;
  double most = INT32_MAX;
  int32_t unit_kb = 1;
};

std::span<const Parameter> all_parameters();
// Ignores case. Null if there is none.
const Parameter* find_parameter(std::string_view name);
// Whether it is a superuser's, or decides as whom the session acts, or what its statements mean.
bool bears_on_rights(std::string_view name);
// Whether PostgreSQL 15 lets a session set one of this name that we lack.
bool is_absent_parameter(std::string_view name);

// A name with a dot, such as app.tenant, is the application's own, and takes any text.
bool is_custom_name(std::string_view name);
Parameter custom_parameter(std::string_view name);

// As pg_settings shows them. The number is in the unit, if there is one.
struct ParameterDescription {
  std::string_view type;
  std::string_view unit;
  std::string (*in_unit)(std::string_view value) = [](std::string_view value) { return std::string(value); };
};
ParameterDescription describe(const Parameter& parameter);

std::string changed_date_style(std::string_view current, std::string_view change);

// Read a canonical value.
std::chrono::milliseconds duration_setting(std::string_view value);
size_t memory_setting(std::string_view value);  // In bytes.
std::vector<std::string> list_setting(std::string_view value);
TimeStyle style_setting(std::string_view date_style, std::string_view interval_style);

}  // namespace spillway::sql
