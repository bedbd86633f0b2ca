#include "memory/checked_page.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "base/preload.h"
#include "page/apply.h"

namespace spillway::memory {

using page::Page;

namespace {

bool keeps_size(const page::Edit& edit) {
  return page::shape_of(edit.kind).is_patch() && edit.before.size() == edit.after.size();
}

template <typename Visit>
void for_each_bit(__uint128_t bits, Visit visit) {
  for (const size_t first : {0, 64}) {
    for (auto word = static_cast<uint64_t>(bits >> first); word != 0; word &= word - 1) {
      visit(first + std::countr_zero(word));
    }
  }
}

}  // namespace

// One operation's look at a page. It checks each block once, and a slot before it follows it. Its results are
// empty if it meets damage.
class CheckedPage::Inspection {
 public:
  explicit Inspection(const CheckedPage& copy) : copy_(copy), page_(copy.page_) {}

  std::optional<Page::Indexes> entries_in(page::KeySpan keys) {
    const std::optional<Page::Position> position = search(keys.lower);
    if (!position) return std::nullopt;
    size_t end = position->index;
    for (; end < page_.size(); ++end) {
      if (!check_key(end)) return std::nullopt;
      if (!keys.is_below_upper(page_.key(end))) break;
      if (!check(copy_.blocks_of_entry(end))) return std::nullopt;
    }
    return Page::Indexes{position->index, end};
  }

  // Checks what apply() will read and write, and returns the latter. Should this ever miss a write, the page
  // is taken for damaged.
  Blocks check_for(const page::Record& record) {
    const std::optional<page::Edit> edit = only_key_changed_by(record);
    if (!edit) return check(all_blocks) ? all_blocks : 0;
    const std::optional<Page::Position> position = search(edit->key);
    if (!position) return 0;
    const auto [index, found] = *position;
    Blocks written = header_block | (found ? copy_.blocks_of_entry(index) : 0);
    if (!keeps_size(*edit)) written |= copy_.blocks_of_slots(index, page_.size() + 1);
    if (!keeps_size(*edit) && page::shape_of(edit->kind).key_remains) {
      const size_t cell_bytes =
          edit->key.size() + edit->after.size() + (found ? page_.value(index).size() : 0);
      const Bytes gap = page_.gap();
      const bool may_compact = Page::slot_bytes + cell_bytes > gap.size();
      written |= may_compact ? all_blocks : copy_.blocks_of(gap.substr(gap.size() - cell_bytes));
      // An insert looks at the last key before it searches.
      if (page_.size() > 0 && !check_key(page_.size() - 1)) return 0;
    }
    return check(written) ? written : 0;
  }

 private:
  // The patches of one key stay within it. Edits of several keys are rare, and spread the cost.
  static std::optional<page::Edit> only_key_changed_by(const page::Record& record) {
    if (!page::holds_edits(record.kind)) return std::nullopt;
    Decoder in(record.payload);
    const std::optional<page::Edit> edit = page::read_edit(in);
    while (edit && !in.at_end()) {
      const std::optional<page::Edit> next = page::read_edit(in);
      if (!next || next->key != edit->key || !keeps_size(*edit) || !keeps_size(*next)) return std::nullopt;
    }
    return edit;
  }

  // A search may pass over damaged slots and keys. If the keys on both sides of where it ended are sound, and
  // the key lies between them, then it has ended in the right place all the same.
  std::optional<Page::Position> search(Bytes key) {
    if (!check(header_block)) return std::nullopt;
    const page::KeySpan fences = page_.fences();
    if (!check(copy_.blocks_of(fences.lower) | copy_.blocks_of(fences.upper))) return std::nullopt;
    const auto [first, end] = page_.candidates_for(key);
    if (!check(copy_.blocks_of_slots(first, end))) return std::nullopt;
    const Page::Position position = page_.search(key, {first, end});
    const size_t index = position.index;
    if (index > 0 && (!check_key(index - 1) || page::compare_keys(page_.key(index - 1), key) >= 0)) {
      return std::nullopt;
    }
    if (index == page_.size()) return position;
    if (!check_key(index)) return std::nullopt;
    const int order = page::compare_keys(page_.key(index), key);
    return (position.found ? order == 0 : order > 0) ? std::optional(position) : std::nullopt;
  }

  bool check_key(size_t index) {
    return check(copy_.blocks_of_slots(index, index + 1)) && check(copy_.blocks_of(page_.key(index)));
  }

  bool check(Blocks blocks) {
    const Blocks fresh = blocks & ~checked_;
    checked_ |= blocks;
    return fresh == 0 || copy_.is_intact(fresh);
  }

  const CheckedPage& copy_;
  const Page& page_;
  Blocks checked_ = 0;
};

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
  const Blocks written = Inspection(*this).check_for(record);
  if (written == 0 || !page::apply(record, page_).ok()) return false;
  update_checksums(written);
  return true;
}

