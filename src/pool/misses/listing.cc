#include "pool/misses/listing.h"

#include <mutex>

#include "pool/local/frames.h"

namespace spillway::pool {
namespace {

using memory::Action;
using memory::Holder;

// Under the latch, so that a drop cannot overtake a later park of the same version. True if it drops a stale
// copy.
bool reconcile(const memory::ListedPage& copy, Holder node, Entry& entry, memory::RemoteTier& remote) {
  const std::lock_guard lock(entry.latch);
  Holder holder = entry.holder;
  if (holder == node) return false;
  const Lsn version = version_to_keep(entry);
  if (version != no_lsn && !remote.is_steady(holder)) {
    // Redo has followed a presumed copy since the takeover, so it may have changed since it was listed.
    const bool is_presumed = holder == Holder::presumed() && remote.resolve(copy.id, holder) == node;
    if ((copy.version == version || is_presumed) && entry.holder.compare_exchange_strong(holder, node)) {
      if (copy.version == version) return false;
      const Residence& residence = entry.residence;
      remote.submit(node, {Action::probe, copy.id, residence.is_absent() ? version : no_lsn});
      return false;
    }
  }
  remote.submit(node, {Action::drop, copy.id, copy.version});
  return copy.version < version;
}

}  // namespace

size_t reconcile_listing(Bytes listing, Holder node, PageId end, Directory& directory,
                         memory::RemoteTier& remote) {
  size_t stale = 0;
  for (Decoder in(listing); in.rest().size() >= sizeof(memory::ListedPage);) {
    const auto copy = in.get<memory::ListedPage>();
    if (copy.id < end) {
      stale += reconcile(copy, node, directory[copy.id], remote) ? 1 : 0;
    } else {
      remote.submit(node, {Action::drop, copy.id, copy.version});
    }
  }
  return stale;
}

}  // namespace spillway::pool
