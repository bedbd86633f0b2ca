#include "memory/awaited_pages.h"

#include "base/checksum.h"

namespace spillway::memory {

bool AwaitedPages::add(PageId id, const Announcement& announcement) {
  erase(id);
  if (pages_.size() == max_pages) return false;
  pages_[id].announcement = announcement;
  return true;
}

const Announcement* AwaitedPages::find(PageId id) const {
  const auto found = pages_.find(id);
  return found == pages_.end() ? nullptr : &found->second.announcement;
}

bool AwaitedPages::keep_redo(const Operation& apply) {
  if (redo_bytes_ + apply.encoded_size() > max_redo_bytes) {
    erase(apply.page);
    return false;
  }
  Awaited& awaited = pages_.at(apply.page);
  const size_t bytes_before = awaited.redo.size();
  write_operation(awaited.redo, apply);
  awaited.checksum = crc32c(Bytes(awaited.redo).substr(bytes_before), awaited.checksum);
  redo_bytes_ += apply.encoded_size();
  return true;
}

std::optional<std::string> AwaitedPages::take(PageId id, page::Ticket ticket) {
  const auto found = pages_.find(id);
  if (found == pages_.end() || found->second.announcement.ticket != ticket) return std::nullopt;
  Awaited awaited = std::move(pages_.extract(found).mapped());
  redo_bytes_ -= awaited.redo.size();
  if (crc32c(awaited.redo) != awaited.checksum) return std::nullopt;  // AP3.
  return std::move(awaited.redo);
}

void AwaitedPages::erase(PageId id) {
  if (const auto erased = pages_.extract(id)) redo_bytes_ -= erased.mapped().redo.size();
}

}  // namespace spillway::memory
