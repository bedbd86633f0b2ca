// HotLeafCopier is the background task that fills LeafImages. While some snapshot is old, it counts each
// leaf's records in the log, and copies the leaves that keep getting many.
//   HC1. Commits do nothing for it, and never wait for it. It skips the log that it has no time for.
//   HC2. Its memory is fixed. Leaves that share a counter wear each other's count down, as in the algorithm
//        of Misra and Gries, so a hot one prevails over any number of cold ones.
#pragma once

#include <map>
#include <vector>

#include "io/environment.h"
#include "log/tail_view.h"
#include "pool/buffer_pool.h"
#include "txn/history/leaf_images.h"

namespace spillway::txn {

class HotLeafCopier {
 public:
  HotLeafCopier(io::Environment& environment, const log::TailView& tail, pool::BufferPool& pool,
                Snapshots& snapshots, CacheSpace& space, LeafImages& images);

 private:
  struct HeatCounter {
    PageId leaf{};
    uint32_t heat = 0;
    uint32_t first_round = 0;
  };

  void run();
  Status count_records(Lsn from, Lsn to);
  void count(const page::Record& record);
  void copy_hottest();

  const log::TailView& tail_;
  pool::BufferPool& pool_;
  Snapshots& snapshots_;
  CacheSpace& space_;
  LeafImages& images_;

  uint32_t round_ = 0;
  std::vector<HeatCounter> counters_;  // Empty while no snapshot is old.
  std::map<PageId, uint32_t> wanted_;  // In this round, with their heat.
  io::TaskGroup tasks_;
};

}  // namespace spillway::txn
