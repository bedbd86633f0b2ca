#include "memory/checked_page.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <utility>

#include "base/preload.h"
#include "page/apply.h"

namespace spillway::memory {

using page::Page;

namespace {

bool keeps_size(const page::Edit& edit) {
  return page::shape_of(edit.kind).is_patch() && edit.before.size() == edit.after.size();
}

bool is_one_key(page::KeySpan keys) {
  return keys.upper.size() == keys.lower.size() + 1 && keys.upper.back() == '\0' &&
         page::compare_keys(keys.upper.substr(0, keys.lower.size()), keys.lower) == 0;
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
  Inspection(const CheckedPage& copy, Guess guess) : copy_(copy), page_(copy.page_), guess_(guess) {}

  std::optional<Page::Indexes> entries_in(page::KeySpan keys) {
    const std::optional<Page::Position> position = search(keys.lower);
    if (!position) return std::nullopt;
    const size_t limit = is_one_key(keys) ? position->index + (position->found ? 1 : 0) : page_.size();
    size_t end = position->index;
    for (; end < limit; ++end) {
      if (!check_key(end)) return std::nullopt;
      if (!keys.is_below_upper(page_.key(end))) break;
      if (!check(copy_.blocks_of_entry(end))) return std::nullopt;
    }
    return Page::Indexes{position->index, end};
  }

  // Checks what the edit will read and write, and notes the latter. Should this ever miss a write, the page
  // is taken for damaged.
  std::optional<Page::Position> prepare_for(const page::Edit& edit) {
    const std::optional<Page::Position> position = search(edit.key);
    if (!position) return std::nullopt;
    const auto [index, found] = *position;
    const Bytes value = found ? page_.value(index) : Bytes();
    if (keeps_size(edit)) {
      written_ |= copy_.blocks_of(value.substr(std::min(edit.offset, value.size()), edit.before.size()));
      return check(written_) ? position : std::nullopt;
    }
    written_ |= copy_.blocks_of_slots(index, page_.size() + 1);
    if (page::shape_of(edit.kind).key_remains) {
      const size_t cell_bytes = edit.key.size() + edit.after.size() + value.size();
      const Bytes gap = page_.gap();
      const bool may_compact = Page::slot_bytes + cell_bytes > gap.size();
      written_ |= may_compact ? all_blocks : copy_.blocks_of(gap.substr(gap.size() - cell_bytes));
    }
    return check(written_ | copy_.blocks_of(value)) ? position : std::nullopt;
  }

  bool prepare_to_write(Blocks blocks) { return check(written_ |= blocks); }
  Blocks written() const { return written_; }

 private:
  // A search may pass over damaged keys. It has compared the key with those on both sides of where it ended,
  // so if these are sound, it has ended in the right place all the same.
  std::optional<Page::Position> search(Bytes key) {
    const std::optional<Page::Indexes> candidates = candidates_for(key);
    if (!candidates) return std::nullopt;
    const Page::Position position = page_.search(key, *candidates);
    const auto [index, found] = position;
    Blocks compared = index < candidates->end ? copy_.blocks_of(page_.key(index)) : 0;
    if (!found && index > candidates->first) compared |= copy_.blocks_of(page_.key(index - 1));
    return check(compared) ? std::optional(position) : std::nullopt;
  }

  // Likewise, two sound slots confirm a guess, however that was made. The candidates' own slots are checked
  // too.
  std::optional<Page::Indexes> candidates_for(Bytes key) {
    if (!check(header_block)) return std::nullopt;
    const auto [lower, upper] = page_.fences();
    const Page::Indexes guess = guess_ ? *std::exchange(guess_, std::nullopt) : page_.candidates_for(key);
    if (!check(copy_.blocks_of({lower.data(), lower.size() + upper.size()}) |
               copy_.blocks_of_slots_around(guess)))
      return std::nullopt;
    if (page_.are_candidates_for(key, guess)) return guess;
    if (!check(copy_.blocks_of_slots(0, page_.size()))) return std::nullopt;
    return page_.candidates_for(key);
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
  Guess guess_;  // For the first search.
  Blocks checked_ = 0;
  Blocks written_ = 0;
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
  if (!page::apply_to_cache(record, page_).ok()) return false;
  update_checksums(all_blocks);
  return true;
}

bool CheckedPage::apply(const page::Record& record, Guess guess) {
  Inspection inspection(*this, guess);
  const auto search = [&](const page::Edit& edit, const Page&) { return inspection.prepare_for(edit); };
  if (!inspection.prepare_to_write(page::holds_edits(record.kind) ? header_block : all_blocks) ||
      !page::apply_to_cache(record, page_, search).ok()) {
    return false;
  }
  update_checksums(inspection.written());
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

bool CheckedPage::write_slice(page::KeySpan keys, std::string& out, Guess guess) {
  const std::optional<Page::Indexes> entries = Inspection(*this, guess).entries_in(keys);
  if (!entries) return false;
  if (page_.write_slice_image(keys, *entries, out)) return true;
  // A long value often has a leaf to itself, and fills half of it. All that the image takes has been checked.
  const bool wants_all_entries = page_.is_leaf() && entries->first == 0 && entries->end == page_.size();
  if (!wants_all_entries || page_.free_bytes() < page::page_bytes / 8) return write_whole(out);
  page_.write_image(out);
  return true;
}

CheckedPage::Access CheckedPage::Access::of(page::KeySpan slice) {
  return {.key = slice.lower, .reads_on = !is_one_key(slice)};
}

CheckedPage::Access CheckedPage::Access::of(const page::Edit& edit) {
  if (keeps_size(edit)) return {.key = edit.key, .value_bytes = edit.offset + edit.before.size()};
  return {.key = edit.key,
          .added_bytes = page::shape_of(edit.kind).key_remains ? edit.key.size() + edit.after.size() : 0,
          .moves_slots = true};
}

void CheckedPage::preload_header() const {
  preload_shared(&checksums_.front());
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

CheckedPage::Guess CheckedPage::guess_entries(const Access& access, Blocks& touched) const {
  constexpr size_t most_candidates = 6;
  const Page::Indexes candidates = page_.candidates_for(access.key);
  const size_t count = candidates.end - std::min(candidates.first, candidates.end);
  Blocks blocks = blocks_of_slots_around(candidates);
  if (count > most_candidates) {
    // Where the search takes its first two steps.
    for (const size_t step : {count / 4, count / 2, (count / 2 + 1 + count) / 2})
      blocks |= blocks_of(page_.key(candidates.first + step));
  } else {
    for (size_t i = candidates.first; i < candidates.end; ++i)
      blocks |= blocks_of_entry(i, access.value_bytes);
  }
  if (access.moves_slots) {
    const Bytes gap = page_.gap();
    blocks |= blocks_of_slots(candidates.first, page_.size() + 1) |
              blocks_of(gap.substr(gap.size() - std::min(gap.size(), access.added_bytes)));
  }
  if (access.reads_on) {
    const size_t end = std::min(candidates.first + most_candidates, page_.size());
    for (size_t i = candidates.end; i < end; ++i) blocks |= blocks_of(page_.key(i));
  }
  touched = blocks;
  return candidates;
}

void CheckedPage::reach_entries(Blocks touched) const {
  constexpr size_t blocks_in_4_kib = 32;
  for (size_t first = 0; first < block_count; first += blocks_in_4_kib) {
    const auto some = static_cast<uint32_t>(touched >> first);
    preload_shared(page_.data() + (some == 0 ? 0 : first + std::bit_width(some) - 1) * block_bytes);
  }
}

void CheckedPage::preload_entries(Blocks touched) const {
  for_each_bit(touched, [this](size_t block) {
    preload_shared(&checksums_[place_of_checksum(block)]);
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

CheckedPage::Blocks CheckedPage::blocks_of_slots_around(Page::Indexes entries) const {
  return blocks_of_slots(entries.first - std::min<size_t>(entries.first, 1),
                         std::min(entries.end + 1, page_.size()));
}

CheckedPage::Blocks CheckedPage::blocks_of_entry(size_t index, size_t value_bytes) const {
  const auto [key, value] = page_.entry(index);
  return blocks_of({key.data(), key.size() + std::min(value.size(), value_bytes)});
}

// For blocks this short, a call of the CRC's library costs several times as much.
uint32_t CheckedPage::checksum_of(size_t block) const {
  return static_cast<uint32_t>(XXH3_64bits(page_.data() + block * block_bytes, block_bytes));
}

bool CheckedPage::is_intact(Blocks blocks) const {
  uint32_t differences = 0;
  for_each_bit(blocks, [&](size_t block) {
    differences |= checksums_[place_of_checksum(block)] ^ checksum_of(block);
  });
  return differences == 0;
}

void CheckedPage::update_checksums(Blocks blocks) {
  for_each_bit(blocks, [this](size_t block) { checksums_[place_of_checksum(block)] = checksum_of(block); });
}

}  // namespace spillway::memory
