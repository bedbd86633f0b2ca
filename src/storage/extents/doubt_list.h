// DoubtList keeps what a store has found out about quarantined leaves (page/doubt.h), until the primary has
// recorded it. It belongs to the store's worker.
//   DL1. A doubt leaves the list only on the primary's word, whatever becomes of its page.
//   DL2. Redo is judged only when a page is built. So the history that a format or a free record replaces is
//        set aside, and built once more. Example: an update fails its proof, and the leaf is merged before
//        anybody reads it from a store. In a flood of such records, as when a large tree is freed, only the
//        pages that are known to be quarantined are sure to get a place.
#pragma once

#include <deque>
#include <string>

#include "io/tasks/signal.h"
#include "page/doubt.h"
#include "storage/extents/extent.h"

namespace spillway::storage {

// Names one answer of DoubtList::exchange(). The default names none.
struct DoubtReceipt {
  static DoubtReceipt of(Bytes answer);

  uint32_t size = 0;
  uint32_t checksum = 0;
};

class DoubtList {
 public:
  // It ignores a page that raises no doubt.
  void add(const page::Page& page);
  bool is_empty() const { return doubts_.empty(); }
  // Forgets the doubts that the primary has recorded, and encodes the oldest of the others.
  std::string exchange(DoubtReceipt recorded);

  // DL2. Call it before the extent is given a record that replaces the page.
  void set_aside(const Extent& extent, Slot slot, Lsn record);
  // Until the task is cancelled.
  void judge_replaced_pages(BlockFile& file);

 private:
  struct ReplacedPage {
    Slot slot;
    ExtentView stored;
    PageHistory history;  // As far as it was buffered.
  };

  std::string encode_oldest(size_t most_bytes) const;

  std::deque<std::string> doubts_;  // Encoded.
  std::deque<ReplacedPage> replaced_;
  size_t replaced_bytes_ = 0;
  io::Signal page_replaced_;
};

}  // namespace spillway::storage
