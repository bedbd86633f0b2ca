// The master key encrypts nothing but data keys: those of a storage node's directories, of backups and of the
// archive. docs/internals/encryption.md has the design.
//   MK1. A key that is wrong or missing is reported as not_permitted, and never as damage, which would be
//        repaired by throwing good data away.
//   MK2. No message shows a key. It is named by its id, from which it cannot be computed.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/latch.h"
#include "base/status.h"
#include "io/cluster_encryption.h"
#include "io/crypto.h"

namespace spillway::io {

class Environment;

// From the system, also inside a simulation.
Digest random_key();

// The current master key, and former ones that still open what they have wrapped. It may be empty.
class MasterKeys {
 public:
  static constexpr size_t wrapped_bytes = 73;

  // Each line that is not blank has 64 hexadecimal digits. The first is the current key.
  static Result<MasterKeys> parse(std::string_view text);

  bool empty() const { return keys_.empty(); }
  // 16 hexadecimal digits, or empty.
  std::string current_id() const;
  void add_former(const MasterKeys& others);

  // Under the current key. It opens only for the same `purpose`.
  std::string wrap(const Digest& data_key, Bytes purpose) const;
  // Fails as corrupt if the bytes are damaged or have another purpose. See MK1.
  Result<Digest> unwrap(Bytes wrapped, Bytes purpose) const;
  // Of the master key that has wrapped these bytes. Empty if they are damaged.
  static std::string id_in(Bytes wrapped);

 private:
  using Id = std::array<char, 8>;
  struct Key {
    Id id;
    Digest for_wrapping;
  };

  const Key* find(const Id& id) const;

  std::vector<Key> keys_;
};

// The keys of a running process, and the file or command that they come from. A node that stores rows has one
// even without keys, for what it learns of its cluster. Any thread may call it.
class MasterKeySource {
 public:
  using Reader = std::function<Result<MasterKeys>()>;

  MasterKeySource(MasterKeys keys, Reader reader) : reader_(std::move(reader)), keys_(std::move(keys)) {}

  MasterKeys keys() const;
  // What the file or the command says now. It suspends the task.
  Result<MasterKeys> read_again() const { return reader_(); }
  // The keys that the process has had stay, as former ones.
  void adopt(MasterKeys keys);
  ClusterEncryption& cluster() { return cluster_; }

 private:
  const Reader reader_;
  mutable Latch latch_;
  MasterKeys keys_;
  ClusterEncryption cluster_;
};

// They change with `spillway rotate-key`, so ask anew for each thing that is to be wrapped.
MasterKeys master_keys_of(const Environment& environment);

}  // namespace spillway::io
