#include "storage/backup/archiving/peer_watch.h"

#include <algorithm>
#include <ranges>

#include "storage/backup/format/fields.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_between_questions = 1s;
// A reply that took longer would make this keeper's clock seem ahead.
constexpr io::Duration slowest_reading = clocks_may_differ_by / 2;
// A keeper that has been silent for so much longer than another may have been set right, or have drifted.
constexpr io::Duration reading_counts_for = 10s;
// It refuses a request that it does not know, and logs a warning each time.
constexpr io::Duration earlier_version_spared_for = 1min;

uint32_t seconds_if_wrong(io::Duration difference) {
  if (difference <= clocks_may_differ_by) return 0;
  return std::min<int64_t>(std::chrono::ceil<std::chrono::seconds>(difference).count(), UINT32_MAX);
}

}  // namespace

void PeerWatch::run() {
  do {
    io::TaskGroup questions(environment_);
    for (const io::Address& peer : feed_.peers()) {
      questions.spawn([this, peer] {
        links_.ask(peer, [&](PeerLink& link) { return ask(peer, link); }).ignore();  // Its last word stands.
      });
    }
    questions.join();
  } while (io::sleep_for(time_between_questions).ok());
  links_.hang_up();
}

Status PeerWatch::ask(const io::Address& peer, PeerLink& link) {
  const io::Instant asked_at = io::now();
  ASSIGN_OR_RETURN(const io::WallTime time, link.read_clock());
  if (const io::Instant now = io::now(); now - asked_at <= slowest_reading)
    clocks_[peer] = {within_reason(time), now};
  if (io::now() < spared_until_[peer]) return {};
  const Result<log::TimelinePoint> archived = link.read_archived();
  if (archived.status().is(Code::unavailable)) spared_until_[peer] = io::after(earlier_version_spared_for);
  RETURN_IF_ERROR(archived.status());
  if (archived->position != no_lsn) archived_[peer] = *archived;
  return {};
}

void PeerWatch::recall(const KeeperNote& note, log::TimelineId timeline) {
  for (const KeeperNote::Peer& peer : note.peers)
    archived_.try_emplace(peer.address, log::TimelinePoint{.timeline = timeline, .position = peer.archived});
}

ClockError PeerWatch::clock_error() const {
  if (clocks_.empty()) return {};
  const io::Instant newest = std::ranges::max(clocks_ | std::views::values, {}, &Clock::read_at).read_at;
  const io::Instant now = io::now();
  const io::WallTime own = io::wall_time();
  if (io::now() - now > slowest_reading) return {};  // The process was held up between the two.
  io::WallTime earliest = io::WallTime::max();
  io::WallTime latest = io::WallTime::min();
  for (const auto& [time, read_at] : clocks_ | std::views::values) {
    if (newest - read_at > reading_counts_for) continue;
    earliest = std::min(earliest, time + (now - read_at));  // PW1.
    latest = std::max(latest, time + (now - read_at));
  }
  return {seconds_if_wrong(earliest - own), seconds_if_wrong(own - latest)};
}

std::vector<KeeperNote::Peer> PeerWatch::peers(Lsn at_most) const {
  const log::Lineage lineage = feed_.lineage();
  std::vector<KeeperNote::Peer> peers;
  for (const io::Address& peer : feed_.peers()) {
    const auto found = archived_.find(peer);
    const log::TimelinePoint point = found == archived_.end() ? log::TimelinePoint() : found->second;
    peers.push_back({peer, std::min({point.position, lineage.end_of(point.timeline), at_most})});
  }
  return peers;
}

}  // namespace spillway::storage
