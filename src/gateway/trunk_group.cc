#include "gateway/trunk_group.h"

#include <algorithm>

namespace spillway::gateway {

TrunkGroup::TrunkGroup(Shared& shared)
    : shared_(shared), may_grow_(shared.options.links_per_worker == 0), is_sized_(!may_grow_) {
  grow_to(std::max<size_t>(shared.options.links_per_worker, 1));
}

void TrunkGroup::grow_to(size_t trunks) {
  const size_t workers = shared_.environment.worker_count();
  while (trunks_.size() < std::min(trunks, frames::max_trunks / workers)) {
    const size_t index = io::worker_index() + trunks_.size() * workers;
    trunks_.push_back(std::make_unique<Trunk>(
        shared_, index, [this](const frames::Welcome& welcome) { note_welcome(welcome); }));
  }
}

// A stream stays on its trunk, and a trunk on one worker of the primary. So each of those must get equally many streams.
Trunk& TrunkGroup::least_loaded_trunk() const {
  const auto room = [this](const std::unique_ptr<Trunk>& trunk) {
    const size_t share = placement_ ? placement_->share_of(trunk->index()) : 1;
    return static_cast<double>(share) / (static_cast<double>(trunk->stream_count()) + 0.5);
  };
  return **std::ranges::max_element(trunks_, {}, room);
}

void TrunkGroup::note_welcome(const frames::Welcome& welcome) {
  if (may_grow_) {
    placement_ = {shared_.environment.worker_count(), std::max<size_t>(welcome.workers, 1)};
    grow_to(placement_->trunks_of(io::worker_index()));
  }
  is_sized_ = true;
  sized_.notify();
}

void TrunkGroup::serve(const Client& client) {
  // Otherwise all who come before the first primary would share one trunk for good.
  const io::Deadline deadline = io::after(shared_.options.hold_timeout);
  while (!is_sized_) {
    if (client.socket.has_peer_closed()) return;
    if (io::now() >= deadline || io::is_cancelled())
      return turn_away(shared_, client.socket, spell(Farewell::no_primary));
    sized_.wait(std::min(deadline, io::after(std::chrono::seconds(1)))).ignore();
  }
  least_loaded_trunk().serve(client);
}

void TrunkGroup::cancel(CancelKey key, std::optional<StreamPlace> place) {
  if (!place) return trunks_.front()->cancel(key, std::nullopt);
  trunks_[place->trunk / shared_.environment.worker_count()]->cancel(key, place->stream);
}

void TrunkGroup::end_streams_between_transactions() {
  for (const std::unique_ptr<Trunk>& trunk : trunks_) trunk->end_streams_between_transactions();
}

}  // namespace spillway::gateway
