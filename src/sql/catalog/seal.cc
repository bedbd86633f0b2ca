#include "sql/catalog/seal.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/ids.h"
#include "base/memory_account.h"
#include "io/tasks/clock.h"
#include "io/tasks/preemption.h"
#include "io/tasks/task.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

constexpr int32_t steps_of_a_signature = 1000;
constexpr std::chrono::seconds time_to_confirm_a_change{1};
// An open transaction may hold the rows of thousands of users, and all are tried again and again.
constexpr std::chrono::milliseconds rest_between_keys{1};

std::string key_of_seal(Bytes key) { return std::string("z").append(key); }

// A seal is a stamp and a signature.
std::pair<SealStamp, Bytes> parts_of(Bytes seal) {
  if (seal.size() < sizeof(SealStamp)) return {};
  return {load<SealStamp>(seal.data()), seal.substr(sizeof(SealStamp))};
}

// It has the key, so that a writer's record cannot be moved to another name.
std::string text_to_sign(Bytes key, Bytes value, SealStamp stamp) {
  std::string text = "spillway sealed row";
  Encoder(text).put(stamp).put_sized(key).put_raw(value);
  return text;
}

std::string make_seal(const io::Keyring& keyring, Bytes key, Bytes value, SealStamp stamp) {
  return std::string(bytes_of(stamp)).append(keyring.sign(text_to_sign(key, value, stamp)));
}

bool bears_seal(std::string_view name, Bytes key, Bytes value, Bytes seal, SealStamp floor) {
  const auto [stamp, signature] = parts_of(seal);
  std::string signer;
  return stamp >= floor && absl::Base64Unescape(std::string(name), &signer) &&
         signer.size() == sizeof(io::PublicKey) &&
         io::SigningKey::verify(load<io::PublicKey>(signer.data()), text_to_sign(key, value, stamp),
                                signature);
}

Result<std::string> seal_in(const View& view, Bytes key) {
  std::string seal;
  ASSIGN_OR_RETURN(const bool found, view.get(first_tree, key_of_seal(key), seal));
  return found ? seal : "";
}

io::Digest digest_of(Bytes value, Bytes seal) {
  std::string text;
  Encoder(text).put_sized(value).put_raw(seal);
  return io::sha256(text);
}

SealStamp after(SealStamp stamp) { return SealStamp{raw(stamp) + 1}; }

}  // namespace

Seal::Seal(const io::Credentials& credentials, log::Lineage lineage, const SealMemory& inherited)
    : keyring_(credentials.keyring),
      decoy_seal_(keyring_ ? make_seal(*keyring_, "", "", {}) : ""),
      lineage_(std::move(lineage)),
      inherited_(inherited),
      memory_(inherited),
      latest_stamp_(inherited.highest()) {}

std::string Seal::name_for(const io::Credentials& credentials) {
  return credentials.keyring ? to_base64(bytes_of(credentials.keyring->signing_key())) : "";
}

Result<bool> Seal::get_latest(Transaction& transaction, Bytes key, std::string& value) const {
  // Before the view, or a change in between would make its row look replayed.
  const SealStamp floor = floor_of(key);
  ASSIGN_OR_RETURN(const View view, transaction.view(ViewPurpose::locking));
  ASSIGN_OR_RETURN(const bool found, view.get(first_tree, key, value));
  ASSIGN_OR_RETURN(const std::string seal, seal_in(view, key));
  return check(found, key, value, seal, floor).has_value();
}

Result<bool> Seal::get_for_update(Transaction& transaction, Bytes key, std::string& value) const {
  ASSIGN_OR_RETURN(const Stamp stamp, lock_stamp(transaction, key, value));
  return stamp.has_value();
}

Result<Seal::Stamp> Seal::lock_stamp(Transaction& transaction, Bytes key, std::string& value) const {
  ASSIGN_OR_RETURN(const bool found, transaction.get_for_update(first_tree, key, value));
  std::string seal;
  RETURN_IF_ERROR(transaction.get_for_update(first_tree, key_of_seal(key), seal).status());
  return check(found, key, value, seal, floor_of(key));
}

