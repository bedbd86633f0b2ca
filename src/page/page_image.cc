// Content is a page without its layout: `root (4), lower_size (2), upper_size (2), kind (1), level (1),
// format (2)`, in format 2 the generation (8), the two fences, and then for each entry `key_size (2),
// value_size (2), key, value`. Slices, and pages of generation zero, have format 0.
//
// An image is `checksum (4), is_slice (1), is_quarantined (1), absent_bytes (2), id (8), lsn (8)`, then
// content.
//
// The compact form of a page or a slice: a header, then the content.
#include "base/checksum.h"
#include "page/page.h"
#include "page/page_editor.h"

namespace spillway::page {
namespace {

constexpr size_t checksum_bytes = sizeof(ImageHeader::checksum);

}  // namespace

void Page::write_image(KeySpan fences, size_t first, size_t end, size_t absent_bytes, bool slice,
                       std::string& out) const {
  const size_t start = out.size();
  Encoder encoder(out);
  const uint8_t marks = lacks_an_update() ? 2 : static_cast<uint8_t>(is_quarantined());
  encoder.put(ImageHeader{0, slice, marks, static_cast<uint16_t>(absent_bytes), id(), lsn()});
  write_shape(encoder, {kind(), level(), root(), fences, slice ? Generation{} : generation()});
  for (size_t i = first; i < end; ++i) write_entry(encoder, entry(i));
  store(out.data() + start, crc32c(Bytes(out).substr(start + checksum_bytes)));
}

void Page::write_image(std::string& out) const {
  write_image(fences(), 0, size(), header_.absent_bytes, is_slice(), out);
}

bool Page::write_slice_image(KeySpan keys, Indexes entries, std::string& out) const {
  const KeySpan cut = fences().intersection(keys);
  if (!is_leaf() || cut.is_empty() || cut == fences() ||
      std::max(cut.lower.size(), cut.upper.size()) > max_key_bytes) {
    return false;
  }
  const auto [first, end] = entries;
  size_t used_bytes = cut.lower.size() + cut.upper.size();
  for (size_t i = first; i < end; ++i) used_bytes += footprint(entry(i));
  if (used_bytes >= header_.used_bytes) return false;
  write_image(cut, first, end, header_.used_bytes - used_bytes + header_.absent_bytes, true, out);
  return true;
}

PageId Page::id_in_image(Bytes image) { return Decoder(image).get<ImageHeader>().id; }

Status Page::read_image(Bytes image) {
  Decoder in(image);
  const auto header = in.get<ImageHeader>();
  PageEditor editor(*this);
  const bool is_intact = in.ok() && header.checksum == crc32c(image.substr(checksum_bytes));
  if (!is_intact || !editor.load_content(header.id, in.rest()) ||
      (header.is_slice != 0 && !editor.mark_as_slice(header.absent_bytes))) {
    make_blank(header.id);
    if (is_intact && is_of_a_later_format(in.rest()))
      return error(Code::corrupt, "page {} has the format of a later version of Spillway", header.id);
    return error(Code::corrupt, "the image of page {} is damaged", header.id);
  }
  editor.set_lsn(header.lsn);
  if (header.is_quarantined != 0) editor.quarantine();
  if (header.is_quarantined == 2) editor.note_skipped_update();
  return {};
}

}  // namespace spillway::page
