// Keyring is what a role's file holds: that role's private keys, and the public keys of all roles. All of
// them follow from the cluster's master secret. Any thread may call it.
//   KEY1. A keyring tells nothing about the master secret, or about the private keys of another role.
//   KEY2. The same master secret always gives the same keyrings, so a lost file can be made again.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/status.h"
#include "io/crypto.h"
#include "io/rights.h"

namespace spillway::io {

class Keyring {
 public:
  static Keyring derive(Bytes master_secret, Principal principal);

  // One line of text, as docs/internals/channel.md describes it.
  std::string to_text() const;
  static Result<Keyring> parse(std::string_view text);
  // True also of a damaged one, which must not be taken for a master secret.
  static bool is_meant_by(std::string_view text);

  Principal principal() const { return principal_; }

  // A file that is older than gateways lacks their public keys. The calls that return a key need this to hold.
  bool knows(Principal principal) const;

  const AgreementKey& agreement_key() const { return agreement_key_; }
  const PublicKey& agreement_key_of(Principal principal) const;

  PublicKey signing_key() const { return signing_key_.public_key(); }
  const PublicKey& signing_key_of(Principal principal) const;
  std::string sign(Bytes message) const { return signing_key_.sign(message); }
  bool is_signed_by(Principal signer, Bytes message, Bytes signature) const;

  // The same on all nodes of this role, and unknown to all others.
  Digest secret_for(std::string_view purpose) const;

 private:
  struct PublicKeys {
    PublicKey agreement;
    PublicKey signing;

    bool operator==(const PublicKeys&) const = default;
  };

  Keyring(Principal principal, const Digest& seed);
  PublicKeys own_public_keys() const { return {agreement_key_.public_key(), signing_key_.public_key()}; }

  const PublicKeys& keys_of(Principal principal) const;

  Principal principal_;
  Digest seed_;
  AgreementKey agreement_key_;
  SigningKey signing_key_;
  std::array<std::optional<PublicKeys>, all_principals.size()> public_keys_{};
};

}  // namespace spillway::io
