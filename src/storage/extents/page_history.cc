#include "storage/extents/page_history.h"

#include <spdlog/spdlog.h>

#include "page/apply.h"

namespace spillway::storage {
namespace {

// The fragments have passed their checksums, so the disk gave back what was written to it.
Status apply_leniently(const page::Record& record, page::Page& page) {
  const bool was_quarantined = page.is_quarantined();
  const Status status = page::apply_or_quarantine(record, page);
  if (!status.ok() && !was_quarantined) {
    spdlog::error("quarantining page {}; the fault is in the redo, not in this disk: {}", record.page,
                  status.message());
  }
  return {};
}

// Nothing if the redo is malformed, or would be much shorter if it were written anew.
std::optional<Fragment> as_it_stands(PageId page, Bytes redo) {
  constexpr size_t bytes_for_a_needless_anchor = 256;
  FragmentReader records(page, redo);
  Lsn version = no_lsn;
  while (const std::optional<page::Record> record = records.next()) version = record->lsn;
  if (!records.ok() || version == no_lsn || records.anchors() > 1 + redo.size() / bytes_for_a_needless_anchor)
    return std::nullopt;
  return Fragment{FragmentKind::redo, redo, version};
}

}  // namespace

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
  page.make_blank(page_);
  if (apply_parts(page::apply, limit, page).ok()) return {};
  page.make_blank(page_);
  return apply_parts(apply_leniently, limit, page);
}

Status PageHistory::roll_forward(page::Page& page) const { return apply_parts(page::apply, max_lsn, page); }

Status PageHistory::apply_parts(Apply apply, Lsn limit, page::Page& page) const {
  for (size_t part = parts_.size(); part-- > 0;) {
    const Bytes body = body_of(part);
    RETURN_IF_ERROR(parts_[part].kind == FragmentKind::image ? page.read_image(body)
                                                             : apply_redo(apply, body, limit, page));
  }
  if (page.kind() == page::Kind::blank) return error(Code::corrupt, "page {} is never formatted", page_);
  if (page.id() != page_) return error(Code::corrupt, "page {} has the image of page {}", page_, page.id());
  return {};
}

Status PageHistory::apply_redo(Apply apply, Bytes body, Lsn limit, page::Page& page) const {
  FragmentReader records(page_, body);
  while (const std::optional<page::Record> record = records.next()) {
    if (record->lsn <= page.lsn()) continue;  // An image from a peer may overlap the redo after it.
    if (record->lsn > limit && page.kind() != page::Kind::blank) return {};
    RETURN_IF_ERROR(apply(*record, page));
  }
  return records.ok() ? Status() : error(Code::corrupt, "the redo of page {} is malformed", page_);
}

Result<Fragment> PageHistory::condense(page::Page& scratch, std::string& out) const {
  if (is_complete()) return to_image(scratch, out);
  if (const auto fragment = parts_.size() == 1 ? as_it_stands(page_, bodies_) : std::nullopt)
    return *fragment;
  out.clear();
  // Each fragment says which version it goes on from. Written anew, only the first needs to.
  std::optional<Lsn> version;
  for (size_t part = parts_.size(); part-- > 0;) {
    FragmentReader records(page_, body_of(part));
    while (const std::optional<page::Record> record = records.next()) {
      out.append(RecordPrefix(*record, std::exchange(version, record->lsn)).bytes()).append(record->payload);
    }
    if (!records.ok()) version.reset();
    if (!version) return error(Code::corrupt, "the redo of page {} is malformed", page_);
  }
  return Fragment{FragmentKind::redo, out, version.value_or(no_lsn)};
}

Result<Fragment> PageHistory::to_image(page::Page& scratch, std::string& out) const {
  if (parts_.size() == 1 && parts_[0].kind == FragmentKind::image)
    return Fragment{FragmentKind::image, bodies_};
  out.clear();
  RETURN_IF_ERROR(build(max_lsn, scratch));
  scratch.write_image(out);
  return Fragment{FragmentKind::image, out};
}

}  // namespace spillway::storage
