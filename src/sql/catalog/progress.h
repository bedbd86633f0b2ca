// How far the running schema changes have come, for pg_stat_progress_create_index. Any thread may call it.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <string>
#include <vector>

#include "sql/catalog/table.h"

namespace spillway::sql {

enum class BuildPhase : uint8_t { initializing, scanning, loading, catching_up, waiting_for_lock };

// What is being done. It does not change while it is.
struct BuildSubject {
  int32_t backend_id = 0;
  std::string user;
  std::string command;
  ObjectId table{};
  ObjectId index{};  // The first that is built, if any.
};

template <template <typename> typename Cell>
struct BuildFigures {
  Cell<BuildPhase> phase{};
  Cell<uint64_t> ranges_total{};  // Of the table, each of about the same size.
  Cell<uint64_t> ranges_done{};
  Cell<uint64_t> entries_total{};  // That wait to be written, or have been.
  Cell<uint64_t> entries_done{};
};

struct BuildReport : BuildSubject, BuildFigures<std::type_identity_t> {};

class BuildRegistry {
 public:
  // It is listed for as long as it lives.
  class Progress : public BuildFigures<std::atomic> {
   public:
    Progress(BuildRegistry& registry, BuildSubject subject);
    Progress(const Progress&) = delete;
    Progress& operator=(const Progress&) = delete;
    ~Progress();

   private:
    friend class BuildRegistry;

    BuildRegistry& registry_;
    const BuildSubject subject_;
  };

  std::vector<BuildReport> reports() const;

 private:
  mutable std::mutex mutex_;
  std::list<const Progress*> running_;
};

}  // namespace spillway::sql
