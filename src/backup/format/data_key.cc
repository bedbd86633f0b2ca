#include "backup/format/data_key.h"

#include "base/check.h"

namespace spillway::backup {
namespace {

constexpr Bytes purpose_of_data_keys = "backup";

io::AuthenticatedCipher::Nonce nonce_of(uint64_t part) {
  io::AuthenticatedCipher::Nonce nonce{};
  store(nonce.data(), part);
  return nonce;
}

}  // namespace

std::optional<DataKey> DataKey::draw(const io::MasterKeys& keys) {
  if (keys.empty()) return std::nullopt;
  const io::Digest secret = io::random_key();
  DataKey key(secret, keys.wrap(secret, purpose_of_data_keys));
  key.least_unused_part_ = 0;
  return key;
}

Result<DataKey> DataKey::unwrap(const io::MasterKeys& keys, Bytes wrapped) {
  ASSIGN_OR_RETURN(const io::Digest secret, keys.unwrap(wrapped, purpose_of_data_keys));
  return DataKey(secret, std::string(wrapped));
}

std::string DataKey::seal(uint64_t part, Bytes associated, Bytes plain) {
  CHECK(part >= least_unused_part_ && part != UINT64_MAX);  // DK1.
  least_unused_part_ = part + 1;
  std::string sealed(plain.size() + tag_bytes, '\0');
  cipher_.seal(nonce_of(part), associated, plain, sealed.data());
  return sealed;
}

Status DataKey::open(uint64_t part, Bytes associated, Bytes sealed, std::string& plain) {
  if (sealed.size() >= tag_bytes) {
    const size_t before = plain.size();
    plain.resize(before + sealed.size() - tag_bytes);
    if (cipher_.open(nonce_of(part), associated, sealed, plain.data() + before)) return {};
    plain.resize(before);
  }
  return error(Code::corrupt, "it has been altered since it was encrypted");
}

}  // namespace spillway::backup
