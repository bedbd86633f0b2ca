// The layout of a page.
//
//   Header field                                    Bytes   Meaning
//   checksum                                        4       Of the other 16,380 bytes. Set just before the
//                                                           page leaves a process
//   root                                            4       The root page of its tree
//   id                                              8
//   lsn                                             8       Its version: the LSN of the last record that
//                                                           changed it
//   generation                                      8       With root, the name of its tree
//   kind, lacks_an_update, is_slice,
//   is_quarantined, format_version                  1       2, 1, 1, 1 and 3 bits. The kind is free, B+tree
//                                                           node or allocator page. A quarantined page lacks
//                                                           a record that did not apply
//   level                                           1       Level 0 is a leaf
//   count, heap_start, used_bytes, absent_bytes     2 each
//   lower_size, upper_size, prefix_size             2 each  The fences, and how much they have in common
//
// A slot is `head, offset, key_size, value_size`, two bytes each. The head is the two bytes of the key that
// follow the fences' common prefix. A page holds the keys `lower <= key < upper`; an empty upper fence means
// no bound. A key is at most 2,112 bytes, and a key with its value at most 4,096.
//
// An inner node has one entry for each child: the child's lower fence, and its 8-byte page id.
//
// Page 0 holds the allocator's totals. Page ids come in regions of 32,768, and the second page of each
// region gives two bits to each page: free, part of a tree, a root, or the root of a tree that is being
// destroyed. Page 2 is the root of the list of trees.
#include "page/page.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/preload.h"

