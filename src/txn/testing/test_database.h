// A real Database whose storage lies in the test's own process. Make and use it inside a task.
#pragma once

#include <memory>

#include "base/units.h"
#include "log/testing/in_process_storage.h"
#include "spillway/database.h"
#include "txn/common/limits.h"

namespace spillway::txn {

struct TestOptions {
  size_t frames = 1024;
  size_t tail_bytes = 16 * MiB;
  Limits limits;
  std::vector<memory::Member> memory_nodes;
  std::string temporary_directory = DatabaseOptions().temporary_directory;
};

// Makes a few kilobytes and a few locks count as large.
inline constexpr Limits tiny_limits{.write_set_bytes = 16 * KiB, .resident_row_locks = 2};

inline constexpr ClusterId test_cluster{7};

class TestDatabase {
 public:
  explicit TestDatabase(io::Environment& environment, TestOptions options = {});

  Database& operator*() { return *database_; }
  Database* operator->() { return database_.get(); }
  log::InProcessStorage& storage() { return storage_; }

  // It has no balancer. These are what it says of the page stores, and what it has been told.
  struct Fleet {
    std::vector<storage::StoreStatus> stores;
    std::vector<storage::RemovedStore> barred;
  };
  Fleet& fleet() { return fleet_; }

  // As a crash of the primary does: nothing more becomes durable, and every wait for the log fails.
  void crash();
  // Opens a new Database on what is durable. All Transaction objects must be gone.
  void recover() { CHECK_OK(try_to_recover()); }
  Status try_to_recover();
  // The same, as a cluster restored from a backup: its epochs begin anew.
  void restore();

  // The value of a counter or gauge.
  double metric(std::string_view name) const;

 private:
  Status open();

  io::Environment& environment_;
  const TestOptions options_;
  log::InProcessStorage storage_;
  Fleet fleet_;
  Epoch epoch_{0};
  std::unique_ptr<Database> database_;
};

}  // namespace spillway::txn
