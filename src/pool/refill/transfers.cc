#include "pool/refill/transfers.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;
using memory::Action;
using memory::Holder;

constexpr io::Duration longest_step = 1s;
// Pages a second for each node. It is 80 MB/s, on links that the log needs too.
constexpr uint64_t pace_between_zones = 5000;

}  // namespace

void Transfers::add(PageId id, const Stray& stray) {
  uint64_t& promised = promised_pages_[stray.home];
  if (!context_.displaces && promised >= room_on(parts_.remote, stray.home)) return;
  ++promised;
  Route route{parts_.remote.is_steady(stray.holder) ? stray.holder : Holder::nobody(), stray.home};
  const bool is_lost = route.old_holder == Holder::nobody();
  if (is_lost && other_pool_ != nullptr) route.twin = other_pool_->home_of(id);
  if (route.twin && broken_twins_.contains(*route.twin)) route.twin.reset();
  if (is_lost ? !route.twin : broken_routes_.contains(route)) route.stores = stores_of(id);
  std::vector<PageId>& ids = gathering_[route];
  ids.push_back(id);
  if (ids.size() == page::TransferOrder::max_pages) start(route, std::exchange(ids, {}));
}

size_t Transfers::stores_of(PageId id) {
  if (id < last_location_.first || id >= last_location_.end) {
    page::PageSource::Location location = parts_.storage.locate(id);
    const size_t index = std::ranges::find(store_lists_, location.stores) - store_lists_.begin();
    if (index == store_lists_.size()) store_lists_.push_back(std::move(location.stores));
    // The stores may change meanwhile, so this is not kept for long.
    last_location_ = {id, std::min(location.end, id + Versions::pages_per_range), index};
  }
  return last_location_.stores;
}

void Transfers::finish() {
  do {
    for (const PageId id : std::exchange(to_reroute_, {})) {
      if (const std::optional<Stray> stray = find_stray(parts_, id)) add(id, *stray);
    }
    for (auto& [route, ids] : std::exchange(gathering_, {})) {
      if (!ids.empty()) start(route, std::move(ids));
    }
    tasks_.join();
  } while (!to_reroute_.empty() && !io::is_cancelled());
}

void Transfers::start(const Route& route, std::vector<PageId> ids) {
  Batch batch{route, std::move(ids),
              route.stores
                  ? store_lists_[*route.stores]
                  : std::vector{route.twin ? *route.twin : parts_.remote.address_of(route.old_holder)}};
  Result<io::Address> source = reserve_source(batch);
  if (!source.ok()) {
    failure_ = source.status();
    promised_pages_[route.home] -= batch.ids.size();
    return;
  }
  batch.source = *std::move(source);
  tasks_.spawn([this, batch = std::move(batch)]() mutable {
    if (Status outcome = transfer(batch); !outcome.ok()) failure_ = std::move(outcome);
    promised_pages_[batch.route.home] -= batch.ids.size();
    release_source(batch);
  });
}

Result<io::Address> Transfers::reserve_source(const Batch& batch) {
  const auto may_go = [&] {
    // One walk finds both kinds. After a node has crashed and returned, its lost pages would otherwise queue
    // behind those that only move back from its substitutes.
    const bool holds_up_lost_pages = !batch.route.twin && tasks_.size() > batches_in_window_;
    return !is_windowed(batch.route) || holds_up_lost_pages || batches_in_window_ < window_.batches();
  };
  // Unbounded: each step of a batch has a deadline.
  RETURN_IF_ERROR(window_opened_.wait_until(io::no_deadline, may_go));
  // Unbounded: each order that holds a source has a deadline.
  Result<io::Address> source = sources_of(batch.route).reserve(batch.sources, io::no_deadline);
  if (source.ok() && is_windowed(batch.route)) ++batches_in_window_;
  return source;
}

void Transfers::release_source(const Batch& batch) {
  sources_of(batch.route).release(batch.source);
  if (!is_windowed(batch.route)) return;
  --batches_in_window_;
  window_opened_.notify();
}

io::Instant Transfers::book_turn(const io::Address& node, const Batch& batch) {
  const uint64_t pace =
      batch.route.twin ? std::min(context_.pages_per_second, pace_between_zones) : context_.pages_per_second;
  io::Instant& next_turn = next_turns_[node];
  const io::Instant turn = std::max(next_turn, io::now());
  next_turn = turn + io::Duration(1s) * batch.ids.size() / pace;
  return turn;
}

Status Transfers::transfer(Batch& batch) {
  const Route& route = batch.route;
  page::TransferOrder order{.ticket = page::Ticket{context_.environment.random()},
                            .destination = parts_.remote.address_of(route.home)};
  RETURN_IF_ERROR(
      io::sleep_until(std::max(book_turn(batch.source, batch), book_turn(order.destination, batch))));
  RETURN_IF_ERROR(check_that_it_answers(route.home));
  if (!route.stores && !route.twin) RETURN_IF_ERROR(check_that_it_answers(route.old_holder));
  if (const Status checked = check_path(batch, order); !checked.ok()) {
    if (route.stores) return checked;
    broken_routes_.insert(route);
    if (route.twin) broken_twins_.insert(*route.twin);
    to_reroute_.insert(to_reroute_.end(), batch.ids.begin(), batch.ids.end());
    return {};
  }

  Status outcome = announce(batch, order);
  if (order.pages.empty()) return outcome;
  const io::Instant ordered_at = io::now();
  if (outcome.ok()) outcome = give_order(batch, order);
  if (outcome.ok() && is_windowed(route)) window_.on_delivery(io::now() - ordered_at);
  if (!outcome.ok() && route.twin) broken_twins_.insert(*route.twin);
  if (!outcome.ok()) working_paths_.erase({batch.source, order.destination});
  const Status settled = settle(route, order.pages);
  if (route.old_holder != Holder::nobody()) release_old_holder(route, order.pages);
  return outcome.ok() ? settled : outcome;
}

