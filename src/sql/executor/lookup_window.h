#pragma once

#include <utility>

#include "base/page_reads.h"
#include "sql/executor/key_batch.h"

namespace spillway::sql {

// How many keys are looked up in one wait. A wait takes longer than the work on a short list, so the lists
// grow. But storage sends whole pages, and so many of those would push each other out of the cache.
class LookupWindow {
 public:
  size_t next() {
    const PageReads last = PageReads::current().since(std::exchange(before_, PageReads::current()));
    return last.remote_reads > 0 && last.storage_reads == 0 ? 4 * lookahead : lookahead;
  }

 private:
  PageReads before_ = PageReads::current();
};

}  // namespace spillway::sql
