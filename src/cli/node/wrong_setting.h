// A node that cannot start for its settings exits with 2, as for a wrong flag. Its unit then stops trying.
#pragma once

#include <utility>

#include "base/status.h"

namespace spillway::cli {

struct WrongSetting {
  Status reason;
};

inline void or_wrong_setting(const Status& status) {
  if (!status.ok()) throw WrongSetting{status};
}

template <typename Value>
Value or_wrong_setting(Result<Value> result) {
  or_wrong_setting(result.status());
  return *std::move(result);
}

// What is only unavailable, such as a key service, may be back at the next try.
template <typename Value>
Result<Value> or_wrong_setting_unless_unavailable(Result<Value> result) {
  if (!result.status().is(Code::unavailable)) or_wrong_setting(result.status());
  return result;
}

}  // namespace spillway::cli
