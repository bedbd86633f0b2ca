#include "page/page_editor.h"

#include <algorithm>

#include "base/check.h"

namespace spillway::page {
namespace {

// Valid until the next call. On a task's stack it would make every connection keep 16 KiB more.
const Page& scratch_copy(const Page& page) {
  static constinit thread_local Page copy{};
  copy_bytes(copy.data(), {page.data(), page.extent()});
  return copy;
}

enum class ContentFormat : uint16_t {
  without_generation = 0,
  with_generation = 2,  // It follows the ShapeHeader.
};

struct ShapeHeader {
  RootId root;
  uint16_t lower_size;
  uint16_t upper_size;
  Kind kind;
  uint8_t level;
  ContentFormat format;
};

struct EntryHeader {
  uint16_t key_size;
  uint16_t value_size;
};

uint16_t narrow(size_t size) { return static_cast<uint16_t>(size); }

}  // namespace

Kind kind_of_image(Bytes image) {
  Decoder in(image);
  in.get<ImageHeader>();
  return in.get<ShapeHeader>().kind;
}

bool is_of_a_later_format(Bytes content) {
  return Decoder(content).get<ShapeHeader>().format > ContentFormat::with_generation;
}

void write_shape(Encoder out, const Shape& shape) {
  const auto [lower, upper] = shape.fences;
  const bool has_generation = shape.generation != Generation{};
  out.put(ShapeHeader{shape.root, narrow(lower.size()), narrow(upper.size()), shape.kind, shape.level,
                      has_generation ? ContentFormat::with_generation : ContentFormat::without_generation});
  if (has_generation) out.put(shape.generation);
  out.put_raw(lower).put_raw(upper);
}

void write_entry(Encoder out, const Entry& entry) {
  out.put(EntryHeader{narrow(entry.key.size()), narrow(entry.value.size())})
      .put_raw(entry.key)
      .put_raw(entry.value);
}

bool PageEditor::reset(PageId id, const Shape& shape) {
  const auto [lower, upper] = shape.fences;
  if (shape.kind == Kind::blank || shape.kind > Kind::allocator || shape.fences.is_empty() ||
      std::max(lower.size(), upper.size()) > max_key_bytes) {
    return false;
  }
  const size_t fence_bytes = lower.size() + upper.size();
  header_ = {.root = shape.root,
             .id = id,
             .generation = shape.generation,
             .kind = shape.kind,
             .format_version = Page::current_format_version,
             .level = shape.level,
             .heap_start = narrow(page_bytes - fence_bytes),
             .used_bytes = narrow(fence_bytes),
             .lower_size = narrow(lower.size()),
             .upper_size = narrow(upper.size()),
             .prefix_size = narrow(std::ranges::mismatch(lower, upper).in1 - lower.begin())};
  copy_bytes(copy_bytes(page_.data() + header_.heap_start, lower), upper);
  return true;
}

bool PageEditor::load_content(PageId id, Bytes content) {
  Decoder in(content);
  const auto shape = in.get<ShapeHeader>();
  const auto generation =
      shape.format == ContentFormat::with_generation ? in.get<Generation>() : Generation{};
  if (shape.format > ContentFormat::with_generation) return false;
  const KeySpan fences{in.get_raw(shape.lower_size), in.get_raw(shape.upper_size)};
  if (!in.ok() || !reset(id, {shape.kind, shape.level, shape.root, fences, generation})) return false;
  Bytes last_key = fences.lower;
  while (!in.at_end()) {
    const auto sizes = in.get<EntryHeader>();
    const Entry entry{in.get_raw(sizes.key_size), in.get_raw(sizes.value_size)};
    const bool in_order = page_.size() == 0 ? last_key <= entry.key : last_key < entry.key;
    if (!in.ok() || !in_order || !insert(page_.size(), entry)) return false;
    last_key = entry.key;
  }
  return fences.is_below_upper(last_key);
}

bool PageEditor::mark_as_slice(size_t absent_bytes) {
  if (!page_.is_leaf() || absent_bytes > page_.free_bytes()) return false;
  header_.is_slice = 1;
  header_.missing_bytes = 0;
  header_.absent_bytes = narrow(absent_bytes);
  return true;
}

bool PageEditor::grow_outside(size_t bytes) {
  if (bytes > page_.free_bytes()) return false;
  header_.absent_bytes += bytes;
  return true;
}

bool PageEditor::insert(size_t index, const Entry& entry) {
  const size_t cell_bytes = entry.key.size() + entry.value.size();
  const size_t footprint = Page::footprint(entry);
  if (footprint > std::min(page_.free_bytes(), page_.room_bytes()) || cell_bytes > max_entry_bytes ||
      entry.key.size() > max_key_bytes) {
    return false;
  }
  if (footprint > gap_bytes()) compact();

  header_.heap_start -= cell_bytes;
  copy_bytes(copy_bytes(page_.data() + header_.heap_start, entry.key), entry.value);
  Page::Slot* const slot = &page_.slots_[index];
  std::memmove(slot + 1, slot, (header_.count - index) * Page::slot_bytes);
  *slot = {page_.head_of(entry.key), header_.heap_start, narrow(entry.key.size()),
           narrow(entry.value.size())};
  ++header_.count;
  header_.used_bytes += footprint;
  return true;
}

void PageEditor::erase(size_t index) {
  header_.used_bytes -= Page::footprint(page_.entry(index));
  --header_.count;
  Page::Slot* const slot = &page_.slots_[index];
  std::memmove(slot, slot + 1, (header_.count - index) * Page::slot_bytes);
}

bool PageEditor::splice(size_t index, size_t offset, size_t old_size, Bytes replacement) {
  const auto [key, value] = page_.entry(index);
  if (replacement.size() == old_size) {
    copy_bytes(page_.data() + page_.slots_[index].offset + key.size() + offset, replacement);
    return true;
  }
  const size_t value_size = value.size() - old_size + replacement.size();
  if (key.size() + value_size > max_entry_bytes) return false;
  std::array<char, max_entry_bytes> cell;
  char* const new_value = copy_bytes(cell.data(), key);
  copy_bytes(copy_bytes(copy_bytes(new_value, value.substr(0, offset)), replacement),
             value.substr(offset + old_size));
  erase(index);
  return insert(index, {{cell.data(), key.size()}, {new_value, value_size}});
}

// Rebuilds the page from the first `count` entries of a copy of it.
bool PageEditor::refill(const Page& source, KeySpan fences, size_t count) {
  if (!reset(source.id(), {source.kind(), source.level(), source.root(), fences, source.generation()}))
    return false;
  header_.lsn = source.header_.lsn;
  header_.is_slice = source.header_.is_slice;
  header_.is_quarantined = source.header_.is_quarantined;
  header_.lacks_an_update = source.header_.lacks_an_update;
  header_.absent_bytes = source.header_.absent_bytes;
  for (size_t i = 0; i < count; ++i) {
    if (!insert(i, source.entry(i))) return false;
  }
  return true;
}

bool PageEditor::truncate(Bytes upper) {
  if (page_.is_slice() || upper.empty() || !page_.fences().contains(upper)) return false;
  const Page& source = scratch_copy(page_);
  const bool keeps_fence = source.is_quarantined() && source.is_leaf();  // G10.
  return refill(source, keeps_fence ? source.fences() : KeySpan{source.fences().lower, upper},
                source.search(upper).index);
}

void PageEditor::compact() { page_.assign(scratch_copy(page_), page_.extent()); }

}  // namespace spillway::page
