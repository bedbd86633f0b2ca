#include "base/bytes.h"

#include <absl/strings/escaping.h>

namespace spillway {

std::string to_hex(Bytes bytes) { return absl::BytesToHexString({bytes.data(), bytes.size()}); }

}  // namespace spillway
