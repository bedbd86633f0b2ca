// Seal reads and writes those rows of the first tree that grant rights: users and orders. Storage nodes hold
// them like all others, so each has a signature in a row beside it. docs/security.md has the threat model.
//   SE1. A row that no database node has signed under that very key counts as absent.
//   SE2. A signature does not say that its row is the latest: see the README's known issues.
// In a cluster without a secret nothing is signed, and every row counts. Any thread may call it.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "io/credentials.h"
#include "spillway/transaction.h"

namespace spillway::sql {

class Seal {
 public:
  explicit Seal(const io::Credentials& credentials);

  // The public key by which its signatures are known, as text. Empty without a secret.
  static std::string name_for(const io::Credentials& credentials);

  Result<bool> get(const View& view, Bytes key, std::string& value) const;
  Result<bool> get_for_update(Transaction& transaction, Bytes key, std::string& value) const;
  // For a row that a scan of that view has found.
  Result<bool> counts(const View& view, Bytes key, Bytes value) const;

  Status put(Transaction& transaction, Bytes key, Bytes value) const;
  static Status erase(Transaction& transaction, Bytes key);

  // Signs the rows in `range` that bear the seal named `former`, or all of them if that is empty. Returns how
  // many did not bear this one already.
  Result<size_t> adopt(Transaction& transaction, const KeyRange& range, std::string_view former) const;

 private:
  bool fits(bool found, Bytes key, Bytes value, Bytes signature) const;
  bool is_ours(Bytes key, Bytes value, Bytes signature) const;
  Status sign(Transaction& transaction, Bytes key, Bytes value) const;

  const std::optional<io::Keyring> keyring_;
  const std::string decoy_signature_;
  mutable std::atomic<bool> has_warned_ = false;
};

}  // namespace spillway::sql
