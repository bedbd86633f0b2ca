#include "page/group_builder.h"

#include <algorithm>

#include "base/check.h"
#include "page/page_editor.h"

namespace spillway::page {
namespace {

constexpr size_t stride_bytes = 32;

bool are_strides_equal(const char* a, const char* b) { return std::memcmp(a, b, stride_bytes) == 0; }

// Both compare many bytes at a time, since an update usually leaves hundreds of bytes as they were.
size_t common_prefix_size(Bytes a, Bytes b) {
  const size_t limit = std::min(a.size(), b.size());
  size_t size = 0;
  while (size + stride_bytes <= limit && are_strides_equal(a.data() + size, b.data() + size))
    size += stride_bytes;
  while (size + 8 <= limit && load<uint64_t>(a.data() + size) == load<uint64_t>(b.data() + size)) size += 8;
  while (size < limit && a[size] == b[size]) ++size;
  return size;
}

size_t common_suffix_size(Bytes a, Bytes b) {
  const size_t limit = std::min(a.size(), b.size());
  const char* const a_end = a.data() + a.size();
  const char* const b_end = b.data() + b.size();
  size_t size = 0;
  while (size + stride_bytes <= limit &&
         are_strides_equal(a_end - size - stride_bytes, b_end - size - stride_bytes))
    size += stride_bytes;
  while (size + 8 <= limit && load<uint64_t>(a_end - size - 8) == load<uint64_t>(b_end - size - 8)) size += 8;
  while (size < limit && *(a_end - size - 1) == *(b_end - size - 1)) ++size;
  return size;
}

// Takes the common end off both, and returns where they begin to differ.
size_t cut_to_difference(Bytes& a, Bytes& b) {
  const size_t offset = common_prefix_size(a, b);
  const size_t suffix_size = common_suffix_size(a.substr(offset), b.substr(offset));
  a.remove_suffix(suffix_size);
  b.remove_suffix(suffix_size);
  return offset;
}

}  // namespace

void GroupBuilder::clear() {
  bytes_.assign(sizeof(GroupHeader), '\0');
  record_start_ = 0;
}

void GroupBuilder::reserve(size_t bytes) {
  bytes_.reserve(bytes);
  const size_t size = bytes_.size();
  if (bytes <= 2 * max_record_bytes || bytes <= size) return;
  bytes_.resize(bytes);
  bytes_.resize(size);
}

void GroupBuilder::begin_record(PageId page, Lsn previous, RootId root, RecordKind kind) {
  end_record();
  record_start_ = bytes_.size();
  write_record_header(Encoder(bytes_), {page, previous, root, kind});
}

void GroupBuilder::end_record() {
  if (record_start_ == 0) return;
  set_record_size(bytes_.data() + record_start_, bytes_.size() - record_start_);
  record_start_ = 0;
}

void GroupBuilder::begin_format(PageId page, const Shape& shape, const Ancestry& ancestry) {
  begin_record(page, no_lsn, shape.root, RecordKind::format);
  const auto boundary_size = static_cast<uint16_t>(ancestry.boundary.size());
  Encoder(bytes_).put(ancestry.below).put(ancestry.above).put(boundary_size).put_raw(ancestry.boundary);
  write_shape(Encoder(bytes_), shape);
}

void GroupBuilder::add_entry(const Entry& entry) { write_entry(Encoder(bytes_), entry); }

void GroupBuilder::begin_change(PageId page, Lsn previous, RootId root) {
  begin_record(page, previous, root, RecordKind::change);
}

void GroupBuilder::insert(Bytes key, Bytes value) {
  write_edit({.kind = EditKind::insert, .key = key, .after = value}, bytes_);
}

void GroupBuilder::erase(Bytes key, Bytes old_value) {
  write_edit({.kind = EditKind::erase, .key = key, .before = old_value}, bytes_);
}

void GroupBuilder::ensure_present(Bytes key, Bytes value) {
  write_edit({.kind = EditKind::ensure_present, .key = key, .after = value}, bytes_);
}

void GroupBuilder::ensure_absent(Bytes key, Bytes presumed_value) {
  write_edit({.kind = EditKind::ensure_absent, .key = key, .before = presumed_value}, bytes_);
}

size_t GroupBuilder::most_bytes_of_update(Bytes key, Bytes old_value, Bytes new_value) {
  const size_t offset = cut_to_difference(old_value, new_value);
  return Edit::most_overhead_bytes + key.size() + old_value.size() + new_value.size() - 2 * offset;
}

void GroupBuilder::update(Bytes key, Bytes old_value, Bytes new_value) {
  const uint32_t proof = proof_of(new_value);
  size_t offset = cut_to_difference(old_value, new_value);

  // A row may have a long text between its balance and its time of change.
  const size_t gap_worth_a_patch = Edit::most_overhead_bytes + key.size() + 12;
  for (size_t at = offset;
       old_value.size() == new_value.size() && at + gap_worth_a_patch < old_value.size();) {
    const size_t gap = common_prefix_size(old_value.substr(at), new_value.substr(at));
    if (gap >= gap_worth_a_patch) {
      const size_t size = at - offset;
      write_edit(
          {EditKind::patch, key, offset, old_value.substr(offset, size), new_value.substr(offset, size)},
          bytes_);
      offset = at + gap;
    }
    at += gap + sizeof(uint64_t);
  }
  write_edit({EditKind::patch, key, offset, old_value.substr(offset), new_value.substr(offset), proof},
             bytes_);
}

void GroupBuilder::replace(Bytes key, Bytes old_value, Bytes new_value) {
  if (old_value == new_value) return update(key, old_value, new_value);
  write_edit({EditKind::patch, key, 0, old_value, new_value, proof_of(new_value)}, bytes_);
}

void GroupBuilder::restate(Bytes key, Bytes value) {
  write_edit({EditKind::patch, key, 0, value, value, proof_of(value)}, bytes_);
}

void GroupBuilder::mark_reuse(Bytes key) { write_edit({EditKind::patch, key}, bytes_); }

void GroupBuilder::truncate(const Page& page, Bytes new_upper_fence) {
  begin_record(page.id(), page.lsn(), page.root(), RecordKind::truncate);
  bytes_.append(new_upper_fence);
}

void GroupBuilder::free(PageId page) { begin_record(page, no_lsn, no_root, RecordKind::free); }

void GroupBuilder::set_previous(size_t record_offset, Lsn start, Lsn previous) {
  CHECK(record_offset + RecordHeader::least_bytes < bytes_.size());
  page::set_previous(bytes_.data() + record_offset, start + record_offset, previous);
}

Bytes GroupBuilder::finish() {
  end_record();
  write_group_header(GroupKind::plain, bytes_);
  return bytes_;
}

}  // namespace spillway::page
