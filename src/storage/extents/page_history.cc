#include "storage/extents/page_history.h"

#include "page/apply.h"

namespace spillway::storage {

void PageHistory::start(PageId page) {
  page_ = page;
  parts_.clear();
  bodies_.clear();
}

void PageHistory::add_older(const Fragment& fragment) { add_older(fragment.kind).append(fragment.body); }

std::string& PageHistory::add_older(FragmentKind kind) {
  parts_.push_back({kind, bodies_.size()});
  return bodies_;
}

Bytes PageHistory::body_of(size_t part) const {
  const size_t end = part + 1 < parts_.size() ? parts_[part + 1].offset : bodies_.size();
  return Bytes(bodies_).substr(parts_[part].offset, end - parts_[part].offset);
}

Status PageHistory::build(Lsn limit, page::Page& page) const {
  if (!is_complete()) return error(Code::corrupt, "page {} has no image", page_);
  page.make_blank(page_);
  return apply_parts(limit, page);
}

Status PageHistory::roll_forward(page::Page& page) const { return apply_parts(max_lsn, page); }

Status PageHistory::apply_parts(Lsn limit, page::Page& page) const {
  for (size_t part = parts_.size(); part-- > 0;) {
    const Bytes body = body_of(part);
    RETURN_IF_ERROR(parts_[part].kind == FragmentKind::image ? page.read_image(body)
                                                             : apply_redo(body, limit, page));
  }
  if (page.kind() == page::Kind::blank) return error(Code::corrupt, "page {} is never formatted", page_);
  return page.expect(page_, page.lsn());
}

Status PageHistory::apply_redo(Bytes body, Lsn limit, page::Page& page) const {
  FragmentReader records(page_, body);
  while (const std::optional<page::Record> record = records.next()) {
    if (record->lsn <= page.lsn()) continue;  // An image from a peer may overlap the redo after it.
    if (record->lsn > limit && page.kind() != page::Kind::blank) return {};
    RETURN_IF_ERROR(page::apply(*record, page));
  }
  return records.ok() ? Status() : error(Code::corrupt, "the redo of page {} is malformed", page_);
}

Result<Fragment> PageHistory::condense(page::Page& scratch, std::string& out) const {
  if (parts_.size() == 1 && parts_[0].kind != FragmentKind::formatted_redo) {
    return Fragment{parts_[0].kind, bodies_};
  }
  out.clear();
  if (!is_complete()) {
    for (size_t part = parts_.size(); part-- > 0;) out.append(body_of(part));
    return Fragment{FragmentKind::redo, out};
  }
  RETURN_IF_ERROR(build(max_lsn, scratch));
  scratch.write_image(out);
  return Fragment{FragmentKind::image, out};
}

}  // namespace spillway::storage