// A node that is late may be frozen, and then its pages had better stay where they are. But it may also be
// late because whole pages from storage fill the primary's link, and that lasts until the refill has ended.
Status Transfers::check_that_it_answers(Holder node) {
  memory::RemoteTier& remote = parts_.remote;
  if (remote.health_of(node) == memory::Health::up) return {};
  if (remote.is_steady(node) && remote.flush(node, io::after(longest_step)).ok()) return {};
  return error(Code::unavailable, "memory node {} does not answer", remote.address_of(node));
}

Status Transfers::check_path(Batch& batch, const page::TransferOrder& empty_order) {
  if (batch.route.twin && broken_twins_.contains(*batch.route.twin))
    return error(Code::unavailable, "memory node {} of the other pool does not deliver", batch.source);
  if (working_paths_.contains({batch.source, empty_order.destination})) return {};
  RETURN_IF_ERROR(give_order(batch, empty_order));
  working_paths_.emplace(batch.source, empty_order.destination);
  return {};
}

Status Transfers::announce(const Batch& batch, page::TransferOrder& order) {
  const Route& route = batch.route;
  memory::RemoteTier& remote = parts_.remote;
  const memory::Announcement announcement{order.ticket, route.old_holder};
  Lsn newest = no_lsn;
  for (const PageId id : batch.ids) {
    Entry& entry = parts_.directory[id];
    const std::lock_guard lock(entry.latch);
    const Lsn version = version_to_keep(entry);
    const Holder holder = entry.holder;
    // While the batch gathered, an eviction may have taken the page somewhere, or it may have been freed.
    if (version == no_lsn || (remote.is_steady(holder) ? holder : Holder::nobody()) != route.old_holder)
      continue;
    if (parts_.directory.withheld().contains(id, version)) continue;  // It has been used again since.
    if (!remote.submit(route.home, {Action::await, id, version, bytes_of(announcement)})) {
      return error(Code::overloaded, "memory node {} is behind with its requests", order.destination);
    }
    if (route.old_holder != Holder::nobody()) context_.forwarder.old_holders().add(id, route.old_holder);
    entry.holder = route.home;
    order.pages.push_back({id, version});
    newest = std::max(newest, version);
  }
  // The pages must not overtake their announcement.
  const io::Deadline deadline = io::after(longest_step);
  RETURN_IF_ERROR(remote.flush(route.home, deadline));
  // TF1. The old holder has been sent all the redo that the home was not, and must have applied it.
  if (!route.stores && !route.twin) return remote.flush(route.old_holder, deadline);
  return parts_.tail.wait_durable(newest, deadline);
}

// Another store is tried at once, since the pages have no usable copy until the batch is settled.
Status Transfers::give_order(Batch& batch, const page::TransferOrder& order) {
  Sources& sources = sources_of(batch.route);
  const Status outcome = sources.give_order(batch.source, order);
  if (outcome.ok() || parts_.remote.health_of(batch.route.home) != memory::Health::up) return outcome;
  std::erase(batch.sources, batch.source);
  const Result<io::Address> another = sources.reserve(batch.sources, io::after(longest_step));
  if (!another.ok()) return outcome;
  sources.release(std::exchange(batch.source, *another));
  return sources.give_order(batch.source, order);
}

Status Transfers::settle(const Route& route, std::span<const page::WantedPage> pages) {
  memory::RemoteTier& remote = parts_.remote;
  bool has_asked_about_all = true;
  for (const auto& [id, announced] : pages) {
    Entry& entry = parts_.directory[id];
    const std::shared_lock lock(entry.latch);
    // If some redo has yet to be forwarded, the home will notice a gap by itself when that comes.
    const Lsn version = version_to_keep(entry);
    const bool is_held = entry.holder == route.home && version < context_.forwarder.position();
    has_asked_about_all &= remote.submit(route.home, {Action::probe, id, is_held ? version : no_lsn});
  }
  const Status settled = has_asked_about_all ? remote.flush(route.home, io::after(longest_step))
                                             : error(Code::unavailable, "a memory node left in mid-transfer");
  for (const page::WantedPage& page : pages) {
    Holder holder = route.home;
    std::atomic<Holder>& believed = parts_.directory[page.id].holder;
    if (settled.ok() && believed == holder) parts_.counters.refilled_pages.add();
    if (!settled.ok() && believed.compare_exchange_strong(holder, Holder::nobody())) {
      parts_.counters.lost_copies.add();
    }
  }
  return settled;
}

// The home answers in order. So each fetch that it has passed on is in the old holder's outbox by now, ahead
// of the drop.
void Transfers::release_old_holder(const Route& route, std::span<const page::WantedPage> pages) {
  for (const page::WantedPage& page : pages) {
    context_.forwarder.old_holders().remove(page.id);
    Entry& entry = parts_.directory[page.id];
    const std::shared_lock lock(entry.latch);
    if (entry.holder != route.old_holder)
      parts_.remote.submit(route.old_holder, {Action::drop, page.id, parts_.tail.durable()});
  }
}

}  // namespace spillway::pool
