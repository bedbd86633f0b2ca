#include "page/apply.h"

#include <algorithm>

#include "page/page_editor.h"

namespace spillway::page {
namespace {

bool apply_insert(const Edit& edit, Page& page) {
  // A load appends in order, so that is worth a look before a search.
  const bool appends = page.size() > 0 && page.key(page.size() - 1) < edit.key;
  const auto [index, found] = appends ? Page::Position{page.size(), false} : page.search(edit.key);
  return !found && page.fences().contains(edit.key) && PageEditor(page).insert(index, {edit.key, edit.after});
}

bool apply_erase(const Edit& edit, Page& page) {
  const auto [index, found] = page.search(edit.key);
  if (!found || page.value(index) != edit.before) return false;
  PageEditor(page).erase(index);
  return true;
}

bool apply_patch(const Edit& edit, Page& page) {
  const auto [index, found] = page.search(edit.key);
  if (!found) return false;
  const Bytes value = page.value(index);
  return edit.offset <= value.size() && value.substr(edit.offset).starts_with(edit.before) &&
         PageEditor(page).splice(index, edit.offset, edit.before.size(), edit.after);
}

bool ensure_absent(Bytes key, Page& page) {
  const auto [index, found] = page.search(key);
  if (found) PageEditor(page).erase(index);
  return page.fences().contains(key);
}

bool apply_edit(const Edit& edit, Page& page) {
  switch (edit.kind) {
    case EditKind::insert:
      return apply_insert(edit, page);
    case EditKind::erase:
      return apply_erase(edit, page);
    case EditKind::patch:
      return apply_patch(edit, page);
    case EditKind::ensure_present:
      return apply_insert(edit, page) || (ensure_absent(edit.key, page) && apply_insert(edit, page));
    case EditKind::ensure_absent:
      return ensure_absent(edit.key, page);
  }
  UNREACHABLE();
}

// A4.
bool pass_over_edit(const Edit& edit, Page& slice) {
  const size_t added =
      shape_of(edit.kind).key_existed ? edit.after.size() : Page::footprint({edit.key, edit.after});
  return PageEditor(slice).grow_outside(added - std::min(added, edit.before.size()));
}

bool apply_payload(const Record& record, Page& page) {
  Decoder in(record.payload);
  switch (record.kind) {
    case RecordKind::format:
      read_ancestry(in);
      return in.ok() && PageEditor(page).load_content(record.page, in.rest());
    case RecordKind::change:
      while (const std::optional<Edit> edit = read_edit(in)) {
        const bool is_outside = page.is_slice() && !page.fences().contains(edit->key);
        if (!(is_outside ? pass_over_edit(*edit, page) : apply_edit(*edit, page))) return false;
      }
      return in.ok();
    case RecordKind::truncate:
      return PageEditor(page).truncate(record.payload);
    case RecordKind::free:
      return record.payload.empty() && PageEditor(page).reset(record.page, {.kind = Kind::free});
  }
  UNREACHABLE();
}

}  // namespace

Status apply(const Record& record, Page& page) {
  if (!replaces_page(record.kind) &&
      (page.kind() == Kind::blank || page.id() != record.page || page.lsn() != record.previous)) {
    return error(Code::corrupt, "the record at {} follows page {} at {}, but met page {} at {}", record.lsn,
                 record.page, record.previous, page.id(), page.lsn());
  }
  if (!apply_payload(record, page)) {
    page.make_blank(record.page);
    return error(Code::corrupt, "the record at {} does not apply to page {}", record.lsn, record.page);
  }
  PageEditor(page).set_lsn(record.lsn);
  return {};
}

Status apply_or_quarantine(const Record& record, Page& page) {
  const Page before = page;
  Status status = apply(record, page);
  if (status.ok()) return status;

  PageEditor editor(page);
  if (replaces_page(record.kind) || before.kind() == Kind::blank) {
    // A format fails after it has given the page its shape, if that is sound. With it, a leaf still fits its
    // parent.
    if (replaces_page(record.kind)) apply_payload(record, page);
    std::string empty_leaf;
    write_shape(Encoder(empty_leaf), page.is_leaf() ? page.shape() : Shape());
    CHECK(editor.load_content(record.page, empty_leaf));
  } else {
    // After a gap the record itself may be good. Its edits name what they overwrite, so that is safe to try.
    page = before;
    if (!apply_payload(record, page)) page = before;
  }
  editor.set_lsn(record.lsn);
  editor.quarantine();
  return status;
}

}  // namespace spillway::page
