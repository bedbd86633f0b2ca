#include "pool/misses/other_pool_reader.h"

#include "pool/misses/recent_redo.h"

namespace spillway::pool {
namespace {

// Of the log. It bounds the redo that is applied under a page's latch.
constexpr uint64_t greatest_lag_bytes = 16 * MiB;

}  // namespace

void OtherPoolReader::stop() {
  if (nodes_) nodes_->stop();
}

void OtherPoolReader::set_members(const std::vector<memory::Member>& members) {
  if (members == members_) return;
  members_ = members;
  if (!nodes_) nodes_ = make_tier_(*this);
  has_nodes_ = true;
  nodes_->set_members(members);
}

// A page that a sound pool lacks is cold. The other pool has the same hot set, and would only add a round trip.
bool OtherPoolReader::is_own_pool_at_fault(PageId id, const Entry& entry) const {
  const memory::RemoteTier& own = parts_.remote;
  const memory::Holder holder = own.resolve(id, entry.holder);
  return own.health_of(holder == memory::Holder::nobody() ? own.steady_home_of(id) : holder) !=
             memory::Health::up ||
         is_refilling_();
}

bool OtherPoolReader::try_fetch(PageId id, const Entry& entry) {
  // Nobody waits for a scan's pages, and they would fill the link between the zones.
  if (!has_nodes_ || entry.residence.purpose() != Purpose::demand ||
      parts_.directory.withheld().contains(id, max_lsn) || !is_own_pool_at_fault(id, entry))
    return false;
  const memory::Holder node = nodes_->resolve(id, memory::Holder::presumed());
  if (nodes_->health_of(node) != memory::Health::up) return false;
  const Lsn needed = acceptable_versions(entry).oldest;
  const uint64_t durable = raw(parts_.tail.durable());
  const Lsn replayed{durable - std::min({durable, greatest_lag_bytes, parts_.tail.capacity_bytes() / 2})};
  const Lsn least = version_before_edits(parts_.tail, needed, replayed).value_or(no_lsn);
  // If the node turns late after this, the link reports the fetch as overdue.
  return nodes_->submit(node, {memory::Action::fetch, id, least, {}, FetchTag().packed()}) &&
         nodes_->health_of(node) == memory::Health::up;
}

void OtherPoolReader::on_answer(const memory::Operation& fetch, memory::Holder, memory::Outcome outcome,
                                Bytes copy) {
  if (outcome != memory::Outcome::done || !install(fetch, copy))
    loader_.go_on_to_storage(fetch.page);  // OP3.
}

bool OtherPoolReader::install(const memory::Operation& fetch, Bytes copy) {
  Frame* const frame = parts_.evictor.try_take_frame();
  if (frame == nullptr) {
    loader_.end_fetch_for_want_of_a_frame(fetch.page);
    return true;
  }
  const Credit credit =
      memory::read_copy(fetch, copy, frame->page) ? screen_.credit_of(frame->page, fetch) : Credit::refuted;
  if (credit != Credit::believed) {
    if (credit == Credit::unproven) parts_.counters.unproven_copies.add();
    parts_.frames.give_back(*frame);
    return false;
  }
  if (loader_.install_and_wake(fetch.page, fetch.version, *frame, Origin::memory_node) != Verdict::installed)
    return false;
  parts_.counters.remote_reads.add();
  reads_.add();
  return true;
}

}  // namespace spillway::pool
