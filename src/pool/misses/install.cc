#include "pool/misses/install.h"

#include "pool/misses/recent_redo.h"

namespace spillway::pool {
namespace {

Verdict bring_up_to_date(PageId id, const Entry& entry, page::Page& copy, Lsn asked,
                         const log::TailView& tail) {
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
  return Verdict::installed;
}

bool is_wider(page::KeySpan keys, page::KeySpan than) {
  return keys != than && keys.intersection(than) == than;
}

}  // namespace

Verdict judge(PageId id, const Entry& entry, page::Page& copy, Lsn asked, const log::TailView& tail) {
  const Residence& residence = entry.residence;
  if (!residence.is_being_fetched() || satisfies(entry, Need::whole())) return Verdict::not_wanted;
  if (!residence.is_resident() || !residence.page()->is_slice())
    return bring_up_to_date(id, entry, copy, asked, tail);

  const page::Page& slice = *residence.page();
  // A slice that does not fit may be meant for an earlier fetch.
  const Verdict on_failure = copy.is_slice() ? Verdict::outgrown : Verdict::wrong;
  if (copy.is_slice() && !is_wider(copy.fences(), slice.fences())) return on_failure;  // I3.
  const bool fits =
      bring_up_to_date(id, entry, copy, asked, tail) == Verdict::installed && copy.graft(slice).ok();
  return fits ? Verdict::installed : on_failure;
}

uint8_t earlier_misses(PageId id, const Entry& entry, const Frames& frames) {
  return entry.residence.is_resident() ? Frames::misses_until(Frame::of(*entry.residence.page()))
                                       : frames.misses_before_departure(id);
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
  const uint8_t misses = earlier_misses(id, entry, frames);
  if (residence.is_resident() && !Frame::of(*residence.page()).is_small() && copy.is_small()) {  // I4.
    Frame& whole = Frame::of(*residence.page());
    whole.page.assign(copy.page, whole.extent());
    whole.earlier_misses = misses;
    residence.set_resident(whole.page);
    frames.give_back(copy);
    return Verdict::installed;
  }
  copy.base_version = copy.page.lsn();
  if (residence.is_resident()) {
    Frame& part = Frame::of(*residence.page());
    if (copy.page.is_slice()) copy.base_version = part.base_version;  // I2.
    frames.vacate(part);
    frames.give_back(part);
  }
  frames.admit(copy, residence.purpose(), misses);
  residence.set_resident(copy.page);
  return Verdict::installed;
}

}  // namespace spillway::pool
