#include "io/cluster_encryption.h"

#include <algorithm>
#include <mutex>

#include "io/environment.h"
#include "io/master_key.h"

namespace spillway::io {

EncryptionClaim ClusterEncryption::claim() const {
  const std::lock_guard lock(latch_);
  return own_;
}

void ClusterEncryption::set_disk(EncryptionClaim::Disk disk) {
  const std::lock_guard lock(latch_);
  own_.disk = disk;
}

void ClusterEncryption::note_cluster_is_encrypted() {
  const std::lock_guard lock(latch_);
  own_.is_cluster_encrypted = true;
}

void ClusterEncryption::hear(const Address& storage_node, const EncryptionClaim& claim) {
  const std::lock_guard lock(latch_);
  heard_[storage_node] = claim;
  has_met_encrypted_storage_ |= claim.disk == EncryptionClaim::Disk::encrypted;
  const auto says_so = [](const auto& entry) { return entry.second.is_cluster_encrypted; };
  own_.is_cluster_encrypted |= std::ranges::count_if(heard_, says_so) >= 2;  // CE2.
}

EncryptionClaim ClusterEncryption::claim_of(const Address& storage_node) const {
  const std::lock_guard lock(latch_);
  const auto found = heard_.find(storage_node);
  return found == heard_.end() ? EncryptionClaim() : found->second;
}

bool ClusterEncryption::has_met_encrypted_storage() const {
  const std::lock_guard lock(latch_);
  return has_met_encrypted_storage_;
}

void ClusterEncryption::note_barred() {
  const std::lock_guard lock(latch_);
  is_barred_ = true;
}

bool ClusterEncryption::is_barred() const {
  const std::lock_guard lock(latch_);
  return is_barred_ && own_.disk == EncryptionClaim::Disk::plain;
}

bool ClusterEncryption::encrypts_next_temporary_file() {
  const std::lock_guard lock(latch_);
  has_made_plain_file_ |= !has_met_encrypted_storage_;
  return has_met_encrypted_storage_;
}

bool ClusterEncryption::has_encrypted_all_temporary_files() const {
  const std::lock_guard lock(latch_);
  return has_met_encrypted_storage_ && !has_made_plain_file_;
}

ClusterEncryption* cluster_encryption_of(const Environment& environment) {
  const std::shared_ptr<MasterKeySource>& source = environment.credentials().master_key;
  return source ? &source->cluster() : nullptr;
}

}  // namespace spillway::io
