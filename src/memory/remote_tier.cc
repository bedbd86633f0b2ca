#include "memory/remote_tier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "memory/guest_throttle.h"
#include "memory/pace.h"
#include "page/page.h"

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

constexpr size_t total_backlog_bytes = 64 * MiB;
// That is 4 MiB, so scans can read over a gigabyte a second even if a round trip takes 1.5 ms.
constexpr size_t total_deferred_fetches = 256;
// 200 MB a second from each node. See journal/standby-reads.md.
constexpr io::Duration time_per_page_of_a_guests_scan = 80us;
constexpr io::Duration watch_period = 50ms;

template <typename T>
T lower_median(std::vector<T> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

RemoteTier::RemoteTier(io::Environment& environment, ClusterId cluster, Epoch epoch, log::Lineage lineage,
                       Listener& listener, const Seating& seating, Tenure tenure)
    : context_{environment, listener, cluster, epoch, std::move(lineage), tenure}, tasks_(environment) {
  for (const SeatedNode& node : seating) add_seat(node);
  tasks_.spawn([this] { keep_watch(); });
}

void RemoteTier::stop() {
  tasks_.cancel_and_join();
  for (const auto& link : links_) link->stop();
}

Seating RemoteTier::seating() const {
  Seating seating(links_.size());
  for (const auto& [name, seat] : seats_) {
    const Link& link = *link_in(seat.slot);
    seating[raw(seat.slot) - 1] = {name, link.holder(), link.incarnation()};
  }
  return seating;
}

void RemoteTier::set_members(const std::vector<Member>& members) {
  const io::Deadline deadline = io::after(100ms);
  for (Link* link : seat_members(members)) link->wait_for_first_attempt(deadline).ignore();
}

std::vector<Link*> RemoteTier::seat_members(const std::vector<Member>& members) {
  const std::lock_guard lock(membership_mutex_);
  for (auto& [name, seat] : seats_) {
    if (std::ranges::find(members, name, &Member::name) != members.end()) continue;
    seat.member.reset();
    link_in(seat.slot)->set_address(std::nullopt);
  }
  std::vector<Link*> seated;

  for (const Member& member : members) {
    Seat* seat = seat_for(member.name);
    if (seat == nullptr) {
      spdlog::error("memory node {} is not used: {} is the most", member.name, Holder::max_nodes);
      continue;
    }
    seat->member = member;
    Link* link = seated.emplace_back(link_in(seat->slot));
    link->set_limits({.backlog_bytes = std::clamp(total_backlog_bytes / members.size(), 512 * KiB, 16 * MiB),
                      .deferred_fetches = std::clamp<size_t>(total_deferred_fetches / members.size(), 4, 32),
                      .time_per_deferred_fetch = is_guest() ? time_per_page_of_a_guests_scan : 0us});
    link->set_address(member.address);
  }
  place_pages();
  member_count_ = seated.size();
  return seated;
}

// A page's few preferences get it past a few dead nodes at once. Only when they might all be dead
// is it worth the time to make them anew. That changes no other page's home (H3).
std::vector<NodeSlot> RemoteTier::nodes_to_leave_out() const {
  std::vector<NodeSlot> down;
  for (const auto& [name, seat] : seats_) {
    if (seat.member && !link_in(seat.slot)->is_steady()) down.push_back(seat.slot);
  }
  if (down.size() < Placement::Preferences().size()) down.clear();
  // As if it were draining. Once it has gone, it is left out until it is back.
  for (const auto& [name, seat] : seats_) {
    if (seat.member && link_in(seat.slot)->occupancy().is_leaving != 0) down.push_back(seat.slot);
  }
  return down;
}

void RemoteTier::place_pages() {
  std::vector<Placement::Candidate> homes;
  for (const auto& [name, seat] : seats_) {
    if (!seat.member || seat.member->draining || std::ranges::count(left_out_, seat.slot) > 0) continue;
    homes.push_back({seat.slot, name, seat.member->capacity_bytes});
  }
  placement_.rebuild(homes);
  context_.health_changes.add();
  ++context_.layout_changes;
}

RemoteTier::Seat& RemoteTier::add_seat(const SeatedNode& node) {
  const NodeSlot slot = node.holder.slot();
  links_.push_back(std::make_unique<Link>(context_, node.holder, node.incarnation, /*worker=*/raw(slot)));
  links_by_slot_[raw(slot)] = links_.back().get();
  return seats_[node.name] = {.slot = slot};
}

RemoteTier::Seat* RemoteTier::seat_for(const std::string& name) {
  if (const auto found = seats_.find(name); found != seats_.end()) return &found->second;
  if (links_.size() < Holder::max_nodes) {
    const NodeSlot slot{static_cast<uint16_t>(links_.size() + 1)};
    return &add_seat({name, Holder(slot, 0)});
  }
  const auto vacant = std::ranges::find_if(seats_, [](const auto& named) { return !named.second.member; });
  if (vacant == seats_.end()) return nullptr;
  return &(seats_[name] = seats_.extract(vacant).mapped());
}

std::vector<MemberStatus> RemoteTier::members() const {
  const std::lock_guard lock(membership_mutex_);
  std::vector<MemberStatus> statuses;
  for (const auto& [name, seat] : seats_) {
    const Link& link = *link_in(seat.slot);
    if (seat.member)
      statuses.push_back({*seat.member, link.health(), link.occupancy().held_pages,
                          link.health() == Health::late && !link.is_steady(), link.is_silent()});
  }
  return statuses;
}

Holder RemoteTier::home_of(PageId id) const {
  Holder first_late = Holder::nobody();
  for (const NodeSlot slot : placement_.preferences(id)) {
    const Link* link = link_in(slot);
    const Health health = link != nullptr ? link->health() : Health::down;
    if (health == Health::up) return link->holder();
    if (health == Health::late && first_late == Holder::nobody()) first_late = link->holder();
  }
  return first_late;
}

Holder RemoteTier::steady_home_of(PageId id) const {
  for (const NodeSlot slot : placement_.preferences(id)) {
    const Link* link = link_in(slot);
    if (link != nullptr && link->is_steady()) return link->holder();
  }
  return Holder::nobody();
}

std::vector<RemoteTier::Connection> RemoteTier::steady_connections() const {
  const std::lock_guard lock(membership_mutex_);
  std::vector<Connection> connections;
  for (const auto& link : links_) {
    if (link->is_steady()) connections.push_back({link->holder(), link->connections()});
  }
  return connections;
}

Holder RemoteTier::resolve(PageId id, Holder holder) const {
  if (holder != Holder::presumed()) return holder;
  for (const NodeSlot slot : placement_.preferences(id)) {
    const Link* link = link_in(slot);
    if (link != nullptr && link->health() != Health::down) return link->holder();
  }
  return Holder::nobody();
}

Health RemoteTier::health_of(Holder holder) const {
  const Link* link = link_in(holder.slot());
  return link != nullptr && link->holder() == holder ? link->health() : Health::down;
}

bool RemoteTier::submit(Holder holder, const Operation& operation) {
  Link* link = link_in(holder.slot());
  return link != nullptr && link->holder() == holder && link->submit(operation);
}

bool RemoteTier::is_full(Holder holder) const {
  const Link* const link = link_in(holder.slot());
  return link != nullptr && link->occupancy().held_pages >= link->occupancy().capacity_pages;
}

bool RemoteTier::defer(Holder holder, const Operation& fetch) {
  Link* link = link_in(holder.slot());
  return link != nullptr && link->holder() == holder && link->defer(fetch);
}

Status RemoteTier::flush(Holder holder, io::Deadline deadline) {
  if (health_of(holder) == Health::down) return error(Code::unavailable, "the memory node is down");
  return link_in(holder.slot())->flush(deadline);
}

void RemoteTier::keep_watch() {
  while (io::sleep_for(watch_period).ok()) {
    const std::lock_guard lock(membership_mutex_);
    pace_links();
    add_up_capacity();
    damp_flapping();
    std::vector<NodeSlot> left_out = nodes_to_leave_out();
    if (left_out == left_out_) continue;
    left_out_ = std::move(left_out);
    place_pages();
  }
}

void RemoteTier::watch_owner(std::function<Lsn()> end_of_log) {
  tasks_.spawn([this, end_of_log = std::move(end_of_log)] {
    GuestThrottle throttle;
    Lsn end = end_of_log();
    for (io::Instant time = io::now(); io::sleep_for(watch_period).ok();) {
      const io::Instant last_time = std::exchange(time, io::now());
      const Lsn last_end = std::exchange(end, end_of_log());
      throttle.on_tick(time - last_time, end - last_end, context_.has_scanned.exchange(false));
      context_.holds_scans_back = throttle.holds_back();
    }
  });
}

void RemoteTier::pace_links() {
  std::vector<io::Duration> round_trips;
  std::vector<double> stalled_shares;
  for (const auto& link : links_) {
    if (link->health() == Health::down) continue;
    round_trips.push_back(link->round_trip());
    stalled_shares.push_back(link->stalled_share());
  }
  if (round_trips.empty()) return;
  context_.typical_stalled_share = lower_median(std::move(stalled_shares));
  const io::Duration median = lower_median(round_trips);
  context_.typical_round_trip = median;
  context_.send_interval = send_interval_for(median, round_trips.size());
}

void RemoteTier::add_up_capacity() {
  uint64_t pages = 0;
  for (const auto& [name, seat] : seats_)
    pages += seat.member ? link_in(seat.slot)->occupancy().capacity_pages : 0;
  capacity_pages_ = pages;
}

void RemoteTier::damp_flapping() {
  std::vector<double> penalties;
  for (const auto& [name, seat] : seats_) {
    if (seat.member) penalties.push_back(seat.damper.penalty());
  }
  if (penalties.empty()) return;
  const double typical = lower_median(std::move(penalties));
  for (auto& [name, seat] : seats_) {
    Link& link = *link_in(seat.slot);
    const bool was_flapping = seat.damper.is_flapping();
    seat.damper.judge(io::now(), link.penalties(), typical);
    link.set_flapping(seat.damper.is_flapping());
    if (seat.damper.is_flapping() && !was_flapping)
      spdlog::warn("memory node {} keeps coming and going, and is left out until it is steady", name);
  }
}

void RemoteTier::report(MetricsVisitor& visitor) const {
  visitor.counter("remote_requests_total", "Messages to memory nodes", context_.requests.value());
  visitor.counter("remote_sent_bytes_total", "Bytes to memory nodes", context_.sent_bytes.value());
  visitor.counter("remote_received_bytes_total", "Bytes from memory nodes", context_.received_bytes.value());
  visitor.counter("remote_health_changes_total", "Times that a memory node came, went or was late",
                  changes());
  visitor.histogram("remote_round_trip_seconds", "Of requests to memory nodes", context_.round_trips);

  const std::vector<MemberStatus> statuses = members();
  for (const MemberStatus& status : statuses) {
    visitor.gauge("remote_node_health", "A memory node is 0 down, 1 late or 2 up", raw(status.health),
                  {{"node", status.member.name}});
  }
  for (const MemberStatus& status : statuses) {
    visitor.gauge("remote_node_held_bytes", "Pages on a memory node, by its last reply",
                  static_cast<double>(status.held_pages * page::page_bytes), {{"node", status.member.name}});
  }
  size_t backlog_bytes = 0;
  for (const auto& link : links_by_slot_) backlog_bytes += link != nullptr ? link.load()->backlog_bytes() : 0;
  visitor.gauge("remote_backlog_bytes", "Operations that memory nodes have yet to answer",
                static_cast<double>(backlog_bytes));
}

}  // namespace spillway::memory
