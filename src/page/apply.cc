#include "page/apply.h"

#include <algorithm>

#include "page/page_editor.h"

namespace spillway::page {
namespace {

enum class Proofs : bool { ignored, checked };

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

bool apply_payload(const Record& record, Page& page, const auto& search, Proofs proofs) {
  Decoder in(record.payload);
  switch (record.kind) {
    case RecordKind::format:
      read_ancestry(in);
      return in.ok() && PageEditor(page).load_content_of_format(record.page, in.rest());
    case RecordKind::change:
      while (const std::optional<Edit> edit = read_edit(in)) {
        if (page.is_slice() && !page.fences().contains(edit->key)) {
          if (!pass_over_edit(*edit, page)) return false;
          continue;
        }
        const std::optional<Page::Position> position = search(*edit, page);
        if (!position || !apply_edit(*edit, *position, page)) return false;
        if (proofs == Proofs::checked && edit->proof && edit->proof != proof_of(page.value(position->index)))
          return false;
      }
      return in.ok();
    case RecordKind::truncate:
      return PageEditor(page).truncate(record.payload);
    case RecordKind::free:
      return record.payload.empty() && PageEditor(page).reset(record.page, {.kind = Kind::free});
  }
  UNREACHABLE();
}

Status apply_record(const Record& record, Page& page, const auto& search, Proofs proofs) {
  if (!replaces_page(record.kind) &&
      (page.kind() == Kind::blank || page.id() != record.page || page.lsn() != record.previous)) {
    return error(Code::corrupt, "the record at {} follows page {} at {}, but met page {} at {}", record.lsn,
                 record.page, record.previous, page.id(), page.lsn());
  }
  if (!apply_payload(record, page, search, proofs)) {
    page.make_blank(record.page);
    return error(Code::corrupt, "the record at {} does not apply to page {}", record.lsn, record.page);
  }
  PageEditor(page).set_lsn(record.lsn);
  return {};
}

}  // namespace

Status apply(const Record& record, Page& page) {
  return apply_record(record, page, search_for, Proofs::checked);
}

Status apply_to_cache(const Record& record, Page& page) {
  return apply_record(record, page, search_for, Proofs::ignored);
}

Status apply_to_cache(const Record& record, Page& page, EditSearch search) {
  return apply_record(record, page, search, Proofs::ignored);
}

}  // namespace spillway::page
