#include "page/page.h"
#include "page/page_editor.h"

namespace spillway::page {
namespace {

bool replace_entries(Page& leaf, const Page& slice) {
  const KeySpan keys = slice.fences();
  if (!leaf.is_leaf() || leaf.id() != slice.id() || leaf.fences().intersection(keys) != keys) {
    return false;
  }
  PageEditor editor(leaf);
  const size_t first = leaf.search(keys.lower).index;
  while (first < leaf.size() && keys.is_below_upper(leaf.key(first))) editor.erase(first);
  for (size_t i = 0; i < slice.size(); ++i) {
    if (!editor.insert(first + i, slice.entry(i))) return false;
  }
  editor.set_lsn(slice.lsn());
  return true;
}

}  // namespace

Status Page::graft(const Page& slice) {
  const bool has_entries = lsn() == slice.lsn() || replace_entries(*this, slice);
  if (has_entries && id() == slice.id() && free_bytes() >= slice.free_bytes()) return {};
  make_blank(id());
  return error(Code::corrupt, "a slice of page {} at {} is not part of that page", slice.id(), slice.lsn());
}

}  // namespace spillway::page
