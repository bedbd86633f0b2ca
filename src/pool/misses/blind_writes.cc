#include "pool/misses/blind_writes.h"

#include "page/apply.h"
#include "pool/local/frame.h"
#include "pool/misses/recent_redo.h"

namespace spillway::pool {

std::optional<LeafState> BlindWrites::state_of(PageId leaf, const Sighting& sighting) const {
  const Residence& residence = directory_[leaf].residence;
  if (residence.is_storage_asked()) return std::nullopt;                                           // BL3.
  if (raw(leaf) == raw(sighting.root) || digests_.is_guarded(sighting.root)) return std::nullopt;  // BL1.
  LeafState state;
  if (residence.is_resident()) {
    const page::Page& page = *residence.page();
    if (!page.is_leaf() || page.root() != sighting.root) return std::nullopt;
    state = {.version = page.lsn(), .leeway_bytes = leeway_in(page), .is_resident = true};
  } else {
    const std::optional<size_t> leeway = leeways_.get(leaf);
    if (!residence.is_absent() || !leeway) return std::nullopt;
    state = {.version = residence.version(), .leeway_bytes = *leeway};
  }
  return version_before_edits(tail_, state.version, sighting.as_of) ? std::optional(state) : std::nullopt;
}

void BlindWrites::note(const page::Record& record, size_t leeway_bytes) {
  CHECK(page::holds_edits(record.kind));  // BL1.
  Residence& residence = directory_[record.page].residence;
  if (residence.is_resident()) {
    page::Page& slice = *residence.page();
    CHECK(slice.is_slice());
    CHECK_OK(page::apply_to_cache(record, slice));
    Frame::of(slice).base_version = record.lsn;  // I2.
    return;
  }
  CHECK(residence.is_absent() && residence.version() == record.previous);
  const size_t leeway = leeways_.get(record.page).value();
  CHECK(leeway_bytes <= leeway);  // LW1.
  leeways_.set(record.page, leeway - leeway_bytes);
  residence.set_absent(record.lsn);
}

}  // namespace spillway::pool
