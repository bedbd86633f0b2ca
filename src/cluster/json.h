// JSON for the control plane, with the library's exceptions turned into Status at the door.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "io/network.h"

namespace spillway {

// In hexadecimal, as operators write it. A JSON number would lose digits in most readers.
inline void to_json(nlohmann::json& json, ClusterId cluster) { json = fmt::format("{:016x}", raw(cluster)); }

inline void from_json(const nlohmann::json& json, ClusterId& cluster) {
  cluster = ClusterId{std::strtoull(json.get<std::string>().c_str(), nullptr, 16)};
}

}  // namespace spillway

namespace spillway::io {

inline void to_json(nlohmann::json& json, const Address& address) { json = address.to_string(); }

inline void from_json(const nlohmann::json& json, Address& address) {
  const Result<Address> parsed = Address::parse(json.get<std::string>());
  address = parsed.ok() ? *parsed : Address{};
}

}  // namespace spillway::io

namespace spillway::cluster {

using Json = nlohmann::json;

// Calls `read` on the parsed text. A missing or mistyped field, there too, is an error.
template <typename Read>
auto read_json(std::string_view text, std::string_view what, Read read) -> Result<decltype(read(Json()))> {
  // Tasks have small stacks, and the library recurses.
  constexpr int deepest = 16;
  bool too_deep = false;
  // It also casts a floating-point number to whatever integer is asked for. Ours are times, and small.
  constexpr double largest_float = INT32_MAX;
  bool out_of_range = false;
  const auto check = [&](int depth, Json::parse_event_t, Json& value) {
    out_of_range |=
        value.is_number_float() && (value.get<double>() < 0 || value.get<double>() > largest_float);
    return !(too_deep |= depth > deepest);
  };
  try {
    const Json json = Json::parse(text, check);
    if (too_deep) return error(Code::invalid_argument, "{} is nested too deeply", what);
    if (out_of_range) return error(Code::invalid_argument, "{} has a number that is out of range", what);
    return read(json);
  } catch (const Json::exception& failure) {
    return error(Code::invalid_argument, "malformed {}: {}", what, failure.what());
  }
}

template <typename T>
Result<T> parse_json(std::string_view text, std::string_view what) {
  return read_json(text, what, [](const Json& json) { return json.get<T>(); });
}

// Never fails: bytes that are not UTF-8 are replaced.
inline std::string to_text(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace spillway::cluster
