// PageEditor moves a page's bytes. Only apply() and Page itself use it (G1). Each change
// either succeeds, or returns false because it would not fit or would break the order of keys.
#pragma once

#include "base/codec.h"
#include "page/page.h"

namespace spillway::page {

class PageEditor {
 public:
  explicit PageEditor(Page& page) : page_(page), header_(page.header_) {}

  // Leaves the page with no entries.
  [[nodiscard]] bool reset(PageId id, const Shape& shape);
  // Replaces everything with the content that write_shape() and write_entry() encoded.
  [[nodiscard]] bool load_content(PageId id, Bytes content);
  [[nodiscard]] bool mark_as_slice(size_t absent_bytes);
  // The rest of the leaf, which this slice lacks, has grown.
  [[nodiscard]] bool grow_outside(size_t bytes);

  [[nodiscard]] bool insert(size_t index, const Entry& entry);
  void erase(size_t index);
  // Replaces `old_size` bytes of a value, from `offset` on. They must lie inside it.
  [[nodiscard]] bool splice(size_t index, size_t offset, size_t old_size, Bytes replacement);
  // Drops the entries from that key on, and lowers the upper fence to it (but see G10).
  [[nodiscard]] bool truncate(Bytes upper);

  void set_lsn(Lsn lsn) { header_.lsn = lsn; }
  void quarantine() { header_.is_quarantined = 1; }
  void note_skipped_update() { header_.lacks_an_update = 1; }  // G11.

 private:
  bool refill(const Page& source, KeySpan fences, size_t count);
  void compact();
  size_t gap_bytes() const {
    return header_.heap_start - Page::header_bytes - header_.count * Page::slot_bytes;
  }

  Page& page_;
  Page::Header& header_;
};

// A page's content, as format records and images carry it: its shape, then its entries in order.
void write_shape(Encoder out, const Shape& shape);
void write_entry(Encoder out, const Entry& entry);
bool is_of_a_later_format(Bytes content);

}  // namespace spillway::page
