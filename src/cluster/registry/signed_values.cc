#include "cluster/registry/signed_values.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::cluster {
namespace {

// A memory node that was taken over can sign values without end.
constexpr size_t max_remembered = 4096;

// The library writes an object's fields in the order of their names, so both ends get the same text.
std::string text_to_sign(const std::string& key, const Json& value) {
  return to_text(Json::array({"spillway etcd value", key, value}));
}

}  // namespace

std::string SignedValues::sign(const std::string& key, Json value) const {
  if (keyring_) {
    value["signer"] = io::name_of(keyring_->principal());
    const std::string signature = keyring_->sign(text_to_sign(key, value));
    value["signature"] = to_base64(signature);
  }
  return to_text(value);
}

bool SignedValues::is_signed_by_one_of(const Etcd::Entry& entry,
                                       std::initializer_list<io::Principal> signers) {
  if (!keyring_) return true;
  const std::optional<io::Principal> signer = signer_of(entry);
  if (signer && std::ranges::count(signers, *signer) > 0) return true;
  if (warnings_.allows()) {
    spdlog::warn(
        "ignoring {:.200} in etcd: it is forged, or its writer and this process have different cluster "
        "secrets",
        to_text(entry.key));
  }
  return false;
}

std::optional<io::Principal> SignedValues::signer_of(const Etcd::Entry& entry) {
  if (const auto found = checked_.find(entry.key);
      found != checked_.end() && found->second.value == entry.value) {
    return found->second.signer;
  }
  const auto check = [&](Json value) {
    const std::optional<io::Principal> signer = io::principal_named(value.at("signer").get<std::string>());
    std::string signature;
    absl::Base64Unescape(value.at("signature").get<std::string>(), &signature);
    value.erase("signature");
    return signer && keyring_->is_signed_by(*signer, text_to_sign(entry.key, value), signature)
               ? signer
               : std::nullopt;
  };
  const Result<std::optional<io::Principal>> signer = read_json(entry.value, "signed value", check);
  if (!signer.ok() || !*signer) return std::nullopt;
  if (checked_.size() < max_remembered || checked_.contains(entry.key))
    checked_[entry.key] = {entry.value, **signer};
  return *signer;
}

}  // namespace spillway::cluster
