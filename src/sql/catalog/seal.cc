#include "sql/catalog/seal.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>

#include "base/codec.h"
#include "base/ids.h"
#include "base/memory_account.h"
#include "io/tasks/clock.h"
#include "io/tasks/preemption.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

constexpr Bytes lock_on_heads = head_keys.begin;
constexpr KeyRange mark_keys{"x", "y"};

constexpr size_t overhead_of_a_row_bytes = 160;
constexpr std::chrono::seconds longest_wait_for_witnesses{3};
// Of a head that the present key has not signed. A forger must not be able to use up the counter.
constexpr uint64_t highest_foreign_generation = UINT64_MAX / 2;

std::string key_of_head(HeadCounter counter) {
  return fmt::format("{}{:016x}{:016x}", head_keys.begin, counter.generation, counter.sequence);
}

std::string key_of_mark(Bytes key) { return std::string(mark_keys.begin).append(key); }

BucketId bucket_of(Bytes key) { return load<BucketId>(io::sha256(key).data()); }

Status for_each_row(const View& view, const KeyRange& range, absl::FunctionRef<Status(Bytes, Bytes)> visit) {
  ASSIGN_OR_RETURN(Cursor cursor, view.scan(first_tree, range));
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return {};
    RETURN_IF_ERROR(io::preemption_point());
    RETURN_IF_ERROR(visit(cursor.key(), cursor.value()));
  }
}

// None if no row is included.
std::optional<io::Digest> digest_of(const auto& bucket, auto is_included) {
  std::string text;
  for (const auto& [key, row] : bucket) {
    if (is_included(row)) Encoder(text).put_sized(key).put_sized(row.value);
  }
  return text.empty() ? std::nullopt : std::optional(io::sha256(text));
}

}  // namespace

Seal::Seal(Database& database, const io::Credentials& credentials)
    : database_(database),
      keyring_(credentials.keyring),
      signer_(Head::signer_for(keyring_)),
      lineage_(txn::DatabaseParts::lineage_of(database)) {}

Status Seal::settle(const Testimony& testimony) {
  CHECK(!is_settled());
  const ChargedTo nobody(nullptr);
  Transaction transaction(database_);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  ASSIGN_OR_RETURN(const View view, transaction.view());
  return settle_on(view, testimony);
}

HeadCounter Seal::least_head() const {
  const std::lock_guard lock(mutex_);
  return is_settled_ ? std::max(inherited_, witnessed_) : HeadCounter{UINT64_MAX, UINT64_MAX};
}

Result<std::vector<Seal::RowChange>> Seal::follow(Transaction& transaction, HeadCounter least_head) {
  ASSIGN_OR_RETURN(const View view, transaction.view());
  ASSIGN_OR_RETURN(const std::optional<Head> chosen, choose_head(view, {}));
  const Buckets before = buckets_;  // Only the caller changes them.
  if (!keyring_ || (chosen && chosen->counter >= least_head)) {
    RETURN_IF_ERROR(settle_on(view, {.newest = chosen}));
  } else {
    const std::lock_guard lock(mutex_);
    is_settled_ = false;
    for (auto& [id, bucket] : buckets_) bucket.clear();
    ++version_;
  }

  std::vector<RowChange> changes;
  for (const auto& [id, bucket] : before) {
    for (const auto& [key, row] : bucket) {
      std::optional<std::string> after = peek(key).first;
      if (!row.counts || after == row.value) continue;
      changes.push_back({key, row.value, std::move(after)});
      const std::lock_guard lock(mutex_);
      changed_at_[id] = transaction.visible_position();
    }
  }
  return changes;
}

Status Seal::settle_on(const View& view, const Testimony& testimony) {
  ASSIGN_OR_RETURN(const std::optional<Head> chosen, choose_head(view, testimony));
  ASSIGN_OR_RETURN(Buckets buckets, read_rows(view));

  const bool trusts_all = testimony.trusts_all_rows || !keyring_;
  const bool adopts = trusts_all || !chosen;
  Head head = chosen.value_or(Head());
  std::set<BucketId> mismatched;
  size_t bytes = 0;
  for (auto& [id, bucket] : buckets) {
    bytes += bytes_in(bucket);
    if (!adopts && !matches(head, id, bucket)) {
      mismatched.insert(id);
      continue;
    }
    for (auto& [key, row] : bucket) {
      row.counts = adopts || !row.is_marked;
      if (trusts_all || chosen || !testimony.counts_without_head) continue;
      ASSIGN_OR_RETURN(row.counts, testimony.counts_without_head(key, row.value));
    }
    set_digest(head, id, bucket);
  }

  // HD1. A predecessor's last heads may have been lost with it, and a forger may have kept them. They built
  // on no higher generation than ours, and their epoch was lower.
  const uint64_t generation = std::max(head.counter.generation, testimony.highest.generation);
  const std::lock_guard lock(mutex_);
  next_counter_ = {generation + std::max<uint64_t>(raw(database_.epoch()), 1)};
  is_unsigned_ = !chosen || head.signer != signer_ || head.digests != chosen->digests;
  has_adopted_ = adopts;
  inherited_ = head.counter;
  buckets_ = std::move(buckets);
  mismatched_ = std::move(mismatched);
  bytes_ = bytes;
  head_ = std::move(head);
  is_settled_ = true;
  ++version_;
  return {};
}

