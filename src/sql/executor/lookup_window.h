#pragma once

#include <cstddef>
#include <utility>

#include "base/page_reads.h"
#include "sql/executor/key_batch.h"

namespace spillway::sql {

// How many keys a session looks up in one wait. A wait takes longer than the work on a short list, and all but
// the first are under the locks of the rows before. But storage sends whole pages, and so many of those would
// push each other out of the cache. So it goes by where the pages since the last list have come from.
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
