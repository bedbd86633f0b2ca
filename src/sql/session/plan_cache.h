// PlanCache lets all sessions share one plan for each statement, which saves planning and keeps the
// plan in the processors' caches. Any thread may call it.
//   C1. It holds plans for one version of the schema, the newest that it has been given.
//   C2. Its size is bounded. When full it starts afresh, and the statements in use soon return.
//   C3. Sessions that miss the same statement at once make one plan between them. After DDL all of them do,
//       and a plan for hundreds of partitions is too large and too slow for each to make its own.
//   C4. It takes only a few plans from connections that hold much memory. The plans that it has from one, and
//       their variants, are still charged to that connection, but do not count here.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <tuple>

#include "base/memory_account.h"
#include "base/units.h"
#include "io/tasks/sync.h"
#include "sql/executor/plan.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

class PlanCache {
 public:
  // A longer statement is seldom repeated.
  static constexpr size_t max_text_bytes = 8 * KiB;

  // C3, for as long as it lives.
  class Planning {
   public:
    Planning(PlanCache& cache, SchemaVersion version, const SearchPath& path, std::string_view key);
    Planning(const Planning&) = delete;
    Planning& operator=(const Planning&) = delete;
    ~Planning();

    // The plan of a session that came earlier. Null if there is none, or if it has none to share.
    std::shared_ptr<const Plan> await_other();
    // False if the cache has declined it (C4). `variant_bytes` are those of all plans' variants.
    bool share(const std::shared_ptr<const Plan>& plan, size_t variant_bytes);

   private:
    friend class PlanCache;
    using Key = std::tuple<SchemaVersion, SearchPath, std::string>;

    struct Outcome {
      io::Event is_known;
      std::shared_ptr<const Plan> plan;
    };

    PlanCache& cache_;
    const Key key_;
    std::shared_ptr<Outcome> outcome_ = std::make_shared<Outcome>();
    bool is_first_ = false;
  };

  std::shared_ptr<const Plan> find(const SearchPath& path, std::string_view key) const;

 private:
  // Sessions in other databases or namespaces often send the same text, and must not replace each other's
  // plans.
  using Plans = std::map<SearchPath, HashMap<std::string, std::shared_ptr<const Plan>>>;

  bool add(std::string_view key, std::shared_ptr<const Plan> plan, size_t variant_bytes);

  mutable std::mutex mutex_;
  std::map<Planning::Key, std::shared_ptr<Planning::Outcome>> under_way_;
  SchemaVersion version_{};
  Plans plans_;
  size_t bytes_ = 0;
  HashMap<const MemoryAccount*, size_t> bytes_by_maker_;
  size_t scattered_plans_ = 0;
};

}  // namespace spillway::sql
