// A DataKey encrypts the parts of one file of a backup, or of one chunk of the archive, with AES-256-GCM. That
// file holds the key, wrapped by the master key of its time. One task may call it.
//   DK1. Each key is drawn at random for one attempt to write one file, and its parts are numbered. So no key
//        and nonce are used twice, whatever is retried, resumed, copied or written again at one position.
//   DK2. Checksums are of what is stored. So damage is found without a key and is corrupt, and a master key that
//        is wrong or missing is not_permitted, which nobody takes for damage.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/crypto.h"
#include "io/master_key.h"

namespace spillway::backup {

class DataKey {
 public:
  static constexpr size_t tag_bytes = io::AuthenticatedCipher::tag_bytes;

  // Nothing if there is no master key.
  static std::optional<DataKey> draw(const io::MasterKeys& keys);
  static Result<DataKey> unwrap(const io::MasterKeys& keys, Bytes wrapped);

  Bytes wrapped() const { return wrapped_; }
  // Each `part` must be higher than the one before. `associated` is not stored, and must be the same to open it.
  std::string seal(uint64_t part, Bytes associated, Bytes plain);
  // Adds to `plain`.
  Status open(uint64_t part, Bytes associated, Bytes sealed, std::string& plain);

 private:
  DataKey(const io::Digest& key, std::string wrapped)
      : key_(std::make_unique<io::Digest>(key)), cipher_(*key_), wrapped_(std::move(wrapped)) {}

  std::unique_ptr<io::Digest> key_;  // The cipher points to it.
  io::AuthenticatedCipher cipher_;
  std::string wrapped_;
  uint64_t least_unused_part_ = UINT64_MAX;  // A key that has been stored seals no more.
};

}  // namespace spillway::backup
