#include "memory/checked_page.h"

#include <bit>

#include "base/checksum.h"
#include "page/apply.h"

namespace spillway::memory {

using page::Page;

namespace {

bool keeps_size(const page::Edit& edit) {
  return page::shape_of(edit.kind).is_patch() && edit.before.size() == edit.after.size();
}

}  // namespace

bool CheckedPage::assign(Bytes sealed_page) {
  if (sealed_page.size() != page::page_bytes) return false;
  copy_bytes(page_.data(), sealed_page);
  update_checksums(all_blocks);
  return page_.verify().ok() && !page_.is_slice();
}

bool CheckedPage::assign_image(PageId id, Bytes image) {
  if (!page_.read_image(image).ok()) return false;
  update_checksums(all_blocks);
  return page_.id() == id && !page_.is_slice();
}

bool CheckedPage::format(const page::Record& record) {
  if (!page::apply(record, page_).ok()) return false;
  update_checksums(all_blocks);
  return true;
}

bool CheckedPage::apply(const page::Record& record) {
  const Blocks skeleton = check_skeleton();
  if (skeleton == 0) return false;
  const Blocks others = page::holds_edits(record.kind) ? blocks_of_change(record.payload) : all_blocks;
  if (!is_intact(others & ~skeleton) || !page::apply(record, page_).ok()) return false;
  update_checksums(skeleton | others);
  return true;
}

std::optional<Lsn> CheckedPage::version() const {
  return is_intact(1) ? std::optional(page_.lsn()) : std::nullopt;
}

bool CheckedPage::write_whole(std::string& out) {
  if (!is_intact(all_blocks)) return false;
  page_.seal();
  update_checksums(1 | blocks_of(page_.gap()));
  out.append(page_.bytes());
  return true;
}

bool CheckedPage::write_image(std::string& out) const {
  if (!is_intact(all_blocks)) return false;
  page_.write_image(out);
  return true;
}

bool CheckedPage::write_slice(page::KeySpan keys, std::string& out) {
  const Blocks skeleton = check_skeleton();
  if (skeleton == 0) return false;
  // B1: there is only this one search. Another, even for the same entries, would pass over other keys.
  const Page::Indexes entries = page_.entries_in(keys);
  if (!is_intact(blocks_around(entries.first, entries.end) & ~skeleton)) return false;
  return page_.write_slice_image(keys, entries, out) || write_whole(out);
}

void CheckedPage::prefetch() const {
  for (size_t block = 0; block < block_count; block += cache_line_bytes / sizeof(uint32_t)) {
    __builtin_prefetch(&checksums_[block]);
  }
  prefetch_blocks(Blocks{0b11} | Blocks{1} << (block_count - 1));
}

void CheckedPage::prefetch_entries(page::KeySpan keys) const {
  constexpr size_t max_entries = 16;
  if (check_skeleton() == 0) return;
  const size_t first = page_.candidates_for(keys.lower).first;
  const size_t end = keys.upper.empty() ? page_.size() : page_.candidates_for(keys.upper).end;
  prefetch_blocks(blocks_around(first, std::clamp(end, first, first + max_entries)));
}

void CheckedPage::prefetch_blocks(Blocks blocks) const {
  for (; blocks != 0; blocks &= blocks - 1) {
    const char* const block = page_.data() + std::countr_zero(blocks) * block_bytes;
    for (size_t offset = 0; offset < block_bytes; offset += cache_line_bytes) {
      __builtin_prefetch(block + offset);
    }
  }
}

CheckedPage::Blocks CheckedPage::blocks_of(Bytes part) const {
  if (part.empty()) return 0;
  const auto offset = static_cast<size_t>(part.data() - page_.data());
  const size_t first = offset / block_bytes;
  const size_t last = (offset + part.size() - 1) / block_bytes;
  return (all_blocks << first) & (all_blocks >> (block_count - 1 - last));
}

// A search may pass over damaged keys. If the keys on both sides of where it ended are sound, then
// it has ended in the right place all the same.
CheckedPage::Blocks CheckedPage::blocks_around(size_t first, size_t end) const {
  Blocks blocks = 0;
  if (first > 0) blocks |= blocks_of(page_.key(first - 1));
  if (end < page_.size()) blocks |= blocks_of(page_.key(end));
  for (size_t i = first; i < end; ++i) blocks |= blocks_of(page_.key(i)) | blocks_of(page_.value(i));
  return blocks;
}

// What apply() will read and write. Should this ever miss a write, the page is taken for damaged.
CheckedPage::Blocks CheckedPage::blocks_of_change(Bytes payload) const {
  Decoder in(payload);
  std::optional<page::Edit> edit = page::read_edit(in);
  while (edit && !in.at_end()) {
    // The patches of one key stay within it. Edits of several keys are rare, and spread the cost.
    const std::optional<page::Edit> next = page::read_edit(in);
    if (!next || next->key != edit->key || !keeps_size(*edit) || !keeps_size(*next)) return all_blocks;
    edit = next;
  }
  if (!edit) return all_blocks;
  const auto [index, found] = page_.search(edit->key);
  const Blocks nearby = blocks_around(index, found ? index + 1 : index);
  if (!page::shape_of(edit->kind).key_remains) return nearby;
  if (keeps_size(*edit)) return nearby;

  const size_t cell_bytes = edit->key.size() + edit->after.size() + (found ? page_.value(index).size() : 0);
  const Bytes gap = page_.gap();
  if (Page::slot_bytes + cell_bytes > gap.size()) return all_blocks;  // The page may be compacted.
  // An insert looks at the last key before it searches.
  const Blocks last_key = page_.size() > 0 ? blocks_of(page_.key(page_.size() - 1)) : 0;
  return nearby | last_key | blocks_of(gap.substr(0, Page::slot_bytes)) |
         blocks_of(gap.substr(gap.size() - cell_bytes));
}

CheckedPage::Blocks CheckedPage::check_skeleton() const {
  if (!is_intact(1)) return 0;
  const page::KeySpan fences = page_.fences();
  const Bytes header_and_slots(page_.data(), page_.gap().data());
  const Blocks skeleton = blocks_of(header_and_slots) | blocks_of(fences.lower) | blocks_of(fences.upper);
  return is_intact(skeleton & ~Blocks{1}) ? skeleton : 0;
}

uint32_t CheckedPage::checksum_of(size_t block) const {
  return crc32c({page_.data() + block * block_bytes, block_bytes});
}

bool CheckedPage::is_intact(Blocks blocks) const {
  uint32_t differences = 0;
  for (; blocks != 0; blocks &= blocks - 1) {
    const int block = std::countr_zero(blocks);
    differences |= checksums_[block] ^ checksum_of(block);
  }
  return differences == 0;
}

void CheckedPage::update_checksums(Blocks blocks) {
  for (; blocks != 0; blocks &= blocks - 1) {
    const int block = std::countr_zero(blocks);
    checksums_[block] = checksum_of(block);
  }
}

}  // namespace spillway::memory
