// `data-key` and `data-key-copy` each hold the wrapped key (io/master_key.cc) eight times over, since all is
// lost without it. `encrypted` is written last. It
// has the first 8 bytes of a hash of the data key, and their checksum. So a directory still shows that it is
// encrypted when its keys were left behind, and does not take those of another.
#include "io/data_key.h"

#include "base/checksum.h"
#include "io/encrypted_file.h"

namespace spillway::io {
namespace {

constexpr std::array<std::string_view, 2> key_files = {"data-key", "data-key-copy"};
constexpr std::string_view mark_file = "encrypted";
constexpr Bytes purpose = "directory";
constexpr size_t fingerprint_bytes = 8;
constexpr size_t repeats = 8;

std::string repeated(Bytes wrapped) {
  std::string file;
  for (size_t count = 0; count < repeats; ++count) file += wrapped;
  return file;
}

// The first repeat that is intact, or else nothing.
Bytes wrapped_key_in(Bytes file) {
  for (size_t start = 0; start < file.size(); start += MasterKeys::wrapped_bytes) {
    const Bytes wrapped = file.substr(start, MasterKeys::wrapped_bytes);
    if (!MasterKeys::id_in(wrapped).empty()) return wrapped;
  }
  return {};
}

std::string with_checksum(Bytes fingerprint) {
  return std::string(fingerprint).append(bytes_of(crc32c(fingerprint)));
}

std::string mark_of(const Digest& key) {
  const Digest hash = hmac_sha256(bytes_of(key), "spillway data key");
  return with_checksum({hash.data(), fingerprint_bytes});
}

bool is_intact(Bytes mark) { return mark == with_checksum(mark.substr(0, fingerprint_bytes)); }

}  // namespace

Result<DataKey> DataKey::load(Environment& environment, const std::string& directory) {
  DataKey loaded(environment, directory);
  const MasterKeys master = master_keys_of(environment);
  const Result<std::string> mark = environment.disk().read_file(loaded.path_of(mark_file));
  bool is_encrypted = !mark.status().is(Code::not_found);
  Status failure =
      error(Code::corrupt, "it is encrypted, but its files data-key and data-key-copy are missing");
  if (is_encrypted && !mark.ok()) failure = mark.status();
  for (const std::string_view name : key_files) {
    const Result<std::string> file = environment.disk().read_file(loaded.path_of(name));
    if (file.status().is(Code::not_found)) continue;
    is_encrypted = true;
    Result<Digest> key = file.ok() ? master.unwrap(wrapped_key_in(*file), purpose) : file.status();
    if (key.ok() && mark.ok() && is_intact(*mark) && *mark != mark_of(*key))
      key = error(Code::corrupt, "its data key is that of another directory");
    if (key.ok()) {
      loaded.key_ = *key;
      return loaded;
    }
    if (!failure.is(Code::not_permitted)) failure = key.status();  // MK1.
  }
  if (!is_encrypted) return loaded;
  if (!failure.is(Code::corrupt)) return failure.with_context(directory);
  return error(Code::corrupt,
               "{}: {}. Put the right files back, or empty this node's directory, so that it copies "
               "everything from its peers",
               directory, failure.message());
}

Result<DataKey> DataKey::load_or_create(Environment& environment, const std::string& directory, bool is_new) {
  ASSIGN_OR_RETURN(DataKey key, load(environment, directory));
  const MasterKeys master = master_keys_of(environment);
  if (!is_new || master.empty()) return key;
  if (!key.encrypts()) key.key_ = random_key();
  RETURN_IF_ERROR(key.save(master).status());
  // A process that was killed may have left names that are visible, but not durable (DK1).
  RETURN_IF_ERROR(environment.disk().sync_directory(directory));
  return key;
}

std::unique_ptr<File> DataKey::apply_to(std::unique_ptr<File> file, uint64_t number) const {
  return key_ ? encrypt_file(std::move(file), *key_, number) : std::move(file);
}

Result<bool> DataKey::save(const MasterKeys& master) const {
  if (!key_) return false;
  Disk& disk = environment_->disk();
  bool was_damaged = false;
  for (const std::string_view name : key_files) {
    const Result<std::string> file = disk.read_file(path_of(name));
    if (file.status().is(Code::overloaded)) return file.status();
    const Result<Digest> found = file.ok() ? master.unwrap(wrapped_key_in(*file), purpose) : file.status();
    const bool is_whole = found.ok() && *found == *key_ && *file == repeated(wrapped_key_in(*file));
    if (is_whole && MasterKeys::id_in(wrapped_key_in(*file)) == master.current_id()) continue;
    was_damaged |= !is_whole;
    RETURN_IF_ERROR(disk.replace_file(path_of(name), repeated(master.wrap(*key_, purpose))));  // DK3.
  }
  const Result<std::string> mark = disk.read_file(path_of(mark_file));
  if (mark.status().is(Code::overloaded)) return mark.status();
  if (mark.ok() && *mark == mark_of(*key_)) return was_damaged;
  RETURN_IF_ERROR(disk.replace_file(path_of(mark_file), mark_of(*key_)));
  return true;
}

}  // namespace spillway::io
