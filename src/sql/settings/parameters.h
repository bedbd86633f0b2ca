// The run-time parameters that exist, and the values that each takes.
#pragma once

#include <chrono>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace spillway::sql {

struct Parameter {
  std::string_view name;
  std::string_view default_value;
  // Returns the value as SHOW spells it, or throws. Null if the parameter cannot be changed.
  std::string (*canonical)(const Parameter& parameter, std::string_view value) = nullptr;
  bool reported = false;       // The client is told of every change.
  bool is_privileged = false;  // Only the administrator may change it.
};

std::span<const Parameter> all_parameters();
// Ignores case. Null if there is none.
const Parameter* find_parameter(std::string_view name);

// Read a canonical value.
std::chrono::milliseconds duration_setting(std::string_view value);
size_t memory_setting(std::string_view value);  // In bytes.
std::vector<std::string> list_setting(std::string_view value);

}  // namespace spillway::sql
