#include "cli/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

namespace spillway::cli {
namespace {

constexpr std::array<std::string_view, 5> table_names = {"database", "storage", "memory", "gateway",
                                                         "backup-server"};

std::optional<std::string> find_config_path(const std::vector<std::string>& arguments) {
  constexpr std::string_view joined = "--config=";
  for (size_t i = 1; i < arguments.size(); ++i) {
    if (arguments[i].starts_with(joined)) return arguments[i].substr(joined.size());
    if (arguments[i - 1] == "--config") return arguments[i];
  }
  return std::nullopt;
}

Result<std::string> to_flag_value(std::string_view key, const toml::node& value) {
  if (value.is_string()) return value.as_string()->get();
  if (value.is_integer()) return std::to_string(value.as_integer()->get());
  if (value.is_boolean()) return value.as_boolean()->get() ? "true" : "false";
  if (!value.is_array()) {
    return error(Code::invalid_argument, "{}: expected a string, a whole number, a boolean or a list", key);
  }
  std::vector<std::string> items;
  for (const toml::node& item : *value.as_array()) {
    ASSIGN_OR_RETURN(items.emplace_back(), to_flag_value(key, item));
  }
  return fmt::format("{}", fmt::join(items, ","));
}

Status append_flag(std::string_view key, const toml::node& value, std::vector<std::string>& flags) {
  ASSIGN_OR_RETURN(const std::string text, to_flag_value(key, value));
  if (!text.empty()) flags.push_back(fmt::format("--{}={}", key, text));
  return {};
}

Result<std::vector<std::string>> flags_for(std::string_view command, const toml::table& file) {
  std::vector<std::string> flags;
  for (const auto& [key, value] : file) {
    if (!value.is_table()) {
      RETURN_IF_ERROR(append_flag(key, value, flags));
    } else if (std::ranges::find(table_names, key.str()) == table_names.end()) {
      return error(Code::invalid_argument, "[{}]: expected one of [{}]", key.str(),
                   fmt::join(table_names, "], ["));
    }
  }
  if (const toml::table* own = file[command].as_table()) {
    for (const auto& [key, value] : *own) RETURN_IF_ERROR(append_flag(key, value, flags));
  }
  return flags;
}

}  // namespace

Result<std::vector<std::string>> expand_config_file(std::vector<std::string> arguments) {
  const std::optional<std::string> path = find_config_path(arguments);
  if (!path) return arguments;
  if (access(path->c_str(), R_OK) != 0) {
    return error(Code::invalid_argument, "cannot read {}: {}", *path, std::strerror(errno));
  }
  try {
    const Result<std::vector<std::string>> flags = flags_for(arguments.front(), toml::parse_file(*path));
    if (!flags.ok()) return flags.status().with_context(*path);
    arguments.insert(arguments.begin() + 1, flags->begin(), flags->end());
    return arguments;
  } catch (const toml::parse_error& mistake) {
    return error(Code::invalid_argument, "{}, line {}: {}", *path, mistake.source().begin.line,
                 mistake.description());
  }
}

}  // namespace spillway::cli
