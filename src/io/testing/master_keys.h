// Master keys for tests. Each is one hexadecimal digit, 64 times.
#pragma once

#include <memory>
#include <string>

#include "io/master_key.h"

namespace spillway::io {

// The first digit gives the current key, and any others former ones.
inline MasterKeys master_keys(std::string_view digits) {
  std::string text;
  for (const char digit : digits) text += std::string(64, digit) + '\n';
  return digits.empty() ? MasterKeys() : *MasterKeys::parse(text);
}

inline std::shared_ptr<MasterKeySource> fixed_master_key(std::string_view digits) {
  const MasterKeys keys = master_keys(digits);
  return std::make_shared<MasterKeySource>(keys, [keys] { return keys; });
}

}  // namespace spillway::io
