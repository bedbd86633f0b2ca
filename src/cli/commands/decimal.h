#pragma once

#include <CLI/Validators.hpp>
#include <algorithm>
#include <string>

namespace spillway::cli {

// For every flag that takes a whole number. By itself, CLI11 reads 010 as eight and 0x10 as sixteen.
inline CLI::Validator as_decimal() {
  const auto drop_leading_zeros = [](std::string& text) -> std::string {
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)
      return "expected a whole number in decimal digits, not " + text;
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
    return "";
  };
  return {drop_leading_zeros, ""};
}

}  // namespace spillway::cli
