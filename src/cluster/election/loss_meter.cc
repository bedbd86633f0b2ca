#include "cluster/election/loss_meter.h"

#include <algorithm>
#include <vector>

namespace spillway::cluster {
namespace {

// A peer that has vanished is sent a few segments again and again, and an idle link says little.
constexpr uint64_t fewest_delivered_segments = 50;
constexpr uint64_t fewest_telling_losses = 5;
constexpr double worrying_typical_loss = 0.004;
constexpr double worrying_loss_to_one_peer = 0.02;

}  // namespace

void LossMeter::note(io::Instant now, std::map<io::Address, io::SegmentCounts> since_last_time) {
  for (const auto& [peer, counts] : since_last_time) total_ += counts;
  samples_.emplace_back(now, std::move(since_last_time));
  while (now - samples_.front().first >= window) samples_.pop_front();

  std::map<io::Address, io::SegmentCounts> sums;
  for (const auto& [time, sample] : samples_) {
    for (const auto& [peer, counts] : sample) sums[peer] += counts;
  }
  loss_ = {};
  std::vector<double> shares;
  for (const auto& [peer, counts] : sums) {
    if (counts.sent < counts.lost + fewest_delivered_segments) continue;
    const double share =
        shares.emplace_back(static_cast<double>(counts.lost) / static_cast<double>(counts.sent));
    loss_.mean += share;
    if (counts.lost >= fewest_telling_losses && share > loss_.worst)
      std::tie(loss_.worst, loss_.worst_peer) = std::tie(share, peer);
  }
  if (shares.empty()) return;
  loss_.mean /= static_cast<double>(shares.size());
  std::ranges::sort(shares);
  if (loss_.worst > 0) loss_.typical = shares[(shares.size() - 1) / 2];
}

std::string LossMeter::trouble() const {
  if (loss_.typical >= worrying_typical_loss)
    return fmt::format("has to resend {:.1f}% of its packets to other nodes; look at its link",
                       100 * loss_.typical);
  if (loss_.worst < worrying_loss_to_one_peer) return "";
  return fmt::format("has to resend {:.1f}% of its packets to {}; look at the network between them",
                     100 * loss_.worst, loss_.worst_peer);
}

void LossMeter::report(MetricsVisitor& visitor) const {
  visitor.counter("packets_sent_total", "TCP segments with data, on the connections that this node has made",
                  total_.sent);
  visitor.counter("packets_lost_total", "Those that it had to send again", total_.lost);
}

}  // namespace spillway::cluster
