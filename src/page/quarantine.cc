// What a page keeps of a record that does not apply to it (A6 in apply.h).
#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "page/apply.h"
#include "page/page_editor.h"

namespace spillway::page {
namespace {

using Value = std::optional<std::string>;  // Nothing if the key is absent.

// After damage in the primary's memory, patches name old bytes that we never had. Their new bytes are still
// those that were committed, but the rest of the primary's value may differ from ours too. The proof tells.
// Nothing if the update has to be skipped.
Value after_patches(const Value& stored, std::span<const Edit> patches) {
  const Edit& last = patches.back();
  if (last.offset == 0 && last.proof == proof_of(last.after)) return std::string(last.after);
  if (!stored) return std::nullopt;
  std::string value = *stored;
  bool all_fit = true;
  for (const Edit& patch : patches) {
    if (patch.offset + patch.before.size() > value.size()) return std::nullopt;
    all_fit &= Bytes(value).substr(patch.offset).starts_with(patch.before);
    value.replace(patch.offset, patch.before.size(), patch.after);
  }
  // If they fit and the proof fails, the damage was elsewhere in the row, and ours is the sound part.
  return all_fit || last.proof == proof_of(value) ? Value(value) : std::nullopt;
}

void keep_change_of_key(std::span<const Edit> edits, Page& page) {
  const Edit& last = edits.back();
  if (!page.fences().contains(last.key)) return;
  const auto [index, found] = page.search(last.key);
  const Value stored = found ? Value(page.value(index)) : std::nullopt;
  const EditShape shape = shape_of(last.kind);
  Value value;
  if (shape.key_remains) value = shape.key_existed ? after_patches(stored, edits) : Value(last.after);

  PageEditor editor(page);
  if (shape.key_remains && !value) return editor.note_skipped_update();
  if (found) editor.erase(index);
  const bool lacks_room = value && !editor.insert(index, {last.key, *value});
  if (lacks_room && found) CHECK(editor.insert(index, {last.key, *stored}));
}

void keep_edits(Bytes payload, Page& page) {
  std::vector<Edit> edits;
  Decoder in(payload);
  while (const std::optional<Edit> edit = read_edit(in)) edits.push_back(*edit);
  if (!in.ok()) return;
  const auto is_patch = [](const Edit& edit) { return shape_of(edit.kind).is_patch(); };
  for (size_t first = 0, end = 1; first < edits.size(); first = end++) {
    while (end < edits.size() && edits[end].key == edits[first].key && is_patch(edits[first]) &&
           is_patch(edits[end]))
      ++end;
    keep_change_of_key(std::span(edits).subspan(first, end - first), page);
  }
}

void make_empty_leaf(PageId id, const Shape& shape, Page& page) {
  std::string content;  // The shape's fences may lie in the page.
  write_shape(Encoder(content), shape);
  CHECK(PageEditor(page).load_content(id, content));
}

// A format fails after it has given the page its shape, if that is sound. With it, a leaf still fits its
// parent.
void keep_shape(const Record& format, Page& page) {
  Decoder in(format.payload);
  read_ancestry(in);
  page.make_blank(format.page);
  std::ignore = PageEditor(page).load_content(format.page, in.rest());
  make_empty_leaf(format.page, page.is_leaf() ? page.shape() : Shape(), page);
}

// After a gap the record itself may be good, so that is worth a try too.
void keep_what_can_be_saved(const Record& record, const Page& before, Page& page) {
  if (before.kind() == Kind::blank && !replaces_page(record.kind))
    return make_empty_leaf(record.page, Shape(), page);
  page = before;
  switch (record.kind) {
    case RecordKind::format:
      return keep_shape(record, page);
    case RecordKind::change:
      return keep_edits(record.payload, page);
    case RecordKind::truncate:
      if (!PageEditor(page).truncate(record.payload)) page = before;
      return;
    case RecordKind::free:
      return make_empty_leaf(record.page, Shape(), page);
  }
}

}  // namespace

Status apply_or_quarantine(const Record& record, Page& page) {
  const Page before = page;
  Status status = apply(record, page);
  if (status.ok()) return status;
  keep_what_can_be_saved(record, before, page);
  PageEditor editor(page);
  editor.set_lsn(record.lsn);
  editor.quarantine();
  return status;
}

}  // namespace spillway::page