// The pages may have a newer head than any witness: that of a change which was never acknowledged.
Result<std::optional<Head>> Seal::choose_head(const View& view, const Testimony& testimony) const {
  std::optional<Head> chosen = testimony.newest ? testimony.newest : testimony.restored;
  RETURN_IF_ERROR(for_each_row(view, head_keys, [&](Bytes, Bytes text) -> Status {
    ASSIGN_OR_RETURN(std::optional<Head> stored, Head::parse(text));
    if (!stored || (testimony.newest && !stored->is_in(lineage_))) return {};
    const bool is_trusted = !keyring_ || testimony.trusts_any_signer || stored->signer == signer_ ||
                            testimony.former_signers.contains(stored->signer);
    if (is_trusted && (!chosen || stored->counter > chosen->counter)) chosen = std::move(stored);
    return {};
  }));
  if (chosen && chosen->signer != signer_)
    chosen->counter.generation = std::min(chosen->counter.generation, highest_foreign_generation);
  return chosen;
}

Result<Seal::Buckets> Seal::read_rows(const View& view) {
  Buckets buckets;
  for (int id = 0; id <= UINT8_MAX; ++id) buckets.try_emplace(static_cast<BucketId>(id));
  for (const KeyRange& range : sealed_keys) {
    RETURN_IF_ERROR(for_each_row(view, range, [&](Bytes key, Bytes value) {
      buckets[bucket_of(key)].emplace(key, Row{std::string(value)});
      return Status();
    }));
  }
  RETURN_IF_ERROR(for_each_row(view, mark_keys, [&](Bytes mark, Bytes) {
    const Bytes key = mark.substr(std::min(mark.size(), mark_keys.begin.size()));
    Bucket& bucket = buckets[bucket_of(key)];
    if (const auto row = bucket.find(key); row != bucket.end()) row->second.is_marked = true;
    return Status();
  }));
  return buckets;
}

bool Seal::matches(const Head& head, BucketId id, const Bucket& bucket) {
  const std::optional<io::Digest> found = digest_of(bucket, [](const Row& row) { return !row.is_marked; });
  return head.digests.contains(id) ? found == head.digests.at(id) : !found;
}

void Seal::set_digest(Head& head, BucketId id, const Bucket& bucket) {
  head.digests.erase(id);
  if (const auto digest = digest_of(bucket, [](const Row& row) { return row.counts; }))
    head.digests[id] = *digest;
}

size_t Seal::bytes_in(const Bucket& bucket) {
  size_t bytes = 0;
  for (const auto& [key, row] : bucket) bytes += key.size() + row.value.size() + overhead_of_a_row_bytes;
  return bytes;
}

bool Seal::is_settled() const {
  const std::lock_guard lock(mutex_);
  return is_settled_;
}

Status Seal::check_settled() const {
  if (is_settled()) return {};
  return {Code::unavailable, "users and orders cannot be changed until etcd or the last keeper answers"};
}

const Seal::Row* Seal::find(Bytes key) const {
  if (!is_settled_) return nullptr;
  const Bucket& bucket = buckets_.at(bucket_of(key));
  const auto found = bucket.find(key);
  return found == bucket.end() ? nullptr : &found->second;
}

std::pair<std::optional<std::string>, LogPosition> Seal::peek(Bytes key) const {
  const BucketId id = bucket_of(key);
  const std::lock_guard lock(mutex_);
  if (!is_settled_) return {};
  const Bucket& bucket = buckets_.at(id);
  const auto row = bucket.find(key);
  const auto changed = changed_at_.find(id);
  return {row != bucket.end() && row->second.counts ? std::optional(row->second.value) : std::nullopt,
          changed == changed_at_.end() ? LogPosition{} : changed->second};
}

