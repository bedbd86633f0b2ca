#include "cluster/node/succession.h"

#include <absl/strings/escaping.h>

#include <vector>

#include "base/codec.h"
#include "io/tasks/preemption.h"
#include "sql/catalog/seal.h"

namespace spillway::cluster {
namespace {

constexpr int32_t steps_to_verify = 1000;

// A row's key goes on with the successor's seal. Its value is that one's public succession key, and a
// signature.
std::string prefix_for(std::string_view seal) { return fmt::format("k{} ", seal); }

std::string statement_of(ClusterId cluster, Bytes key, const io::PublicKey& successor) {
  std::string text = "spillway succession";
  Encoder(text).put(cluster).put_sized(key).put_raw(bytes_of(successor));
  return text;
}

}  // namespace

SuccessionKeys Succession::key_for(const io::Credentials& credentials) {
  if (!credentials.keyring) return {};
  const io::Digest secret = credentials.keyring->secret_for("succession");
  return {{sql::Seal::name_for(credentials), to_base64(bytes_of(secret))}};
}

Succession::Succession(const io::Credentials& credentials, ClusterId cluster, const SuccessionKeys& keys)
    : cluster_(cluster), own_seal_(sql::Seal::name_for(credentials)) {
  for (const auto& [seal, text] : keys) {
    std::string secret;
    if (absl::Base64Unescape(text, &secret) && secret.size() == sizeof(io::Digest))
      keys_.emplace(seal, load<io::Digest>(secret.data()));
  }
}

Status Succession::record(Database& database) const {
  if (keys_.size() < 2 || !keys_.contains(own_seal_)) return {};
  const io::PublicKey successor = keys_.at(own_seal_).public_key();
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  for (const auto& [seal, signer] : keys_) {
    if (seal == own_seal_) continue;
    const std::string key = prefix_for(seal) + own_seal_;
    const std::string signature = signer.sign(statement_of(cluster_, key, successor));
    RETURN_IF_ERROR(transaction.put(first_tree, key, std::string(bytes_of(successor)) + signature));
  }
  return transaction.commit();
}

Result<std::set<std::string>> Succession::find_missed(Database& database, const std::set<std::string>& former,
                                                      const sql::SealMemory& memory) const {
  std::vector<std::pair<std::string, io::PublicKey>> vouchers;
  for (const auto& [seal, key] : keys_) {
    if (former.contains(seal)) vouchers.emplace_back(seal, key.public_key());
  }
  std::set<std::string> missed;
  if (vouchers.empty()) return missed;
  std::set<std::string> heard_of{"", own_seal_};
  for (const sql::Sealing& sealing : memory.sealings) heard_of.insert({sealing.former, sealing.seal});

  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  while (!vouchers.empty()) {
    const auto [voucher, signer] = vouchers.back();
    vouchers.pop_back();
    const std::string prefix = prefix_for(voucher);
    const std::string end = prefix + '~';
    ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(first_tree, {prefix, end}));
    while (true) {
      ASSIGN_OR_RETURN(const bool found, cursor.next());
      if (!found) break;
      RETURN_IF_ERROR(io::preemption_point(steps_to_verify));
      const Bytes key = cursor.key();
      const Bytes value = cursor.value();
      if (!key.starts_with(prefix) || value.size() < sizeof(io::PublicKey)) continue;
      const auto successor = load<io::PublicKey>(value.data());
      if (!io::SigningKey::verify(signer, statement_of(cluster_, key, successor),
                                  value.substr(sizeof successor)))
        continue;
      const std::string seal(key.substr(prefix.size()));
      if (!heard_of.insert(seal).second) continue;  // SU2.
      missed.insert(seal);
      vouchers.emplace_back(seal, successor);
    }
  }
  return missed;
}

}  // namespace spillway::cluster
