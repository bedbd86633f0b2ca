// A sample lets one process find out whether it has another's master key. It gives nothing away.
#pragma once

#include <string>

#include "io/master_key.h"

namespace spillway::storage {

inline constexpr Bytes purpose_of_key_samples = "sample";

// Empty if there is no key.
inline std::string make_key_sample(const io::MasterKeys& keys) {
  return keys.empty() ? "" : keys.wrap(io::Digest{}, purpose_of_key_samples);
}

inline Status check_key_sample(const io::MasterKeys& keys, Bytes sample) {
  return sample.empty() ? Status() : keys.unwrap(sample, purpose_of_key_samples).status();
}

}  // namespace spillway::storage