std::optional<Lsn> CheckedPage::version() const {
  return is_intact(header_block) ? std::optional(page_.lsn()) : std::nullopt;
}

bool CheckedPage::write_whole(std::string& out) {
  for (size_t offset = 0; offset < page::page_bytes; offset += cache_line_bytes)
    preload_shared(page_.data() + offset);
  // Its own checksum holds until it next changes, and is far quicker to check than those of its blocks.
  if (!page_.verify().ok()) {
    if (!is_intact(all_blocks)) return false;
    page_.seal();
    update_checksums(header_block | blocks_of(page_.gap()));
  }
  out.append(page_.bytes());
  return true;
}

bool CheckedPage::write_image(std::string& out) const {
  if (!is_intact(all_blocks)) return false;
  page_.write_image(out);
  return true;
}

bool CheckedPage::write_slice(page::KeySpan keys, std::string& out) {
  const std::optional<Page::Indexes> entries = Inspection(*this).entries_in(keys);
  return entries && (page_.write_slice_image(keys, *entries, out) || write_whole(out));
}

void CheckedPage::preload_header() const {
  // Its entries may lie in any of the system's pages, and the processor can look all of those up at once.
  constexpr size_t system_page_bytes = 4096;
  for (size_t offset = system_page_bytes; offset < page::page_bytes; offset += system_page_bytes)
    preload_shared(page_.data() + offset);
  preload_shared(&checksums_.front());
  preload_shared(&checksums_.back());
  for (size_t offset = 0; offset < block_bytes; offset += cache_line_bytes) {
    preload_shared(page_.data() + offset);
    preload_shared(page_.data() + page::page_bytes - 1 - offset);
  }
}

// With a damaged header, even looking for what to load could lead outside the page.
bool CheckedPage::preload_slots(Bytes key) const {
  if (!is_intact(header_block)) return false;
  // A guess at the right slots is often wrong if the keys come in groups, and an insert moves half of them.
  constexpr size_t most_slot_bytes = 24 * cache_line_bytes;
  if (page_.size() * Page::slot_bytes > most_slot_bytes) {
    page_.preload_slots(key);
  } else {
    preload(page_.data() + Page::header_bytes, page_.size() * Page::slot_bytes);
  }
  return true;
}

void CheckedPage::preload_entries(Bytes key, bool is_for_insert) const {
  constexpr size_t most_candidates = 6;
  const Page::Indexes candidates = page_.candidates_for(key);
  const size_t first = candidates.first - std::min<size_t>(candidates.first, 1);
  const size_t end = std::min({candidates.end + 1, first + most_candidates, page_.size()});
  Blocks blocks = blocks_of_slots(first, end);
  for (size_t i = first; i < end; ++i) {
    blocks |= i >= candidates.first && i < candidates.end ? blocks_of_entry(i) : blocks_of(page_.key(i));
  }
  if (is_for_insert && page_.size() > 0) {
    const Bytes gap = page_.gap();
    blocks |= blocks_of(gap.substr(gap.size() - std::min(gap.size(), block_bytes))) |
              blocks_of(page_.key(page_.size() - 1));
  }
  for_each_bit(blocks, [this](size_t block) {
    preload_shared(&checksums_[block]);
    for (size_t offset = 0; offset < block_bytes; offset += cache_line_bytes) {
      preload_shared(page_.data() + block * block_bytes + offset);
    }
  });
}

CheckedPage::Blocks CheckedPage::blocks_of(Bytes part) const {
  const auto offset = static_cast<size_t>(part.data() - page_.data());
  if (part.empty() || offset + part.size() > page::page_bytes) return 0;
  const size_t first = offset / block_bytes;
  const size_t last = (offset + part.size() - 1) / block_bytes;
  return (all_blocks << first) & (all_blocks >> (block_count - 1 - last));
}

CheckedPage::Blocks CheckedPage::blocks_of_slots(size_t first, size_t end) const {
  if (first >= end) return 0;
  return blocks_of(
      {page_.data() + Page::header_bytes + first * Page::slot_bytes, (end - first) * Page::slot_bytes});
}

CheckedPage::Blocks CheckedPage::blocks_of_entry(size_t index) const {
  const auto [key, value] = page_.entry(index);
  return blocks_of({key.data(), key.size() + value.size()});
}

// For blocks this short, a call of the CRC's library costs several times as much.
uint32_t CheckedPage::checksum_of(size_t block) const {
  return static_cast<uint32_t>(XXH3_64bits(page_.data() + block * block_bytes, block_bytes));
}

bool CheckedPage::is_intact(Blocks blocks) const {
  uint32_t differences = 0;
  for_each_bit(blocks, [&](size_t block) { differences |= checksums_[block] ^ checksum_of(block); });
  return differences == 0;
}

void CheckedPage::update_checksums(Blocks blocks) {
  for_each_bit(blocks, [this](size_t block) { checksums_[block] = checksum_of(block); });
}

}  // namespace spillway::memory
