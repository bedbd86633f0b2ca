// ClusterEncryption is what one process knows of whether its cluster is encrypted at rest. Every handshake tells
// the other end, so no service can forget to ask. Any thread may call it.
//   CE1. Once the process knows that the cluster is encrypted, it never unlearns that.
//   CE2. It believes a database node, or two storage nodes. So one storage node that is taken over cannot have
//        the others of a plain cluster turned away. A writer has heard a majority before it sends any log.
//   CE3. A process that has met an encrypted storage node encrypts the temporary files that it makes from then
//        on. That takes no key, and no row reaches a database node before.
#pragma once

#include <map>

#include "base/latch.h"
#include "io/network.h"

namespace spillway::io {

class Environment;

// What one end of a channel says of itself.
struct EncryptionClaim {
  enum class Disk : uint8_t { none, plain, encrypted };  // None unless it is a storage node.

  Disk disk = Disk::none;
  bool is_cluster_encrypted = false;

  bool bars(const EncryptionClaim& other) const { return is_cluster_encrypted && other.disk == Disk::plain; }
};

inline constexpr std::string_view why_barred =
    "gets no data, since the cluster is encrypted and its directory is not; give it the master key, empty "
    "that "
    "directory, and start it again";

class ClusterEncryption {
 public:
  EncryptionClaim claim() const;
  void set_disk(EncryptionClaim::Disk disk);
  void note_cluster_is_encrypted();
  void hear(const Address& storage_node, const EncryptionClaim& claim);
  // What that node has last said.
  EncryptionClaim claim_of(const Address& storage_node) const;
  bool has_met_encrypted_storage() const;

  // Whether a peer has turned this node away for its plain disk.
  void note_barred();
  bool is_barred() const;

  // CE3. It is asked for each new file.
  bool encrypts_next_temporary_file();
  bool has_encrypted_all_temporary_files() const;

 private:
  mutable Latch latch_;
  EncryptionClaim own_;
  std::map<Address, EncryptionClaim> heard_;
  bool has_met_encrypted_storage_ = false;
  bool has_made_plain_file_ = false;
  bool is_barred_ = false;
};

// Null in a process that neither stores rows nor has a master key.
ClusterEncryption* cluster_encryption_of(const Environment& environment);

}  // namespace spillway::io
