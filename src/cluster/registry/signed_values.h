// SignedValues signs what a node puts into etcd, and checks what it reads there. A value stays a JSON
// object, with two more fields: "signer", a role, and "signature", which covers the key and all other fields.
//   SV1. A value counts only under the key for which it was signed, and the key names the cluster.
//   SV2. A value that has not changed since the last look is not checked again. A check takes 0.1 ms, and a
//        primary reads the whole roster three times a second.
// An old value can be put back, so nothing may be signed that would do more than delay if it were.
// In a cluster without a secret nothing is signed, and everything counts. The tasks of one worker may call
// it.
#pragma once

#include <initializer_list>
#include <map>
#include <optional>
#include <string>

#include "cluster/registry/etcd.h"
#include "io/keyring.h"
#include "io/log_throttle.h"

namespace spillway::cluster {

class SignedValues {
 public:
  explicit SignedValues(const std::optional<io::Keyring>& keyring) : keyring_(keyring) {}

  std::string sign(const std::string& key, Json value) const;
  // It warns, now and then, of those that are not.
  bool is_signed_by_one_of(const Etcd::Entry& entry, std::initializer_list<io::Principal> signers);

 private:
  struct Checked {
    std::string value;
    io::Principal signer;
  };

  std::optional<io::Principal> signer_of(const Etcd::Entry& entry);

  const std::optional<io::Keyring>& keyring_;
  std::map<std::string, Checked> checked_;  // Only good ones, so a stranger cannot make it grow.
  io::LogThrottle warnings_{std::chrono::minutes(1)};
};

}  // namespace spillway::cluster
