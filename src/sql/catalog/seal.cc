#include "sql/catalog/seal.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "io/tasks/preemption.h"

namespace spillway::sql {
namespace {

constexpr int32_t steps_of_a_signature = 1000;

std::string key_of_signature(Bytes key) { return std::string("z").append(key); }

// It has the key, so that a writer's record cannot be moved to another name.
std::string text_to_sign(Bytes key, Bytes value) {
  std::string text = "spillway sealed row";
  Encoder(text).put_sized(key).put_raw(value);
  return text;
}

bool bears_seal(std::string_view name, Bytes key, Bytes value, Bytes signature) {
  std::string signer;
  return absl::Base64Unescape(std::string(name), &signer) && signer.size() == sizeof(io::PublicKey) &&
         io::SigningKey::verify(load<io::PublicKey>(signer.data()), text_to_sign(key, value), signature);
}

Result<std::string> signature_in(const View& view, Bytes key) {
  std::string signature;
  ASSIGN_OR_RETURN(const bool found, view.get(first_tree, key_of_signature(key), signature));
  return found ? signature : "";
}

}  // namespace

Seal::Seal(const io::Credentials& credentials)
    : keyring_(credentials.keyring), decoy_signature_(keyring_ ? keyring_->sign("spillway decoy") : "") {}

std::string Seal::name_for(const io::Credentials& credentials) {
  return credentials.keyring ? to_base64(bytes_of(credentials.keyring->signing_key())) : "";
}

Result<bool> Seal::get(const View& view, Bytes key, std::string& value) const {
  ASSIGN_OR_RETURN(const bool found, view.get(first_tree, key, value));
  ASSIGN_OR_RETURN(const std::string signature, signature_in(view, key));
  return fits(found, key, value, signature);
}

Result<bool> Seal::get_for_update(Transaction& transaction, Bytes key, std::string& value) const {
  ASSIGN_OR_RETURN(const bool found, transaction.get_for_update(first_tree, key, value));
  std::string signature;
  RETURN_IF_ERROR(transaction.get_for_update(first_tree, key_of_signature(key), signature).status());
  return fits(found, key, value, signature);
}

Result<bool> Seal::counts(const View& view, Bytes key, Bytes value) const {
  RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
  ASSIGN_OR_RETURN(const std::string signature, signature_in(view, key));
  return fits(true, key, value, signature);
}

bool Seal::fits(bool found, Bytes key, Bytes value, Bytes signature) const {
  if (!keyring_) return found;
  // An absent row takes as long, or a stranger could tell from a login's time which users there are.
  if (is_ours(key, value, found ? signature : decoy_signature_)) return true;
  if (found && !has_warned_.exchange(true)) {
    spdlog::error(
        "ignoring users or orders that no database node has sealed. A storage node has forged them, or they "
        "are from before an upgrade or a change of the secret: see --adopt-users in docs/security.md");
  }
  return false;
}

bool Seal::is_ours(Bytes key, Bytes value, Bytes signature) const {
  return keyring_.value().is_signed_by(keyring_.value().principal(), text_to_sign(key, value), signature);
}

Status Seal::put(Transaction& transaction, Bytes key, Bytes value) const {
  RETURN_IF_ERROR(transaction.put(first_tree, key, value));
  return keyring_ ? sign(transaction, key, value) : Status();
}

Status Seal::sign(Transaction& transaction, Bytes key, Bytes value) const {
  return transaction.put(first_tree, key_of_signature(key), keyring_.value().sign(text_to_sign(key, value)));
}

Status Seal::erase(Transaction& transaction, Bytes key) {
  RETURN_IF_ERROR(transaction.erase(first_tree, key));
  return transaction.erase(first_tree, key_of_signature(key));
}

Result<size_t> Seal::adopt(Transaction& transaction, const KeyRange& range, std::string_view former) const {
  size_t adopted = 0;
  if (!keyring_) return adopted;
  ASSIGN_OR_RETURN(const View view, transaction.view());
  ASSIGN_OR_RETURN(Cursor cursor, view.scan(first_tree, range));
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return adopted;
    RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
    ASSIGN_OR_RETURN(const std::string signature, signature_in(view, cursor.key()));
    if (is_ours(cursor.key(), cursor.value(), signature)) continue;
    if (!former.empty() && !bears_seal(former, cursor.key(), cursor.value(), signature)) continue;
    RETURN_IF_ERROR(sign(transaction, cursor.key(), cursor.value()));
    ++adopted;
  }
}

}  // namespace spillway::sql
