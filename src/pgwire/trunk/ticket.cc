#include "pgwire/trunk/ticket.h"

#include <openssl/crypto.h>

#include "io/crypto.h"
#include "pgwire/trunk/fields.h"
#include "sql/users/accounts.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr size_t signature_bytes = 16;

}  // namespace

std::vector<NamedValue> to_named_values(const sql::SettingDefaults& settings) {
  std::vector<NamedValue> values;
  for (const auto& [name, value] : settings) values.push_back({name, value});
  return values;
}

sql::SettingDefaults to_settings(const std::vector<NamedValue>& values) {
  sql::SettingDefaults settings;
  for (const auto& [name, value] : values) settings.push_back({name, value});
  return settings;
}

// In a cluster without a secret, whoever reaches a node may give it any order anyway.
Signer::Signer(const io::Credentials& credentials, Bytes administrator_password) {
  const io::Digest key = credentials.keyring ? credentials.keyring->secret_for("gateway tickets")
                                             : io::sha256("gateway tickets");
  key_.assign(key.data(), key.size());
  administrator_tag_ = signature("administrator", administrator_password);
}

std::string Signer::signature(Bytes context, Bytes message) const {
  return {io::hmac_sha256(key_, encode_fields(context).append(message)).data(), signature_bytes};
}

std::string Signer::sign(Bytes context, std::string message) const {
  message += signature(context, message);
  return message;
}

std::optional<Bytes> Signer::verify(Bytes context, Bytes signed_message) const {
  if (signed_message.size() < signature_bytes) return std::nullopt;
  const Bytes message = signed_message.substr(0, signed_message.size() - signature_bytes);
  const bool is_right = CRYPTO_memcmp(signature(context, message).data(), &signed_message[message.size()],
                                      signature_bytes) == 0;
  return is_right ? std::optional(message) : std::nullopt;
}

void Ticket::set_identity(const sql::User& logged_in, const sql::Role* role, const Signer& signer) {
  user = logged_in;
  if (user.is_administrator()) {
    administrator_tag = signer.administrator_tag();
  } else if (role != nullptr) {
    role_created_at = role->created_at;
    role_lockouts = role->lockouts;
    writes_all_data = role->is_direct_member_of(sql::predefined_role::write_all_data);
  }
}

bool Ticket::is_still_good(const sql::Role* role, const Signer& signer) const {
  if (user.is_administrator()) return administrator_tag == signer.administrator_tag();
  if (role == nullptr || role->created_at != role_created_at) return false;
  sql::Role before{.is_superuser = user.is_superuser, .can_log_in = true, .lockouts = role_lockouts};
  if (writes_all_data) before.memberships.push_back({std::string(sql::predefined_role::write_all_data)});
  return !sql::ends_sessions(before, *role);
}

}  // namespace spillway::pgwire::trunk
