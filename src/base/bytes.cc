#include "base/bytes.h"

#include <absl/strings/escaping.h>

namespace spillway {

bool advance_past_prefix(std::string& prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return false;
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return true;
}

std::string to_hex(Bytes bytes) { return absl::BytesToHexString({bytes.data(), bytes.size()}); }

std::string to_base64(Bytes bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

}  // namespace spillway
