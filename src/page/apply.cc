#include "page/apply.h"

#include <algorithm>
#include <bit>

#include "page/page_editor.h"

namespace spillway::page {
namespace {

std::optional<Page::Position> search_for(const Edit& edit, const Page& page) {
  const Page::Indexes candidates = page.candidates_for(edit.key);
  // A load appends in order, so that is worth a look before a search.
  const bool appends = !shape_of(edit.kind).key_existed && candidates.first + 1 < candidates.end &&
                       candidates.end == page.size() && compare_keys(page.key(page.size() - 1), edit.key) < 0;
  return appends ? Page::Position{page.size(), false} : page.search(edit.key, candidates);
}

bool insert_at(size_t index, const Edit& edit, Page& page) {
  return page.fences().contains(edit.key) && PageEditor(page).insert(index, {edit.key, edit.after});
}

bool erase_at(size_t index, const Edit& edit, Page& page) {
  if (page.value(index) != edit.before) return false;
  PageEditor(page).erase(index);
  return true;
}

bool has_old_bytes(Bytes value, const Edit& edit) {
  return edit.offset <= value.size() && value.substr(edit.offset).starts_with(edit.before);
}

bool patch_at(size_t index, const Edit& edit, Page& page) {
  return has_old_bytes(page.value(index), edit) &&
         PageEditor(page).splice(index, edit.offset, edit.before.size(), edit.after);
}

bool apply_edit(const Edit& edit, Page::Position position, Page& page) {
  const auto [index, found] = position;
  switch (edit.kind) {
    case EditKind::insert:
      return !found && insert_at(index, edit, page);
    case EditKind::erase:
      return found && erase_at(index, edit, page);
    case EditKind::patch:
      return found && patch_at(index, edit, page);
    case EditKind::ensure_present:
      if (found) PageEditor(page).erase(index);
      return insert_at(index, edit, page);
    case EditKind::ensure_absent:
      if (found) PageEditor(page).erase(index);
      return page.fences().contains(edit.key);
  }
  UNREACHABLE();
}

// A4.
bool pass_over_edit(const Edit& edit, Page& slice) {
  const size_t added =
      shape_of(edit.kind).key_existed ? edit.after.size() : Page::footprint({edit.key, edit.after});
  return PageEditor(slice).grow_outside(added - std::min(added, edit.before.size()));
}

bool apply_payload(const Record& record, Page& page, const auto& search) {
  Decoder in(record.payload);
  switch (record.kind) {
    case RecordKind::format:
      read_ancestry(in);
      return in.ok() && PageEditor(page).load_content(record.page, in.rest());
    case RecordKind::change:
      while (const std::optional<Edit> edit = read_edit(in)) {
        if (page.is_slice() && !page.fences().contains(edit->key)) {
          if (!pass_over_edit(*edit, page)) return false;
          continue;
        }
        const std::optional<Page::Position> position = search(*edit, page);
        if (!position || !apply_edit(*edit, *position, page)) return false;
      }
      return in.ok();
    case RecordKind::truncate:
      return PageEditor(page).truncate(record.payload);
    case RecordKind::free:
      return record.payload.empty() && PageEditor(page).reset(record.page, {.kind = Kind::free});
  }
  UNREACHABLE();
}

Status apply_record(const Record& record, Page& page, const auto& search) {
  if (!replaces_page(record.kind) &&
      (page.kind() == Kind::blank || page.id() != record.page || page.lsn() != record.previous)) {
    return error(Code::corrupt, "the record at {} follows page {} at {}, but met page {} at {}", record.lsn,
                 record.page, record.previous, page.id(), page.lsn());
  }
  if (!apply_payload(record, page, search)) {
    page.make_blank(record.page);
    return error(Code::corrupt, "the record at {} does not apply to page {}", record.lsn, record.page);
  }
  PageEditor(page).set_lsn(record.lsn);
  return {};
}

int count_differing_bits(Bytes one, Bytes other) {
  int count = 0;
  for (size_t at = 0; at < one.size(); ++at)
    count += std::popcount(static_cast<uint8_t>(one[at] ^ other[at]));
  return count;
}

// Whether the edit may have been made from other bytes than it names, as after damage to a key or a slot.
bool may_be_misdirected(const Edit& edit, const Page& page) {
  constexpr size_t fewest_telling_bytes = 4;  // Fewer are somewhere in any page.
  for (size_t index = 0; index < page.size(); ++index) {
    const Bytes value = page.value(index);
    if (edit.before.size() >= fewest_telling_bytes ? value.find(edit.before) != Bytes::npos
                                                   : has_old_bytes(value, edit))
      return true;
  }
  return false;
}

// Unlike those of memory that was wiped.
bool is_telling(char byte) { return byte != '\0' && byte != '\xff'; }

// Say 0x0140 is zeroed, and then set to 7. The patch has one byte, in which just one bit is wrong.
bool may_be_wiped_beyond(const Edit& edit) {
  return shape_of(edit.kind).is_patch() && std::ranges::none_of(edit.before, is_telling);
}

// A patch leaves out the bytes that it need not change, and those may have been damaged too. Say 0x0105 is
// zeroed, and then set to 7: to force that would give 0x0107. So the damage must end within the patch, on
// both sides.
bool covers_all_damage(const Edit& edit, Bytes stored) {
  const auto begins_soundly = [](auto named, auto end, auto found) {
    return std::count_if(named, std::mismatch(named, end, found).first, is_telling) >= 2;
  };
  return !shape_of(edit.kind).is_patch() ||
         (begins_soundly(edit.before.begin(), edit.before.end(), stored.begin()) &&
          begins_soundly(edit.before.rbegin(), edit.before.rend(), stored.rbegin()));
}

// After damage to a value in the primary's memory, the next edit of it names wrong old bytes. The primary has
// applied that very edit to its own copy, so the new bytes are what was committed. The page therefore takes
// over the damage, which the edit then overwrites.
std::optional<Page::Position> search_and_follow_damage(const Edit& edit, Page& page) {
  const Page::Position position = search_for(edit, page).value();
  if (!position.found || edit.offset + edit.before.size() > page.value(position.index).size())
    return position;
  const Bytes stored = page.value(position.index).substr(edit.offset, edit.before.size());
  const int bits = count_differing_bits(edit.before, stored);
  const bool is_damage =
      (bits == 1 && !may_be_wiped_beyond(edit)) ||
      (bits > 1 && page.is_leaf() && covers_all_damage(edit, stored) && !may_be_misdirected(edit, page));
  if (is_damage && !PageEditor(page).splice(position.index, edit.offset, edit.before.size(), edit.before))
    return std::nullopt;
  return position;
}

}  // namespace

Status apply(const Record& record, Page& page) { return apply_record(record, page, search_for); }

Status apply(const Record& record, Page& page, EditSearch search) {
  return apply_record(record, page, search);
}

Status apply_or_quarantine(const Record& record, Page& page) {
  const Page before = page;
  Status status = apply(record, page);
  if (status.ok()) return status;

  PageEditor editor(page);
  if (replaces_page(record.kind) || before.kind() == Kind::blank) {
    // A format fails after it has given the page its shape, if that is sound. With it, a leaf still fits its
    // parent.
    if (replaces_page(record.kind)) apply_payload(record, page, search_for);
    std::string empty_leaf;
    write_shape(Encoder(empty_leaf), page.is_leaf() ? page.shape() : Shape());
    CHECK(editor.load_content(record.page, empty_leaf));
  } else {
    // After a gap the record itself may be good. Its edits name what they overwrite, so that is safe to try.
    page = before;
    // If the page has missed a change, that may be why an edit does not fit, and to force it would mix two
    // values.
    const bool has_missed_nothing = page.lsn() == record.previous && !page.is_quarantined();
    const auto search = [&](const Edit& edit, const Page& /*same*/) {
      return has_missed_nothing && page.fences().contains(edit.key) ? search_and_follow_damage(edit, page)
                                                                    : search_for(edit, page);
    };
    if (!apply_payload(record, page, search)) page = before;
  }
  editor.set_lsn(record.lsn);
  editor.quarantine();
  return status;
}

}  // namespace spillway::page
