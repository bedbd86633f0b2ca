// TransferReader builds the pages that a store sends to memory nodes, with whatever the misses leave of
// its disk and its link. It runs on the store's worker.
//   TR1. While misses are being read, transfers keep few reads of their own under way.
//   TR2. On slow storage a transfer takes only turns that are about to go unused, and a miss goes first.
//        But it gets a small share even of a store that misses keep busy, so that a refill ends.
//   TR3. On a disk that also has the log they keep fewer still, since each page takes several reads, and a
//        commit's write queues behind all of them (journal/stalls-of-the-log.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "io/tasks/signal.h"
#include "io/tasks/sync.h"
#include "page/transfer/protocol.h"
#include "page/transfer/sender.h"
#include "storage/common/provenance.h"
#include "storage/extents/page_reader.h"
#include "storage/placement/placement.h"
#include "storage/service/slow_storage.h"

namespace spillway::storage {

class TransferReader {
 public:
  TransferReader(io::Environment& environment, PageReader& reader, const Provenance& provenance,
                 SlowStorage& slow_storage, StoreRole role);

  // As page::PageSender::ReadImages.
  Status read(std::span<const page::WantedPage> pages, size_t store_count, io::Deadline deadline,
              page::Images& images);

  // Runs a read that a client waits for.
  Status give_way_to(absl::FunctionRef<Status()> miss);

 private:
  Status begin_reads(std::span<const page::WantedPage> pages, size_t store_count, io::Deadline deadline,
                     absl::FunctionRef<void(const page::WantedPage&, io::Instant leaves_at)> begin);
  Status wait_for_a_spare_turn(size_t store_count);
  Status read_image(const page::WantedPage& wanted, page::Images& images);

  io::Environment& environment_;
  PageReader& reader_;
  const Provenance& provenance_;
  SlowStorage& slow_storage_;
  const size_t busy_reads_;
  io::Mutex next_batch_;  // Batches begin in order, so that each is over soon.
  io::Signal read_ended_;
  size_t misses_ = 0;
  size_t reads_ = 0;
};

}  // namespace spillway::storage
