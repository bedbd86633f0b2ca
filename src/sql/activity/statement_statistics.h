// StatementStatistics sums up the statements that have run, for each user, database and fingerprint: what
// pg_stat_statements shows. Any thread may call it.
//   SS1. A statement that a worker has run lately is recorded without touching a shared cache line. Its
//        counts stay with that worker until somebody reads them.
//   SS2. It keeps max_entries at most, and drops those that were called least of late.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/latch.h"
#include "base/page_reads.h"
#include "io/tasks/clock.h"
#include "sql/parser/fingerprint.h"
#include "sql/settings/user.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

enum class DatabaseOid : uint32_t {};

struct StatementCounts {
  static StatementCounts of_one_call(io::Duration time, uint64_t rows, const PageReads& reads);

  void add(const StatementCounts& other);
  double mean_ms() const { return calls == 0 ? 0 : total_ms / static_cast<double>(calls); }
  double standard_deviation_ms() const;

  uint64_t calls = 0;
  uint64_t rows = 0;
  double total_ms = 0;
  double total_squared_ms = 0;
  double min_ms = 0;
  double max_ms = 0;
  PageReads reads;
};

class StatementStatistics {
 public:
  static constexpr size_t max_entries = 5000;

  struct Entry {
    UserId user{};
    std::string user_name;
    DatabaseOid database{};
    QueryId query{};
    std::shared_ptr<const std::string> text;
    StatementCounts counts;
  };
  struct History {
    uint64_t evictions = 0;  // Each drops a twentieth of the entries.
    io::WallTime reset_at;
  };

  explicit StatementStatistics(size_t workers) : shards_(workers), history_{.reset_at = io::wall_time()} {}

  void record(UserId user, const std::string& user_name, DatabaseOid database, const Fingerprint& fingerprint,
              const StatementCounts& counts);

  std::vector<Entry> entries();
  History history();
  // Forgets the entries of this user, database and statement. Zero stands for all.
  void reset(UserId user, DatabaseOid database, QueryId query);

 private:
  using Key = std::tuple<UserId, DatabaseOid, QueryId>;
  struct Kept {
    Entry entry;
    uint64_t usage = 0;  // Its calls, halved at each eviction.
  };
  // Every key of a shard is in `table_`.
  struct alignas(cache_line_bytes) Shard {
    Latch latch;
    HashMap<Key, StatementCounts> pending;
  };

  // These need the mutex, which is taken before a shard's latch.
  void gather(Shard& shard);
  void gather_all();
  void evict();

  std::vector<Shard> shards_;
  std::mutex mutex_;
  HashMap<Key, Kept> table_;
  History history_;
};

}  // namespace spillway::sql
