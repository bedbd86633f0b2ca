#include "sql/state/transaction_ids.h"

#include <algorithm>

#include "base/memory_account.h"
#include "io/tasks/preemption.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/record_fields.h"
#include "sql/catalog/records.h"
#include "sql/types/codecs/big_endian.h"
#include "txn/api/housekeeping.h"
#include "txn/api/outbox.h"
#include "txn/history/snapshots.h"

namespace spillway::sql {
namespace {

constexpr int64_t blocks_in_a_segment = 256;
constexpr int64_t kept_segments = 16;

std::string key_of_id(int64_t id) {
  std::string key;
  append_big_endian<int64_t>(key, id);
  return key;
}

std::string key_of_id_record() { return record_key(RecordKind::transaction_ids, ObjectId{}); }

}  // namespace

void TransactionIds::open(Database& database) {
  database_ = &database;
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  std::string bytes;
  if (!or_fail(transaction.get(first_tree, key_of_id_record(), bytes))) return;
  Decoder in(bytes);
  require_catalog_format(in.get<uint8_t>());
  record_ = {in.get<int64_t>(), in.get<int64_t>()};
  while (!in.at_end()) {
    const auto first = in.get<int64_t>();
    record_.trees[first] = in.get<TreeId>();
  }
  record_fields::finish(in);
  next_ = record_.reserved_end;
}

int64_t TransactionIds::begin() {
  const ChargedTo nobody(nullptr);
  // Each further round needs others to have used up a whole block.
  while (true) {
    if (const std::lock_guard held(mutex_); next_ < record_.reserved_end) {
      running_.emplace_hint(running_.end(), next_, false);
      return next_++;
    }
    // Unbounded: each attempt ends, and an outage ends all that wait (AQ1).
    or_fail(changing_.run(io::no_deadline, [this] { return as_side_commit(reserve_block()); }));
  }
}

Status TransactionIds::reserve_block() {
  const auto finish = io::InterruptScope::uninterruptible();  // Others may be waiting for this attempt.
  const auto refusal = MemoryRefusal::forbidden();
  std::unique_lock held(mutex_);
  if (next_ < record_.reserved_end) return {};
  Record next = record_;
  const int64_t oldest_running = running_.empty() ? next_ : running_.begin()->first;
  held.unlock();

  const int64_t segment = segment_of(next.reserved_end);
  next.reserved_end = std::min(next.reserved_end + std::max<int64_t>(segment_ids_ / blocks_in_a_segment, 1),
                               segment + segment_ids_);
  next.first_kept =
      std::max(next.first_kept, std::min(segment - kept_segments * segment_ids_, segment_of(oldest_running)));
  Transaction transaction(*database_);
  txn::Housekeeping::never_observe(transaction);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  if (!next.trees.contains(segment)) {
    ASSIGN_OR_RETURN(next.trees[segment], transaction.create_tree());
  }
  return replace_record(std::move(next), transaction);
}

// If the commit is in doubt, a later one lies behind it in the log. So the record in memory follows it at once,
// but for the ids, which are used only once they are durable (TI1).
Status TransactionIds::replace_record(Record next, Transaction& transaction) {
  while (!next.trees.empty() && next.trees.begin()->first < next.first_kept) {  // TI4.
    RETURN_IF_ERROR(transaction.drop_tree(next.trees.begin()->second));
    next.trees.erase(next.trees.begin());
  }
  std::string bytes;
  Encoder out(bytes);
  out.put(catalog_format).put(next.reserved_end).put(next.first_kept);
  for (const auto& [first, tree] : next.trees) out.put(first).put(tree);
  RETURN_IF_ERROR(transaction.put(first_tree, key_of_id_record(), bytes));
  RETURN_IF_ERROR(transaction.commit_version([&](LogPosition) {
    const std::lock_guard held(mutex_);
    record_.first_kept = next.first_kept;
    record_.trees.swap(next.trees);
  }));
  const std::lock_guard held(mutex_);
  record_.reserved_end = next.reserved_end;
  return {};
}

bool TransactionIds::give_up_tree(TreeId tree) {
  bool is_ours = false;
  const auto give_up = [&]() -> Status {
    std::unique_lock held(mutex_);
    Record next = record_;
    const auto found =
        std::ranges::find_if(next.trees, [&](const auto& entry) { return entry.second == tree; });
    is_ours = found != next.trees.end();
    if (!is_ours) return {};
    next.first_kept = found->first + segment_ids_;
    next_ = std::max(next_, next.first_kept);
    next.reserved_end = std::max(next.reserved_end, next_);
    held.unlock();
    Transaction transaction(*database_);
    RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
    return replace_record(std::move(next), transaction);
  };
  or_fail(changing_.run(io::no_deadline, give_up));  // Unbounded: as in begin().
  return is_ours;
}

void TransactionIds::store(int64_t id, Transaction& transaction) {
  std::unique_lock held(mutex_);
  running_.at(id) = true;
  const auto found = record_.trees.find(segment_of(id));
  if (found == record_.trees.end())
    fail(sqlstate::serialization_failure, "the transaction's id has been given up");
  const TreeId tree = found->second;
  held.unlock();
  or_fail(transaction.append(tree, key_of_id(id), {}));
}

void TransactionIds::note_placed(int64_t id, LogPosition position) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(mutex_);
  running_.erase(id);
  recent_.push_back(
      {id, position, recent_.empty() ? position : std::max(position, recent_.back().highest_so_far)});
  if (recent_.size() <= most_recent_commits_) return;
  oldest_view_ = recent_.front().highest_so_far;
  recent_.pop_front();
}

