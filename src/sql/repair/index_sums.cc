#include "sql/repair/index_sums.h"

#include <absl/functional/function_ref.h>
#include <xxhash.h>

#include <array>
#include <mutex>
#include <optional>
#include <string>

#include "base/latch.h"
#include "io/crypto.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"
#include "spillway/parallel_scan.h"
#include "spillway/transaction.h"
#include "sql/catalog/search_path.h"
#include "sql/planner/indexes.h"
#include "sql/repair/rebuild.h"
#include "sql/rows/index_format.h"
#include "sql/rows/row_format.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr io::Duration length_of_a_round = std::chrono::milliseconds(50);

// A set of entries, in buckets. Their counts tell a missing entry from a stray one, also if there are both.
class EntrySums {
 public:
  void add(Bytes key, Bytes value, uint64_t seed) {
    const uint64_t hash =
        XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits_withSeed(key.data(), key.size(), seed));
    Bucket& bucket = buckets_[hash % buckets_.size()];
    ++bucket.count;
    bucket.sum += hash;
  }

  void add(const EntrySums& other) {
    for (size_t index = 0; index < buckets_.size(); ++index) {
      buckets_[index].count += other.buckets_[index].count;
      buckets_[index].sum += other.buckets_[index].sum;
    }
  }

  // True only if it certainly has an entry that the other lacks. If they differ, it is true one way or both.
  bool exceeds(const EntrySums& other) const {
    for (size_t index = 0; index < buckets_.size(); ++index) {
      if (buckets_[index] != other.buckets_[index] && buckets_[index].count >= other.buckets_[index].count)
        return true;
    }
    return false;
  }

 private:
  struct Bucket {
    uint64_t count = 0;
    uint64_t sum = 0;

    bool operator==(const Bucket&) const = default;
  };

  std::array<Bucket, 256> buckets_;
};

struct Tally {
  uint64_t rows = 0;
  std::vector<EntrySums> sums;
};

class SumComparison {
 public:
  SumComparison(Catalog& catalog, io::WorkerSet& workers, ObjectId id)
      : catalog_(catalog), workers_(workers), transaction_(catalog.database()) {
    plan_.schema = catalog.current();
    table_ = plan_.schema->table(id);
  }

  Result<TableComparison> run() {
    if (!table_) return has_changed();
    RETURN_IF_ERROR(transaction_.begin({.isolation = Isolation::snapshot, .read_only = true}));
    ASSIGN_OR_RETURN(unlocked_, transaction_.savepoint());
    plan_.search_path = search_path_of(*plan_.schema, *table_);
    for (const Index& index : table_->indexes) {
      use_index_format(*table_, index, plan_);
      if (!index.is_primary()) formats_.push_back(plan_.format_of(*table_, index));
    }
    const RowReader reader(*table_);
    ASSIGN_OR_RETURN(const Tally expected,
                     pass_over(table_->tree, formats_.size(),
                               [&](Batch rows, Tally& tally) { add_entries_of(rows, reader, tally); }));

    TableComparison result{table_, expected.rows, {}};
    for (size_t position = 0; position < formats_.size(); ++position) {
      const Index& index = formats_[position].index();
      const Result<Tally> found = pass_over(index.tree, 1, [this](Batch entries, Tally& tally) {
        for (const auto& [key, value] : entries) tally.sums.front().add(key, value, seed_);
      });
      if (found.status().is(Code::corrupt)) {
        result.indexes.push_back({.index = &index, .is_unreadable = true});
        continue;
      }
      RETURN_IF_ERROR(found.status());
      result.indexes.push_back({.index = &index,
                                .lacks_a_row = expected.sums[position].exceeds(found->sums.front()),
                                .has_stray_entry = found->sums.front().exceeds(expected.sums[position])});
    }
    return result;
  }

 private:
  using Batch = std::span<const Cursor::Row>;
  using AddBatch = absl::FunctionRef<void(Batch, Tally&)>;

