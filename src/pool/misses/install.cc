#include "pool/misses/install.h"

#include "pool/misses/recent_redo.h"

namespace spillway::pool {

Verdict judge(PageId id, const Entry& entry, page::Page& copy, Lsn asked, const log::TailView& tail) {
  const Residence& residence = entry.residence;
  if (!residence.is_being_fetched() || satisfies(entry, Need::whole())) return Verdict::not_wanted;
  const bool widens = residence.is_resident() && residence.page()->is_slice();
  if (widens && copy.is_slice()) return Verdict::not_wanted;  // Meant for an earlier fetch.

  // Beyond what we know to be durable, a successor may have used the same LSNs for other changes.
  const auto [oldest, newest] = acceptable_versions(entry);
  if (copy.id() != id || copy.lsn() > newest || copy.lsn() >= tail.durable()) return Verdict::wrong;
  if (copy.lsn() < oldest) [[unlikely]] {  // I5.
    if (copy.lsn() < asked || !copy.is_leaf() ||
        version_before_edits(tail, oldest, copy.lsn() + 1) != copy.lsn()) {
      return Verdict::wrong;
    }
    const Verdict on_failure = copy.is_slice() ? Verdict::outgrown : Verdict::wrong;
    if (!roll_forward(tail, copy, oldest)) return on_failure;
  }

  return !widens || copy.graft(*residence.page()).ok() ? Verdict::installed : Verdict::wrong;
}

VersionRange acceptable_versions(const Entry& entry) {
  const Residence& residence = entry.residence;
  if (!residence.is_resident()) return {residence.version(), residence.version()};
  const page::Page& page = *residence.page();
  const Lsn base = Frame::of(page).base_version;
  return {base, page.is_slice() ? page.lsn() : base};
}

Verdict install(PageId id, Entry& entry, Frame& copy, Frames& frames, Lsn asked, const log::TailView& tail) {
  if (const Verdict verdict = judge(id, entry, copy.page, asked, tail); verdict != Verdict::installed) {
    frames.give_back(copy);
    return verdict;
  }
  Residence& residence = entry.residence;
  CHECK(residence.is_resident() || copy.page.lsn() == residence.version());  // R2.
  const bool is_second_miss = residence.is_resident() || frames.left_lately(id);
  if (residence.is_resident() && copy.is_small()) {  // I4.
    Frame& blank = Frame::of(*residence.page());
    CHECK(!blank.is_small());
    blank.page.assign(copy.page, blank.extent());
    residence.set_resident(blank.page);
    frames.give_back(copy);
    return Verdict::installed;
  }
  if (residence.is_resident()) {
    Frame& part = Frame::of(*residence.page());
    frames.vacate(part);
    frames.give_back(part);
  }
  copy.base_version = copy.page.lsn();
  frames.admit(copy, residence.purpose(), is_second_miss);
  residence.set_resident(copy.page);
  return Verdict::installed;
}

}  // namespace spillway::pool
