// AwaitedPages are those that the primary has announced to a memory node, and that another node is yet
// to deliver. It is not thread-safe.
//
// From the announcement on, the primary forwards a page's redo here, and that may well overtake the
// page: a store reads it at version 5, records 6 and 7 arrive, and then the copy does. So the records
// are kept until then, and the copy is brought up to date before anyone sees it.
//   AP1. A page is taken only with the ticket under which it was last announced, and only once.
//   AP2. The pages and their records are bounded (R7). A page that exceeds a bound is not awaited.
//   AP3. Records that were damaged while they waited are not given out. Their page is then not taken.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "memory/protocol.h"

namespace spillway::memory {

class AwaitedPages {
 public:
  static constexpr size_t max_pages = 32 * 1024;
  static constexpr size_t max_redo_bytes = 4 * MiB;

  [[nodiscard]] bool add(PageId id, const Announcement& announcement);
  // Null unless the page is awaited.
  const Announcement* find(PageId id) const;
  // For a page that is awaited.
  [[nodiscard]] bool keep_redo(const Operation& apply);
  // Ends the wait, and gives the operations that were kept, in the form of a request.
  std::optional<std::string> take(PageId id, page::Ticket ticket);
  void erase(PageId id);
  void clear() { *this = {}; }

  size_t size() const { return pages_.size(); }

 private:
  friend struct DamageToAwaitedPages;

  struct Awaited {
    Announcement announcement;
    std::string redo;
    uint32_t checksum = 0;  // Of the redo.
  };

  absl::flat_hash_map<PageId, Awaited> pages_;
  size_t redo_bytes_ = 0;
};

}  // namespace spillway::memory
