#include "storage/files/encryption_mark.h"

#include <spdlog/spdlog.h>

#include "io/cluster_encryption.h"
#include "io/data_key.h"
#include "log/keeper/keeper.h"

namespace spillway::storage {
namespace {

constexpr io::Duration time_between_looks_at_the_claim = std::chrono::milliseconds(200);

Result<bool> will_be_encrypted(io::Environment& environment, const std::string& directory) {
  ASSIGN_OR_RETURN(const io::DataKey key, io::DataKey::load(environment, directory));
  if (key.encrypts()) return true;
  return !io::master_keys_of(environment).empty() &&
         (environment.disk().list(directory).status().is(Code::not_found) ||
          log::Keeper::is_unused(environment.disk(), directory));
}

}  // namespace

Status EncryptionMark::save() { return environment_.disk().replace_file(path_, ""); }

Status EncryptionMark::load(const std::vector<std::string>& directories) {
  io::ClusterEncryption* const encryption = io::cluster_encryption_of(environment_);
  if (encryption == nullptr) return {};
  encryption->set_disk(io::EncryptionClaim::Disk::encrypted);
  for (const std::string& directory : directories) {
    ASSIGN_OR_RETURN(const bool is_encrypted, will_be_encrypted(environment_, directory));
    if (!is_encrypted) encryption->set_disk(io::EncryptionClaim::Disk::plain);  // EM1.
  }
  is_saved_ = environment_.disk().read_file(path_).ok();
  if (is_saved_) encryption->note_cluster_is_encrypted();
  // Example: its `log` and `pages` were emptied, and the setting was lost too.
  if (const io::EncryptionClaim own = encryption->claim();
      own.bars(own) && io::master_keys_of(environment_).empty())
    return error(Code::not_permitted, "this node {}", io::why_barred);
  return {};
}

void EncryptionMark::keep(bool is_disk_encrypted) {
  io::ClusterEncryption* const encryption = io::cluster_encryption_of(environment_);
  if (encryption == nullptr) return;
  if (is_disk_encrypted) encryption->set_disk(io::EncryptionClaim::Disk::encrypted);
  if (is_saved_) return;
  saving_.spawn([this, encryption, is_disk_encrypted] {
    while (!is_saved_ && io::sleep_for(time_between_looks_at_the_claim).ok()) {
      if (encryption->is_barred()) return spdlog::error("this node {}", io::why_barred);
      is_saved_ = is_disk_encrypted && encryption->claim().is_cluster_encrypted && save().ok();  // EM2.
    }
  });
}

}  // namespace spillway::storage