Result<bool> Seal::counts(const View& view, Bytes key, Bytes value) const {
  RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
  ASSIGN_OR_RETURN(const std::string seal, seal_in(view, key));
  return check(true, key, value, seal, inherited_.floor_of(key).stamp_in(lineage_)).has_value();
}

SealStamp Seal::floor_of(Bytes key) const {
  const std::lock_guard lock(mutex_);
  return memory_.floor_of(key).stamp_in(lineage_);
}

Seal::Stamp Seal::check(bool found, Bytes key, Bytes value, Bytes seal, SealStamp floor) const {
  if (!keyring_) return found ? Stamp(SealStamp{}) : std::nullopt;
  // An absent row takes as long, or a stranger could tell from a login's time which users there are.
  Stamp stamp = stamp_if_ours(key, value, found ? seal : decoy_seal_, floor);
  if (!stamp && found) stamp = stamp_if_adopted(key, value, seal, floor);
  if (!stamp && found && !has_warned_.exchange(true)) {
    spdlog::error(
        "ignoring users or orders that no database node has sealed, or that have been changed since. A "
        "storage node may have forged them: see docs/security.md");
  }
  return stamp;
}

Seal::Stamp Seal::stamp_if_ours(Bytes key, Bytes value, Bytes seal, SealStamp floor) const {
  const auto [stamp, signature] = parts_of(seal);
  const io::Keyring& keyring = keyring_.value();
  const bool is_signed =
      keyring.is_signed_by(keyring.principal(), text_to_sign(key, value, stamp), signature);
  return is_signed && stamp >= floor ? Stamp(stamp) : std::nullopt;
}

Seal::Stamp Seal::stamp_if_adopted(Bytes key, Bytes value, Bytes seal, SealStamp floor) const {
  const io::Digest digest = digest_of(value, seal);
  const std::lock_guard lock(mutex_);
  const auto found = adopted_.find(key);
  if (found == adopted_.end() || found->second.digest != digest || found->second.stamp < floor)
    return std::nullopt;
  return found->second.stamp;
}

Status Seal::put(Transaction& transaction, Bytes key, Bytes value) {
  RETURN_IF_ERROR(note_change(transaction, key));
  RETURN_IF_ERROR(transaction.put(first_tree, key, value));
  return keyring_ ? sign(transaction, key, value) : Status();
}

Status Seal::erase(Transaction& transaction, Bytes key) {
  RETURN_IF_ERROR(note_change(transaction, key));
  RETURN_IF_ERROR(transaction.erase(first_tree, key));
  return transaction.erase(first_tree, key_of_seal(key));
}

// The time serves where a user is made again by a primary that has heard nothing of the former one.
Status Seal::sign(Transaction& transaction, Bytes key, Bytes value) {
  const SealStamp now{static_cast<uint64_t>(io::wall_time().time_since_epoch().count())};
  std::unique_lock lock(mutex_);
  const SealStamp stamp = latest_stamp_ = std::max({after(latest_stamp_), memory_.floor_of(key).stamp, now});
  lock.unlock();
  return transaction.put(first_tree, key_of_seal(key), make_seal(keyring_.value(), key, value, stamp));
}

Result<std::vector<std::string>> Seal::find_ignored(Database& database, const KeyRange& range) const {
  std::vector<std::string> ignored;
  if (!keyring_) return ignored;
  std::unique_lock lock(mutex_);
  const SealMemory memory = memory_;  // Before the view, as in get_latest().
  lock.unlock();
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  ASSIGN_OR_RETURN(const View view, transaction.view(ViewPurpose::locking));
  ASSIGN_OR_RETURN(Cursor cursor, view.scan(first_tree, range));
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return ignored;
    RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
    ASSIGN_OR_RETURN(const std::string seal, seal_in(view, cursor.key()));
    if (!check(true, cursor.key(), cursor.value(), seal, memory.floor_of(cursor.key()).stamp_in(lineage_)))
      ignored.emplace_back(cursor.key());
  }
}

std::set<std::string> Seal::former_seals() const {
  if (!keyring_) return {};
  const std::lock_guard lock(mutex_);
  if (!adopting_from_.empty()) return {};
  return memory_.former_seals(lineage_, name_for({keyring_}));
}

