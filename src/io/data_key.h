// DataKey is the key of one directory's files, or the fact that they are not encrypted. It lies in that
// directory, wrapped by the master key. data_key.cc has the layout. One task at a time may call it.
//   DK1. A directory is encrypted from before its first data is written, or never. Its key never changes.
//   DK2. No file of an encrypted directory is given out without that directory's own key. Otherwise all of it
//        would look damaged, and be overwritten.
//   DK3. The key is kept twice. A crash during a rotation leaves each copy under the old or the new master key.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/environment.h"
#include "io/master_key.h"

namespace spillway::io {

class DataKey {
 public:
  // It changes nothing. It fails if the directory is encrypted and its key cannot be had (DK2).
  static Result<DataKey> load(Environment& environment, const std::string& directory);
  // The same, but a directory that `is_new` gets a key if the process has a master key.
  static Result<DataKey> load_or_create(Environment& environment, const std::string& directory, bool is_new);

  bool encrypts() const { return key_.has_value(); }
  // See io/encrypted_file.h.
  std::unique_ptr<File> apply_to(std::unique_ptr<File> file, uint64_t number) const;

  // Writes whichever of its files are missing, damaged, or not under the current master key. It says whether any
  // was one of the first two.
  Result<bool> save(const MasterKeys& master) const;

 private:
  DataKey(Environment& environment, std::string directory)
      : environment_(&environment), directory_(std::move(directory)) {}

  std::string path_of(std::string_view name) const { return fmt::format("{}/{}", directory_, name); }

  Environment* environment_;
  std::string directory_;
  std::optional<Digest> key_;
};

}  // namespace spillway::io
