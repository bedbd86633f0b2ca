#include "pool/misses/listing.h"

#include <mutex>

#include "pool/local/frames.h"

namespace spillway::pool {
namespace {

using memory::Action;
using memory::Holder;

// Under the latch, so that a drop cannot overtake a later park of the same version. True if it drops a stale
// copy.
bool adopt_or_drop(const memory::ListedPage& copy, Holder node, Entry& entry, Lsn forwarded,
                   memory::RemoteTier& remote) {
  Holder holder = entry.holder;
  if (holder == node) return false;
  const Lsn version = version_to_keep(entry);
  if (version != no_lsn && !remote.is_steady(holder)) {
    // Redo has followed a presumed copy since the takeover, so it may have changed since it was listed.
    const bool is_presumed = holder == Holder::presumed() && remote.resolve(copy.id, holder) == node;
    if ((copy.version == version || is_presumed) && entry.holder.compare_exchange_strong(holder, node)) {
      if (copy.version == version) return false;
      // The node drops a copy that is older than the probe, although the redo may yet be on its way.
      const bool has_all_redo = entry.residence.is_absent() && version < forwarded;
      remote.submit(node, {Action::probe, copy.id, has_all_redo ? version : no_lsn});
      return false;
    }
  }
  remote.submit(node, {Action::drop, copy.id, copy.version});
  return copy.version < version;
}

}  // namespace

bool Listings::try_reconcile(const memory::ListedPage& copy, Holder node) {
  Entry* const entry = directory_.find(copy.id);
  if (entry == nullptr) return false;
  const std::lock_guard lock(entry->latch);
  if (entry->residence.is_unknown()) return false;
  if (adopt_or_drop(copy, node, *entry, forwarder_.position(), remote_)) counters_.rejected_copies.add();
  return true;
}

void Listings::reconcile(Bytes listing, Holder node) {
  for (Decoder in(listing); in.rest().size() >= sizeof(memory::ListedPage);) {
    const auto copy = in.get<memory::ListedPage>();
    if (copy.id >= versions_.end()) {
      remote_.submit(node, {Action::drop, copy.id, copy.version});
    } else if (!try_reconcile(copy, node)) {
      const std::lock_guard lock(latch_);
      set_aside_[node].push_back(copy);
    }
  }
}

Status Listings::reconcile_the_rest(Holder node, io::Environment& environment) {
  std::unique_lock lock(latch_);
  const auto copies = set_aside_.extract(node);
  lock.unlock();
  if (copies.empty()) return {};
  std::vector<PageId> ids(copies.mapped().size());
  std::ranges::transform(copies.mapped(), ids.begin(), &memory::ListedPage::id);
  RETURN_IF_ERROR(versions_.learn_blocks_of(std::move(ids), environment));
  // A copy whose block has been forgotten again stays where it is, like any other in a cold block.
  for (const memory::ListedPage& copy : copies.mapped()) try_reconcile(copy, node);
  return {};
}

}  // namespace spillway::pool
