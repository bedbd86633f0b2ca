// RemoteTier is the primary's view of its memory nodes: who they are, which of them answer, and
// where a page should go. It remembers nothing about single pages. Any thread may call it, and only
// set_members() and flush() ever wait.
//   T1. A page's home is the first of its preferred nodes that answers in time. So the pages of a
//       failed node find new homes, and it gets them back when it returns.
//   T2. An operation that a node cannot take at once is not sent, and the caller is told (R4).
//   T3. A page's steady home is the first of its preferred nodes that is connected, and has not been late
//       for seconds on end. It is where the refill takes the page, so a hiccup moves nothing.
//   T4. A node that flaps is neither, until it has been steady for a while.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "memory/flap_damper.h"
#include "memory/link.h"
#include "memory/placement.h"
#include "memory/seating.h"

namespace spillway::memory {

class RemoteTier {
 public:
  RemoteTier(io::Environment& environment, ClusterId cluster, Epoch epoch, log::Lineage lineage,
             Listener& listener, const Seating& seating = {}, Tenure tenure = Tenure::owner);
  ~RemoteTier() { stop(); }

  // Afterwards the listener hears no more, and all nodes are down.
  void stop();
  Seating seating() const;  // Only after stop().

  void set_members(const std::vector<Member>& members);
  std::vector<MemberStatus> members() const;
  bool is_guest() const { return context_.tenure == Tenure::guest; }
  // For a guest. From now on its scans hold back only while they would slow the growth of that log.
  void watch_owner(std::function<Lsn()> end_of_log);
  bool has_members() const { return member_count_ > 0; }
  // Rises whenever a page's home may have changed.
  uint64_t changes() const { return context_.health_changes.value(); }
  // Rises after a page's steady home may have changed, or a node may have lost its copies.
  uint64_t layout_changes() const { return context_.layout_changes; }

  // Nobody if no node will have it.
  Holder home_of(PageId id) const;
  Holder steady_home_of(PageId id) const;
  // The node to ask for a page that the directory says `holder` has.
  Holder resolve(PageId id, Holder holder) const;
  // A holder whose node has restarted since is down.
  Health health_of(Holder holder) const;
  // By its last reply. It would then give up a page for each new one.
  bool is_full(Holder holder) const;
  uint64_t capacity_pages() const { return capacity_pages_; }  // Of all members, a moment ago.
  bool is_steady(Holder holder) const {
    return health_of(holder) != Health::down && link_in(holder.slot())->is_steady();
  }

  struct Connection {
    Holder holder;
    uint64_t serial;  // Rises whenever the node is connected anew.
  };
  std::vector<Connection> steady_connections() const;
  // Both take a holder that names a node.
  Occupancy occupancy_of(Holder holder) const { return link_in(holder.slot())->occupancy(); }
  io::Address address_of(Holder holder) const {
    return link_in(holder.slot())->address().value_or(io::Address());
  }

  // The listener hears of it if, and only if, this returns true. A fetch for a node that is late
  // already is not reported as overdue, so look at the node's health afterwards.
  bool submit(Holder holder, const Operation& operation);
  // The same for the fetch of a whole page that gives way to all others (O4 in memory/outbox.h).
  bool defer(Holder holder, const Operation& fetch);
  // For a caller who is about to submit many operations, in two steps.
  void preload(Holder holder) const {
    if (const Link* link = link_in(holder.slot())) link->outbox().preload();
  }
  void preload_further(Holder holder) const {
    if (const Link* link = link_in(holder.slot())) link->outbox().preload_ends();
  }
  void preload_home_of(PageId id) const { placement_.preload(id); }
  // Waits until the listener has heard the answer to all that has been submitted to the node so far.
  Status flush(Holder holder, io::Deadline deadline);

  void report(MetricsVisitor& visitor) const;

 private:
  struct Seat {
    NodeSlot slot{};
    std::optional<Member> member;  // Nothing after it has left. If it returns, so do its copies.
    FlapDamper damper;
  };

  Link* link_in(NodeSlot slot) const { return links_by_slot_[raw(slot)].load(std::memory_order_acquire); }
  Seat& add_seat(const SeatedNode& node);
  Seat* seat_for(const std::string& name);
  std::vector<Link*> seat_members(const std::vector<Member>& members);
  void keep_watch();

  // Under the membership's mutex.
  std::vector<NodeSlot> nodes_to_leave_out() const;
  void place_pages();
  void pace_links();
  void add_up_capacity();
  void damp_flapping();

  LinkContext context_;
  Placement placement_;
  std::array<std::atomic<Link*>, Holder::max_nodes + 1> links_by_slot_{};
  std::atomic<size_t> member_count_ = 0;
  std::atomic<uint64_t> capacity_pages_ = 0;

  mutable std::mutex membership_mutex_;
  std::map<std::string, Seat> seats_;
  std::vector<NodeSlot> left_out_;
  std::vector<std::unique_ptr<Link>> links_;

  io::TaskGroup tasks_;
};

}  // namespace spillway::memory