  static Status has_changed() { return error(Code::conflict, "the table has been changed meanwhile"); }

  void add_entries_of(Batch rows, const RowReader& reader, Tally& tally) const {
    std::vector<Value> row(table_->columns.size());
    std::string entry_key;
    for (const auto& [key, value] : rows) {
      check_for_interrupts();
      reader.read(key, value, row.data());
      for (size_t position = 0; position < formats_.size(); ++position) {
        const Bytes entry_value = index_value(formats_[position].index(), key);
        formats_[position].for_each_key(row.data(), key, entry_key,
                                        [&] { tally.sums[position].add(entry_key, entry_value, seed_); });
      }
    }
  }

  Result<Tally> pass_over(TreeId tree, size_t sums, AddBatch add) {
    Tally total{.sums = std::vector<EntrySums>(sums)};
    for (std::optional<std::string> from = ""; from;) {
      RETURN_IF_ERROR(transaction_.rollback_to(unlocked_));  // IS2.
      ASSIGN_OR_RETURN(const View view, lock_and_view(tree));
      ASSIGN_OR_RETURN(ParallelScan scan,
                       ParallelScan::open(view, tree, {.begin = *from}, workers_.worker_count()));
      RETURN_IF_ERROR(run_round(scan, add, total));
      from = scan.rest_begin();
    }
    return total;
  }

  Result<View> lock_and_view(TreeId tree) {
    const Status locked = transaction_.lock_tree(table_->lock_tree(), LockMode::shared);
    if (catalog_.current()->table(table_->id) != table_) return has_changed();  // G1 in catalog.h.
    RETURN_IF_ERROR(locked);
    ASSIGN_OR_RETURN(View view,
                     transaction_.view(ViewPurpose::locking));  // So it is as new as the definition.
    if (transaction_.is_newer_than_snapshot(tree)) return has_changed();
    return view;
  }

  Status run_round(ParallelScan& scan, AddBatch add, Tally& total) {
    const io::Deadline end = io::after(length_of_a_round);
    Latch latch;  // Guards `total` and this.
    Status outcome;
    io::TaskGroup tasks(workers_);
    for (size_t worker = 0; worker < scan.useful_readers(); ++worker) {
      const auto read = [&, sums = total.sums.size()] {
        const io::BackgroundScope gives_way;
        Tally own{.sums = std::vector<EntrySums>(sums)};
        Status status = read_parts(scan, end, add, own);
        const std::lock_guard held(latch);
        if (outcome.ok()) outcome = std::move(status);
        total.rows += own.rows;
        for (size_t index = 0; index < sums; ++index) total.sums[index].add(own.sums[index]);
      };
      tasks.spawn_on(worker, read, io::StackSize::large);
    }
    tasks.join();
    return outcome;
  }

  static Status read_parts(ParallelScan& scan, io::Deadline end, AddBatch add, Tally& tally) {
    ParallelScan::Reader reader(scan);
    do {
      ASSIGN_OR_RETURN(const bool has_part, reader.next_part());
      if (!has_part) break;
      while (true) {
        ASSIGN_OR_RETURN(const Batch rows, reader.next_rows());
        if (rows.empty()) break;
        tally.rows += rows.size();
        RETURN_IF_ERROR(run_guarded([&] { add(rows, tally); }));
      }
    } while (io::now() < end);
    return {};
  }

  Catalog& catalog_;
  io::WorkerSet& workers_;
  Transaction transaction_;
  Savepoint unlocked_{};
  Plan plan_;  // For the expressions of indexes.
  std::shared_ptr<const Table> table_;
  std::vector<IndexFormat> formats_;
  const uint64_t seed_ = load<uint64_t>(io::secret_random_bytes(sizeof(uint64_t)).data());
};

}  // namespace

Result<TableComparison> compare_by_sums(Catalog& catalog, io::WorkerSet& workers, ObjectId table) {
  return SumComparison(catalog, workers, table).run();
}

}  // namespace spillway::sql