Status Seal::adopt(Database& database, const KeyRange& range, const std::string& former) {
  if (!keyring_) return {};
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  ASSIGN_OR_RETURN(const View view, transaction.view());
  ASSIGN_OR_RETURN(Cursor cursor, view.scan(first_tree, range));
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) break;
    RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
    ASSIGN_OR_RETURN(const std::string seal, seal_in(view, cursor.key()));
    const SealStamp floor = floor_of(cursor.key());
    if (stamp_if_ours(cursor.key(), cursor.value(), seal, floor)) continue;
    if (!former.empty() && !bears_seal(former, cursor.key(), cursor.value(), seal, floor)) continue;
    const std::lock_guard lock(mutex_);
    adopted_[std::string(cursor.key())] = {digest_of(cursor.value(), seal), floor};
  }
  const std::lock_guard lock(mutex_);
  adopting_from_.insert(former);
  return {};
}

bool Seal::is_adopting() const {
  const std::lock_guard lock(mutex_);
  return !adopting_from_.empty();
}

Result<size_t> Seal::sign_adopted(Database& database) {
  std::unique_lock lock(mutex_);
  const auto adopted = adopted_;
  lock.unlock();
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  for (const auto& [key, row] : adopted) {
    RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
    RETURN_IF_ERROR(transaction.lock_key(first_tree, key, LockWait::skip));  // So it is in no deadlock.
    std::string value;
    ASSIGN_OR_RETURN(const Stamp stamp, lock_stamp(transaction, key, value));
    if (stamp) RETURN_IF_ERROR(sign(transaction, key, value));
  }
  RETURN_IF_ERROR(transaction.commit());
  lock.lock();
  for (const std::string& former : std::exchange(adopting_from_, {})) {
    memory_.sealings.insert(
        {txn::DatabaseParts::durable_end_of(database), lineage_.current(), former, name_for({keyring_})});
  }
  return adopted.size();
}

Status Seal::note_change(Transaction& transaction, Bytes key) {
  if (!keyring_) return {};
  std::string value;
  ASSIGN_OR_RETURN(const Stamp stamp, lock_stamp(transaction, key, value));
  if (stamp) note_replaced(key, *stamp);
  return {};
}

void Seal::note_replaced(Bytes key, SealStamp stamp) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard lock(mutex_);
  SealStamp& replaced = replaced_[std::string(key)];
  replaced = std::max(replaced, stamp);
  latest_stamp_ = std::max(latest_stamp_, stamp);  // An earlier primary's clock may have been ahead.
}

void Seal::raise_floors(Database& database) {
  std::unique_lock lock(mutex_);
  const std::map<std::string, SealStamp> replaced = std::exchange(replaced_, {});
  lock.unlock();
  for (const auto& [key, stamp] : replaced) {
    if (!raise_floor(database, key, stamp).ok()) note_replaced(key, stamp);
    if (!io::sleep_for(rest_between_keys).ok()) return;
  }
}

// SE3. With the lock we know that the writer has ended, and the row shows whether it has committed.
Status Seal::raise_floor(Database& database, Bytes key, SealStamp replaced) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  transaction.begin_statement({.timeout = time_to_confirm_a_change});
  RETURN_IF_ERROR(transaction.lock_key(first_tree, key, LockWait::skip));
  std::string value;
  ASSIGN_OR_RETURN(const Stamp present, lock_stamp(transaction, key, value));
  RETURN_IF_ERROR(transaction.confirm());
  const std::lock_guard lock(mutex_);
  // It must win against a floor that the log has abandoned.
  const SealStamp stamp = present.value_or(after(std::max(replaced, memory_.floor_of(key).stamp)));
  memory_.raise(key, {stamp, lineage_.current(), txn::DatabaseParts::durable_end_of(database)});
  return {};
}

SealMemory Seal::exchange_memory(const SealMemory& news) {
  const std::lock_guard lock(mutex_);
  memory_.merge(news);
  return memory_;
}

}  // namespace spillway::sql
