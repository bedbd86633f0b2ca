#include "log/protocol/hearsay.h"

#include <algorithm>

namespace spillway::log {
namespace {

bool tells_more(const Recollection& known, const Ballot& own) {
  return known.concerns(own.membership, own.lineage) &&
         (known.keepers.is_newer_than(own.membership) || !own.holds(known.durable) ||
          !known.find_fork(own.membership, own.lineage).empty());
}

}  // namespace

void Hearsay::note(Testimony testimony, const Ballot& own) {
  if (!tells_more(testimony.known, own)) return;
  // All stores of one log say the same, but for how far each has read.
  const auto same = std::ranges::find_if(testimonies_, [&](const Testimony& other) {
    return other.known.keepers == testimony.known.keepers &&
           other.known.durable.timeline == testimony.known.durable.timeline &&
           other.signature.empty() == testimony.signature.empty();
  });
  if (same != testimonies_.end()) {
    if (same->known.durable.position > testimony.known.durable.position) testimony = std::move(*same);
    testimonies_.erase(same);
  }
  if (testimonies_.size() == max_testimonies) testimonies_.erase(testimonies_.begin());
  testimonies_.push_back(std::move(testimony));
}

const std::vector<Testimony>& Hearsay::beyond(const Ballot& own) {
  std::erase_if(testimonies_, [&](const Testimony& each) { return !tells_more(each.known, own); });
  return testimonies_;
}

}  // namespace spillway::log
