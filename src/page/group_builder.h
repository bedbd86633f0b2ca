// GroupBuilder encodes one atomic group. Begin a record, add to it, begin the next, then finish().
// It keeps its memory across clear(), so a busy committer does not allocate.
#pragma once

#include <string>

#include "page/page.h"
#include "page/redo.h"

namespace spillway::page {

class GroupBuilder {
 public:
  GroupBuilder() { clear(); }
  void clear();
  // For a large group it also touches the memory, so that no page fault comes under the latches.
  void reserve(size_t bytes);

  // Followed by add_entry(), in the order of keys.
  void begin_format(PageId page, const Shape& shape, const Ancestry& ancestry = {});
  void add_entry(const Entry& entry);

  // Followed by at least one insert(), erase() or update(), in the order of keys.
  void begin_change(PageId page, Lsn previous, RootId root);
  void begin_change(const Page& page) { begin_change(page.id(), page.lsn(), page.root()); }
  void insert(Bytes key, Bytes value);
  void erase(Bytes key, Bytes old_value);
  void ensure_present(Bytes key, Bytes value);
  void ensure_absent(Bytes key, Bytes presumed_value);
  // Logs only the bytes between the first and the last difference. If the size stays, it also leaves
  // out long stretches in between, by writing several patches, which commute.
  void update(Bytes key, Bytes old_value, Bytes new_value);
  static size_t most_bytes_of_update(Bytes key, Bytes old_value, Bytes new_value);
  // Logs both values whole, unless they are equal. So a store can take the new one whatever it holds.
  void replace(Bytes key, Bytes old_value, Bytes new_value);
  // Logs a value whole that does not change, for a store that has another (G11 in page.h).
  void restate(Bytes key, Bytes value);
  // Before update() or replace(), for the same key. See Edit::marks_reuse().
  void mark_reuse(Bytes key);

  void truncate(const Page& page, Bytes new_upper_fence);
  void free(PageId page);

  // For the record that begins at that offset, if an earlier group that had no place yet has changed its
  // page. This group has got its place at `start`.
  void set_previous(size_t record_offset, Lsn start, Lsn previous);

  size_t size() const { return bytes_.size(); }
  bool is_empty() const { return size() == sizeof(GroupHeader); }

  // The whole group, with its checksum. Valid until the next change to the builder.
  Bytes finish();
  // The same without a valid header, for applying its records.
  Bytes end_records() {
    end_record();
    return bytes_;
  }

 private:
  void begin_record(PageId page, Lsn previous, RootId root, RecordKind kind);
  void end_record();

  std::string bytes_;
  size_t record_start_ = 0;  // Zero when no record is open.
};

}  // namespace spillway::page