std::pair<Seal::Rows, LogPosition> Seal::rows_containing(const KeyRange& range, Bytes part_of_value) const {
  std::pair<Rows, LogPosition> found;
  if (!is_settled()) return found;
  // A bucket at a time, so that logins need not wait for all.
  for (int id = 0; id <= UINT8_MAX; ++id) {
    const std::lock_guard lock(mutex_);
    const Bucket& bucket = buckets_.at(static_cast<BucketId>(id));
    for (auto row = bucket.lower_bound(range.begin); row != bucket.end() && row->first < range.end; ++row) {
      if (row->second.counts && row->second.value.find(part_of_value) != std::string::npos)
        found.first.emplace(row->first, row->second.value);
    }
    found.second = signed_at_;
  }
  return found;
}

bool Seal::is_durable(LogPosition position) const {
  return raw(position) <= raw(txn::DatabaseParts::durable_end_of(database_));
}

Result<std::optional<std::string>> Seal::get_latest(Transaction& transaction, Bytes key) const {
  std::optional<std::string> value = peek(key).first;
  std::unique_lock lock(mutex_);
  const auto changed = changed_at_.find(bucket_of(key));
  transaction.depend_on(changed == changed_at_.end() ? transaction.visible_position() : changed->second);
  lock.unlock();
  RETURN_IF_ERROR(transaction.confirm());
  return value;
}

Result<std::optional<std::string>> Seal::get_for_update(Transaction& transaction,
                                                        const SealedChanges& changes, Bytes key) const {
  RETURN_IF_ERROR(check_settled());
  RETURN_IF_ERROR(transaction.lock_key(first_tree, key));
  std::string stored;
  RETURN_IF_ERROR(transaction.get_for_update(first_tree, key, stored).status());  // For its conflicts.
  const SealedChanges::Change* own = changes.last_of(key);
  return own != nullptr ? own->value : peek(key).first;
}

bool Seal::is_listed(const SealedChanges& changes, Bytes key, Bytes value) const {
  if (changes.last_of(key) != nullptr) return true;
  const std::lock_guard lock(mutex_);
  const Row* row = find(key);
  return row != nullptr && row->value == value ? row->counts : changed_at_.contains(bucket_of(key));
}

std::vector<std::string> Seal::ignored_keys() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> keys;
  for (const auto& [id, bucket] : buckets_) {
    for (const auto& [key, row] : bucket) {
      if (!row.counts) keys.push_back(key);
    }
  }
  std::ranges::sort(keys);
  return keys;
}

bool Seal::lacks_rows() const {
  const std::lock_guard lock(mutex_);
  return !mismatched_.empty();
}

bool Seal::is_in_doubt(Bytes key) const {
  const std::lock_guard lock(mutex_);
  const Row* row = find(key);
  return !is_settled_ || mismatched_.contains(bucket_of(key)) || (row != nullptr && !row->counts);
}

Status Seal::write(Transaction& transaction, SealedChanges& changes, Bytes key,
                   std::optional<std::string> value, Revokes revokes) const {
  CHECK(std::ranges::any_of(sealed_keys,
                            [&](const KeyRange& range) { return key >= range.begin && key < range.end; }));
  RETURN_IF_ERROR(check_settled());
  RETURN_IF_ERROR(value ? transaction.put(first_tree, key, *value) : transaction.erase(first_tree, key));
  changes.add(key, std::move(value), revokes);
  return {};
}

Result<std::function<void(LogPosition)>> Seal::sign(Transaction& transaction, const SealedChanges& changes) {
  CHECK(is_settled());  // SE2.
  RETURN_IF_ERROR(transaction.lock_key(first_tree, lock_on_heads));
  const ChargedTo nobody(nullptr);
  ASSIGN_OR_RETURN(Buckets touched, apply(transaction, changes));
  Head head{next_counter_, durable_point(), head_.digests, signer_};
  size_t bytes = bytes_;
  for (const auto& [id, bucket] : touched) {
    set_digest(head, id, bucket);
    bytes = bytes + bytes_in(bucket) - bytes_in(buckets_.at(id));
  }
  // An order or a revocation must always be possible. But any owner can put a REVOKE beside its grants.
  const size_t limit_bytes = changes.has_revocation() ? max_bytes + max_bytes / 4 : max_bytes;
  if (bytes > std::max(bytes_, limit_bytes) && changes.last_of(order_keys.begin) == nullptr)
    return error(Code::too_large, "all users and grants together may take {} of memory",
                 format_size(max_bytes));
  RETURN_IF_ERROR(transaction.put(first_tree, key_of_head(head.counter), head.sign(keyring_)));

  return std::function<void(LogPosition)>(
      [this, bytes, touched = std::move(touched), head = std::move(head)](LogPosition end) mutable {
        const ChargedTo no_session(nullptr);
        const std::lock_guard lock(mutex_);
        CHECK(head.counter == next_counter_ && head.counter > head_.counter);  // SE4, HD1.
        for (auto& [id, bucket] : touched) {
          buckets_[id].swap(bucket);
          changed_at_[id] = end;
          mismatched_.erase(id);
        }
        bytes_ = bytes;
        head_ = std::move(head);
        signed_at_ = end;
        ++next_counter_.sequence;
        ++version_;
        is_unsigned_ = has_adopted_ = false;
        waiters_.wake_all();
      });
}

