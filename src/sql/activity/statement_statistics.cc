#include "sql/activity/statement_statistics.h"

#include <algorithm>
#include <cmath>

#include "io/tasks/task.h"

namespace spillway::sql {
namespace {

constexpr size_t max_pending_entries = 400;

}  // namespace

StatementCounts StatementCounts::of_one_call(io::Duration time, uint64_t rows, const PageReads& reads) {
  const double ms = std::chrono::duration<double, std::milli>(time).count();
  return {1, rows, ms, ms * ms, ms, ms, reads};
}

void StatementCounts::add(const StatementCounts& other) {
  if (other.calls > 0) min_ms = calls == 0 ? other.min_ms : std::min(min_ms, other.min_ms);
  max_ms = std::max(max_ms, other.max_ms);
  calls += other.calls;
  rows += other.rows;
  total_ms += other.total_ms;
  total_squared_ms += other.total_squared_ms;
  reads += other.reads;
}

double StatementCounts::standard_deviation_ms() const {
  if (calls < 2) return 0;
  return std::sqrt(std::max(0.0, total_squared_ms / static_cast<double>(calls) - mean_ms() * mean_ms()));
}

void StatementStatistics::record(UserId user, const std::string& user_name, DatabaseOid database,
                                 const Fingerprint& fingerprint, const StatementCounts& counts) {
  const Key key(user, database, fingerprint.id);
  Shard& shard = shards_[io::worker_index() % shards_.size()];
  bool is_full = false;
  {
    const std::lock_guard guard(shard.latch);
    if (const auto known = shard.pending.find(key); known != shard.pending.end()) [[likely]] {
      return known->second.add(counts);
    }
    is_full = shard.pending.size() >= max_pending_entries;
  }

  const ChargedTo nobody(nullptr);  // The tables outlive the client.
  const auto refusal = MemoryRefusal::forbidden();
  const std::lock_guard held(mutex_);
  if (is_full) gather(shard);
  if (!table_.contains(key)) {
    if (table_.size() >= max_entries) evict();
    table_[key].entry = {user, user_name, database, fingerprint.id,
                         std::make_shared<const std::string>(fingerprint.text)};
  }
  const std::lock_guard guard(shard.latch);
  shard.pending[key].add(counts);
}

std::vector<StatementStatistics::Entry> StatementStatistics::entries() {
  std::vector<Entry> entries;
  const std::lock_guard held(mutex_);
  gather_all();
  entries.reserve(table_.size());
  for (const auto& [key, kept] : table_) entries.push_back(kept.entry);
  return entries;
}

StatementStatistics::History StatementStatistics::history() {
  const std::lock_guard held(mutex_);
  return history_;
}

void StatementStatistics::reset(UserId user, DatabaseOid database, QueryId query) {
  const std::lock_guard held(mutex_);
  gather_all();
  absl::erase_if(table_, [&](const auto& item) {
    const Entry& entry = item.second.entry;
    return (user == UserId{} || entry.user == user) &&
           (database == DatabaseOid{} || entry.database == database) &&
           (query == QueryId{} || entry.query == query);
  });
  if (table_.empty()) history_ = {.reset_at = io::wall_time()};
}

void StatementStatistics::gather(Shard& shard) {
  HashMap<Key, StatementCounts> pending;
  {
    const std::lock_guard guard(shard.latch);
    pending.swap(shard.pending);
  }
  for (const auto& [key, counts] : pending) {
    Kept& kept = table_.at(key);
    kept.entry.counts.add(counts);
    kept.usage += counts.calls;
  }
}

void StatementStatistics::gather_all() {
  for (Shard& shard : shards_) gather(shard);
}

void StatementStatistics::evict() {
  gather_all();
  std::vector<std::pair<uint64_t, Key>> usages;
  usages.reserve(table_.size());
  for (auto& [key, kept] : table_) usages.emplace_back(std::exchange(kept.usage, kept.usage / 2), key);
  const auto first_kept = usages.begin() + max_entries / 20;
  std::ranges::nth_element(usages, first_kept);
  for (auto dropped = usages.begin(); dropped != first_kept; ++dropped) table_.erase(dropped->second);
  ++history_.evictions;
}

}  // namespace spillway::sql