namespace spillway::page {
namespace {

constexpr size_t slots_in_line = cache_line_bytes / Page::slot_bytes;

}  // namespace

uint16_t Page::head_of(Bytes key) const {
  const auto byte_at = [key](size_t at) { return at < key.size() ? static_cast<uint8_t>(key[at]) : 0; };
  return static_cast<uint16_t>(byte_at(header_.prefix_size) << 8 | byte_at(header_.prefix_size + 1));
}

// The slots are seldom in the processor's cache, and a binary search would wait for five of their lines in
// turn. Keys such as ids lie evenly between the fences, so the head says nearly where to look.
Page::Indexes Page::guess_slots(uint32_t head) const {
  constexpr size_t reach = slots_in_line;
  const Indexes all{0, size()};
  if (size() <= 4 * reach) return all;
  const uint32_t lowest = slots_[0].head;
  const uint32_t highest = header_.upper_size > 0 ? head_of(fences().upper) : slots_[size() - 1].head;
  if (head <= lowest || head > highest) return all;
  const size_t guess =
      std::clamp<size_t>((head - lowest) * header_.count / (highest - lowest), reach, size() - reach);
  return {guess - reach, guess + reach};
}

Page::Indexes Page::slots_around(uint32_t head) const {
  const Indexes near = guess_slots(head);
  if (near.end - near.first == size()) return near;
  preload_shared(&slots_[near.first + slots_in_line]);
  const bool is_earlier = slots_[near.first].head >= head;
  const bool is_later = slots_[near.end - 1].head < head;
  return is_earlier ? Indexes{0, near.first} : is_later ? Indexes{near.end, size()} : near;
}

// Both places where the next step may look are asked for before this one is decided, and the decision is no
// branch.
size_t Page::count_heads_below(uint32_t head) const {
  auto [first, end] = slots_around(head);
  size_t count = end - first;
  for (; count > 1; count -= count / 2) {
    __builtin_prefetch(&slots_[first + count / 4]);
    __builtin_prefetch(&slots_[first + count / 2 + count / 4]);
    first += __builtin_unpredictable(slots_[first + count / 2 - 1].head < head) ? count / 2 : 0;
  }
  return first + (count == 1 && slots_[first].head < head ? 1 : 0);
}

Page::Indexes Page::candidates_for(Bytes key) const {
  const Bytes prefix = fences().lower.substr(0, header_.prefix_size);
  const int order = compare_keys(key.substr(0, prefix.size()), prefix);
  if (order != 0) return order < 0 ? Indexes{0, 0} : Indexes{size(), size()};
  const uint16_t head = head_of(key);
  const size_t first = count_heads_below(head);
  const auto has_head = [&](size_t index) { return index < size() && slots_[index].head == head; };
  if (!has_head(first + 1)) return {first, has_head(first) ? first + 1 : first};
  return {first, count_heads_below(head + 1U)};
}

bool Page::are_candidates_for(Bytes key, Indexes entries) const {
  const Bytes prefix = fences().lower.substr(0, header_.prefix_size);
  const auto [first, end] = entries;
  const uint16_t head = head_of(key);
  return first <= end && end <= size() && compare_keys(key.substr(0, prefix.size()), prefix) == 0 &&
         (first == 0 || slots_[first - 1].head < head) && (end == size() || slots_[end].head > head);
}

void Page::preload_slots(Bytes key) const {
  const Indexes near = guess_slots(head_of(key));
  if (near.end - near.first > 4 * slots_in_line) return preload_shared(&slots_[size() / 2]);
  for (size_t index = near.first; index < near.end + slots_in_line - 1; index += slots_in_line)
    preload_shared(&slots_[index]);
}

Page::Position Page::search(Bytes sought, Indexes candidates) const {
  auto [low, high] = candidates;
  // The last leaf of ascending keys has no close upper fence, so their heads are all alike.
  if (high == size() && high - low > slots_in_line && compare_keys(key(high - 1), sought) < 0)
    return {high, false};
  while (low < high) {
    const size_t middle = (low + high) / 2;
    const int order = compare_keys(key(middle), sought);
    if (order == 0) return {middle, true};
    if (order < 0) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return {low, false};
}

std::optional<Bytes> Page::find(Bytes key) const {
  const Position position = search(key);
  return position.found ? std::optional(value(position.index)) : std::nullopt;
}

Page::Indexes Page::entries_in(KeySpan keys) const {
  const size_t first = search(keys.lower).index;
  size_t end = first;
  while (end < size() && keys.is_below_upper(key(end))) ++end;
  return {first, end};
}

uint32_t Page::compute_checksum() const { return crc32c(bytes().substr(sizeof header_.checksum)); }

void Page::assign(const Page& source, size_t extent) {
  CHECK(source.least_extent() <= extent &&
        (extent == page_bytes || (source.is_slice() && extent < page_bytes)));
  header_ = source.header_;
  if (is_slice()) header_.missing_bytes = page_bytes - extent;
  const auto [lower, upper] = source.fences();
  size_t heap_start = extent - lower.size() - upper.size();
  copy_bytes(data() + heap_start, {lower.data(), lower.size() + upper.size()});
  for (size_t i = 0; i < size(); ++i) {
    const auto [key, value] = source.entry(i);
    heap_start -= key.size() + value.size();
    copy_bytes(data() + heap_start, {key.data(), key.size() + value.size()});
    slots_[i] = source.slots_[i];
    slots_[i].offset = static_cast<uint16_t>(heap_start);
  }
  header_.heap_start = static_cast<uint16_t>(heap_start);
}

void Page::seal() {
  // G6. A blank page has no layout.
  const size_t gap_start = header_bytes + size() * slot_bytes;
  const size_t gap_end =
      kind() == Kind::blank ? page_bytes : std::min<size_t>(header_.heap_start, page_bytes);
  if (gap_start < gap_end) std::memset(data() + gap_start, 0, gap_end - gap_start);
  header_.checksum = compute_checksum();
}

bool Page::is_well_formed() const {
  const size_t fence_bytes = size_t{header_.lower_size} + header_.upper_size;
  if (extent() != page_bytes || kind() == Kind::blank || (lacks_an_update() && !is_quarantined()) ||
      header_.lower_size > max_key_bytes || header_.upper_size > max_key_bytes ||
      header_.prefix_size > header_.lower_size || header_bytes + size() * slot_bytes > header_.heap_start ||
      header_.heap_start > page_bytes - fence_bytes) {
    return false;
  }
  const auto heap_end = static_cast<uint32_t>(page_bytes - fence_bytes);
  uint32_t cell_bytes = 0;
  uint32_t strays = 0;
  for (size_t i = 0; i < size(); ++i) {
    const uint32_t cell = uint32_t{slots_[i].key_size} + slots_[i].value_size;
    strays += slots_[i].offset < header_.heap_start;
    strays += slots_[i].offset + cell > heap_end;
    cell_bytes += cell;
  }
  return strays == 0 && header_.used_bytes == fence_bytes + size() * slot_bytes + cell_bytes &&
         size_t{header_.used_bytes} + header_.absent_bytes <= capacity_bytes;
}

bool Page::has_overlapping_cells() const {
  if (size() < 2) return false;
  std::array<uint64_t, page_bytes / 64> taken{};  // A bit for each byte.
  uint64_t overlap = 0;
  for (size_t i = 0; i < size(); ++i) {
    const size_t end = size_t{slots_[i].offset} + slots_[i].key_size + slots_[i].value_size;
    for (size_t at = slots_[i].offset; at < end; at = at / 64 * 64 + 64) {
      const uint64_t bits = UINT64_MAX >> (64 - std::min<size_t>(end - at, 64)) << at % 64;
      overlap |= taken[at / 64] & bits;
      taken[at / 64] |= bits;
    }
  }
  return overlap != 0;
}

bool Page::is_orderly() const {
  const auto [lower, upper] = fences();
  if (fences().is_empty() || (!is_slice() && header_.absent_bytes != 0) ||
      header_.prefix_size != std::ranges::mismatch(lower, upper).in1 - lower.begin()) {
    return false;
  }
  for (size_t i = 0; i < size(); ++i) {
    const auto [key, value] = entry(i);
    if (key.size() > max_key_bytes || key.size() + value.size() > max_entry_bytes ||
        slots_[i].head != head_of(key) || (i > 0 && compare_keys(this->key(i - 1), key) >= 0)) {
      return false;
    }
  }
  return size() == 0 ||
         (lower <= key(0) && fences().is_below_upper(key(size() - 1)) && !has_overlapping_cells());
}

Status Page::verify() const {
  if (header_.checksum != compute_checksum()) return error(Code::corrupt, "a page fails its checksum");
  if (header_.format_version != current_format_version) {
    return error(Code::invalid_argument, "page {} has format version {}; expected {}", id(),
                 uint8_t{header_.format_version}, current_format_version);
  }
  return is_well_formed() ? Status() : error(Code::corrupt, "page {} is malformed", id());
}

Status Page::verify(PageId id, Lsn version) const {
  if (Status status = verify(); !status.ok()) return status.with_context(fmt::format("page {}", id));
  return expect(id, version);
}

Status quarantine_error(PageId id) {
  return error(Code::corrupt,
               "page {0} is quarantined, because the log holds redo that does not apply to it. No disk is at "
               "fault. See `spillway release-page --help`",
               id);
}

Status Page::expect(PageId expected_id, Lsn version) const {
  if (id() == expected_id && lsn() == version) return is_quarantined() ? quarantine_error(id()) : Status();
  return error(Code::corrupt, "expected page {} at {}, found page {} at {}", expected_id, version, id(),
               lsn());
}

}  // namespace spillway::page