// Returns the buckets that get a new digest, and writes the marks that go with that.
Result<Seal::Buckets> Seal::apply(Transaction& transaction, const SealedChanges& changes) const {
  Buckets touched = has_adopted_ ? buckets_ : Buckets();
  for (const auto& [key, change] : changes.all()) {
    const BucketId id = bucket_of(key);
    touched.try_emplace(id, buckets_.at(id)).first->second.erase(key);
    RETURN_IF_ERROR(transaction.erase(first_tree, key_of_mark(key)));
  }
  for (auto& [id, bucket] : touched) {
    // If the changed rows were all that a forger had added, the others prove to be true.
    const bool is_mended = mismatched_.contains(id) && matches(head_, id, bucket);
    for (auto& [key, row] : bucket) {
      if (is_mended) row.counts = !row.is_marked;
      if (row.is_marked != row.counts) continue;
      row.is_marked = !row.counts;  // SE3.
      RETURN_IF_ERROR(row.is_marked ? transaction.put(first_tree, key_of_mark(key), "")
                                    : transaction.erase(first_tree, key_of_mark(key)));
    }
  }
  for (const auto& [key, change] : changes.all()) {
    if (change.value && &change == changes.last_of(key))
      touched[bucket_of(key)][key] = {.value = *change.value, .counts = true};
  }
  return touched;
}

Status Seal::await_witnesses() {
  if (!keyring_) return {};
  const auto finish = io::InterruptScope::uninterruptible();
  const io::Deadline deadline = io::after(longest_wait_for_witnesses);
  std::unique_lock lock(mutex_);
  const HeadCounter awaited = head_.counter;
  while (witnessed_ < awaited && waiters_.wait(lock, deadline).ok()) {
  }
  if (witnessed_ >= awaited) return {};
  return {
      Code::outcome_unknown,
      "the change is in effect, but a storage node could undo it at a failover: that takes all keepers to "
      "rule out, or etcd and every database node. Repeat it once they answer"};
}

bool Seal::is_unsigned() const {
  const std::lock_guard lock(mutex_);
  return is_unsigned_;
}

Result<Head> Seal::durable_head() {
  Transaction transaction(database_);
  if (is_unsigned()) {
    RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
    ASSIGN_OR_RETURN(const std::function<void(LogPosition)> publish, sign(transaction, {}));
    RETURN_IF_ERROR(transaction.commit_version(publish));
  }
  std::unique_lock lock(mutex_);
  Head head = head_;
  transaction.depend_on(signed_at_);
  lock.unlock();
  RETURN_IF_ERROR(transaction.confirm());
  head.point = durable_point();
  return head;
}

log::TimelinePoint Seal::durable_point() const {
  return {lineage_.history, lineage_.current(), txn::DatabaseParts::durable_end_of(database_)};
}

Status Seal::wait_for_head_after(HeadCounter counter) {
  std::unique_lock lock(mutex_);
  // Unbounded: it waits for work.
  while (head_.counter <= counter) RETURN_IF_ERROR(waiters_.wait(lock, io::no_deadline));
  return {};
}

void Seal::note_witnessed(HeadCounter counter) {
  const std::lock_guard lock(mutex_);
  if (counter <= witnessed_) return;
  witnessed_ = counter;
  waiters_.wake_all();
}

Status Seal::erase_heads_before(HeadCounter counter) {
  return erase_range(database_, {head_keys.begin, key_of_head(counter)});
}

Status erase_range(Database& database, const KeyRange& range) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  {
    ASSIGN_OR_RETURN(const View view, transaction.view());
    RETURN_IF_ERROR(
        for_each_row(view, range, [&](Bytes key, Bytes) { return transaction.erase(first_tree, key); }));
  }
  return transaction.commit();
}

}  // namespace spillway::sql
