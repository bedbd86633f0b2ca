// A wrapped data key:
//
//   Offset  Bytes  Field
//   0       1      Format version: 1
//   1       8      The master key's id
//   9       12     A random nonce
//   21      48     The data key under AES-256-GCM, with the purpose as associated data
//   69      4      Checksum of the rest, by which damage is told from a wrong key
//
// The id and the key for wrapping are the two halves of HKDF-SHA-256 of the master key.
#include "io/master_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <mutex>
#include <optional>

#include "base/check.h"
#include "base/checksum.h"
#include "base/formats.h"
#include "io/environment.h"

namespace spillway::io {
namespace {

constexpr uint8_t format_version = formats::wrapped_key.version;
constexpr size_t key_digits = 2 * sizeof(Digest);

struct Wrapped {
  uint8_t version;
  std::array<char, 8> id;
  AuthenticatedCipher::Nonce nonce;
  std::array<char, sizeof(Digest) + AuthenticatedCipher::tag_bytes> sealed;
};
static_assert(Plain<Wrapped> && sizeof(Wrapped) + sizeof(uint32_t) == MasterKeys::wrapped_bytes);

std::optional<Wrapped> fields_of(Bytes bytes) {
  if (bytes.size() != MasterKeys::wrapped_bytes ||
      load<uint32_t>(&bytes[sizeof(Wrapped)]) != crc32c(bytes.substr(0, sizeof(Wrapped)))) {
    return std::nullopt;
  }
  return load<Wrapped>(bytes.data());
}

}  // namespace

Digest random_key() { return load<Digest>(secret_random_bytes(sizeof(Digest)).data()); }

Result<MasterKeys> MasterKeys::parse(std::string_view text) {
  MasterKeys keys;
  size_t number = 0;
  const std::string saved(text);
  for (const absl::string_view whole : absl::StrSplit(absl::StripPrefix(saved, "\xEF\xBB\xBF"), '\n')) {
    ++number;
    const absl::string_view line = absl::StripAsciiWhitespace(whole);
    if (line.empty()) continue;
    if (line.size() != key_digits || !std::ranges::all_of(line, absl::ascii_isxdigit)) {
      return error(Code::invalid_argument,
                   "line {} is no master key; expected {} hexadecimal digits in plain text, as from `openssl "
                   "rand -hex 32`",
                   number, key_digits);
    }
    const auto [name, for_wrapping] = hkdf_sha256("", absl::HexStringToBytes(line), "spillway master key");
    keys.keys_.push_back({load<Id>(name.data()), for_wrapping});
  }
  if (keys.empty()) return error(Code::invalid_argument, "it gives no master key");
  return keys;
}

std::string MasterKeys::current_id() const { return empty() ? "" : to_hex(bytes_of(keys_.front().id)); }

void MasterKeys::add_former(const MasterKeys& others) {
  for (const Key& key : others.keys_) {
    if (find(key.id) == nullptr) keys_.push_back(key);
  }
}

const MasterKeys::Key* MasterKeys::find(const Id& id) const {
  const auto found = std::ranges::find(keys_, id, &Key::id);
  return found == keys_.end() ? nullptr : &*found;
}

std::string MasterKeys::wrap(const Digest& data_key, Bytes purpose) const {
  CHECK(!empty());
  Wrapped wrapped{.version = format_version,
                  .id = keys_.front().id,
                  .nonce = load<AuthenticatedCipher::Nonce>(random_key().data()),
                  .sealed = {}};
  AuthenticatedCipher(keys_.front().for_wrapping)
      .seal(wrapped.nonce, purpose, bytes_of(data_key), wrapped.sealed.data());
  return std::string(bytes_of(wrapped)).append(bytes_of(crc32c(bytes_of(wrapped))));
}

Result<Digest> MasterKeys::unwrap(Bytes bytes, Bytes purpose) const {
  const std::optional<Wrapped> wrapped = fields_of(bytes);
  if (!wrapped) return error(Code::corrupt, "its data key is damaged");
  if (wrapped->version != format_version) {
    return error(Code::invalid_argument, "its data key has format version {}, and this program reads only {}",
                 wrapped->version, format_version);
  }
  if (empty()) {
    return error(
        Code::not_permitted,
        "it is encrypted under master key {}; give that with --master-key-file or --master-key-command",
        id_in(bytes));
  }
  const Key* const key = find(wrapped->id);
  if (key == nullptr) {
    return error(Code::not_permitted, "it is encrypted under master key {}, but the key that was given is {}",
                 id_in(bytes), current_id());
  }
  Digest data_key;
  if (AuthenticatedCipher(key->for_wrapping)
          .open(wrapped->nonce, purpose, bytes_of(wrapped->sealed), data_key.data())) {
    return data_key;
  }
  return error(Code::corrupt, "its data key has been altered, or belongs to something else");
}

std::string MasterKeys::id_in(Bytes bytes) {
  const std::optional<Wrapped> wrapped = fields_of(bytes);
  return wrapped ? to_hex(bytes_of(wrapped->id)) : "";
}

MasterKeys MasterKeySource::keys() const {
  const std::lock_guard lock(latch_);
  return keys_;
}

void MasterKeySource::adopt(MasterKeys keys) {
  const std::lock_guard lock(latch_);
  keys.add_former(keys_);
  keys_ = std::move(keys);
}

MasterKeys master_keys_of(const Environment& environment) {
  const std::shared_ptr<MasterKeySource>& source = environment.credentials().master_key;
  return source ? source->keys() : MasterKeys();
}

}  // namespace spillway::io