void TransactionIds::end(int64_t id) {
  const std::lock_guard held(mutex_);
  running_.erase(id);
}

bool TransactionIds::is_stored(int64_t id, Transaction& reader) {
  std::unique_lock held(mutex_);
  const auto found = record_.trees.find(segment_of(id));
  if (found == record_.trees.end()) return false;
  const TreeId tree = found->second;
  held.unlock();
  const Status locked = reader.lock_tree(tree, LockMode::shared);
  if (locked.is(Code::not_found)) return false;
  or_fail(locked);
  const View view = or_fail(reader.view(ViewPurpose::locking));
  std::string nothing;
  return !reader.is_newer_than_snapshot(tree) && or_fail(view.get(tree, key_of_id(id), nothing));
}

Fate TransactionIds::fate_of(int64_t id, Transaction& asker) {
  if (id < first_id) return id == 0 ? Fate::forgotten : Fate::committed;
  if (const std::lock_guard held(mutex_); id >= next_) {
    fail(sqlstate::invalid_parameter_value, "transaction ID {} is in the future", id);
  } else if (running_.contains(id)) {
    return Fate::running;
  }
  const auto refusal = MemoryRefusal::forbidden();
  Transaction reader(*database_, Confirmation::deferred);
  or_fail(reader.begin({.isolation = Isolation::read_committed, .read_only = true}));
  const bool has_committed = is_stored(id, reader);
  asker.observe_others();
  asker.depend_on(asker.visible_position());
  const std::lock_guard held(mutex_);
  return id < record_.first_kept ? Fate::forgotten : has_committed ? Fate::committed : Fate::rolled_back;
}

IdSnapshot TransactionIds::snapshot_for(const View& view, int64_t own) {
  const auto refusal = MemoryRefusal::forbidden();
  Snapshot exported = or_fail(view.export_snapshot());
  const LogPosition position{raw(exported->position)};
  IdSnapshot snapshot;
  std::vector<int64_t> committing;
  {
    const std::lock_guard held(mutex_);
    if (position < oldest_view_)
      fail(sqlstate::snapshot_too_old, "too many transactions with ids have committed since the snapshot");
    snapshot.xmax = next_;
    for (const auto& [id, is_committing] : running_)
      (is_committing ? committing : snapshot.running).push_back(id);
    for (auto commit = recent_.rbegin(); commit != recent_.rend() && commit->highest_so_far > position;
         ++commit) {
      if (commit->position > position) snapshot.running.push_back(commit->id);
    }
  }
  if (!committing.empty()) {  // TI3. One of them may have its place in the log, and not have said so yet.
    Transaction reader(*database_, Confirmation::deferred);
    or_fail(reader.begin({.isolation = Isolation::snapshot, .read_only = true}));
    or_fail(reader.import_snapshot(std::move(exported)));
    std::ranges::copy_if(committing, std::back_inserter(snapshot.running),
                         [&](int64_t id) { return !is_stored(id, reader); });
  }
  std::vector<int64_t>& running = snapshot.running;
  std::ranges::sort(running);
  snapshot.xmin = running.empty() ? snapshot.xmax : running.front();
  // As in PostgreSQL, it ends after the last that has ended, and does not list the transaction's own.
  for (; !running.empty() && running.back() == snapshot.xmax - 1; running.pop_back()) --snapshot.xmax;
  std::erase(running, own);
  return snapshot;
}

// A serializable transaction that has only read cannot fail, and must not come to by this write.
void OwnTransactionId::store(Transaction& transaction, bool has_effects) {
  const auto refusal = MemoryRefusal::forbidden();
  if (has_effects || txn::Outbox::has_written(transaction)) return ids_.store(id_, transaction);
  Transaction beside(*ids_.database_, Confirmation::deferred);
  txn::Housekeeping::never_observe(beside);
  or_fail(beside.begin({.isolation = Isolation::read_committed}));
  ids_.store(id_, beside);
  or_fail(as_side_commit(beside.commit_version([&](LogPosition position) {
    transaction.depend_on(position);
    ids_.note_placed(std::exchange(id_, 0), position);
  })));
}

}  // namespace spillway::sql
