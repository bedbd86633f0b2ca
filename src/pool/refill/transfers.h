// Transfers takes pages to their homes in batches, without any of them passing through the primary (R13).
// One task calls it. A batch goes from one source to one memory node, in three steps:
//
//   announce   The home is told to await each page, and becomes its holder. So from then on it is sent
//              the page's redo, which it keeps until the page is there. An old holder goes on getting the
//              redo too, and serves the fetches meanwhile.
//   order      The source sends the pages: the old holder if it has them, or else a store.
//              With TF6, a node of another zone's pool comes before the stores.
//   settle     The home is asked about each page. If it lacks one, that page has no holder again. Only
//              then is the old holder told to drop its copy.
//
//   TF1. Every record of a page is in the copy that the source sends, or is forwarded to the home, or both.
//        The version that a store is asked for is read under the latch under which the holder changes.
//   TF2. Only durable versions are ordered (R1). No copy is trusted for having been transferred (R2).
//   TF3. A batch that fails at any step leaves its pages without a holder, and nothing else behind.
//   TF4. No node sends or receives more than its pace, or is sent more than it has room for.
//   TF5. No page is announced before its source has shown that it can reach the home. So a firewall between
//        the two costs no copy. If it lies between two memory nodes, the pages come from the stores.
//   TF6. The copy in another pool may be missing, or lack redo that the home will not be sent. The home then
//        gives it up like any stale copy, and the next sweep asks a store.
//   TF7. Nobody waits for pages that merely move within a pool, or that a standby takes from the primary's.
//        Those go only as fast as a CongestionWindow allows.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "pool/eviction/forwarder.h"
#include "pool/refill/census.h"
#include "pool/refill/congestion_window.h"
#include "pool/refill/other_pool.h"
#include "pool/refill/sources.h"

namespace spillway::pool {

class Transfers {
 public:
  struct Context {
    io::Environment& environment;
    Loader::Parts parts;
    Forwarder& forwarder;
    ClusterId cluster;
    uint64_t pages_per_second;  // For each node.
    bool is_standby = false;
    bool displaces = false;  // A full home takes the pages all the same, and gives up colder ones.
  };

  explicit Transfers(const Context& context, const OtherPool* other_pool = nullptr)
      : context_(context),
        other_pool_(other_pool),
        parts_(context.parts),
        stores_(context.environment, context.cluster, io::Service::transfer_from_store),
        old_holders_(context.environment, context.cluster, io::Service::transfer_from_memory),
        tasks_(context.environment) {}

  // It waits while the sources are busy. It does nothing if the home has no room.
  void add(PageId id, const Stray& stray);
  // Starts the batches that are not full, and waits for all.
  void finish();
  // Why the last batch that failed did so, if any did.
  const Status& failure() const { return failure_; }

 private:
  struct Route {
    memory::Holder old_holder;  // Nobody, if the pages are lost.
    memory::Holder home;
    std::optional<size_t> stores;     // An index into store_lists_, unless a memory node is the source.
    std::optional<io::Address> twin;  // The node of the other pool, if that is the source.

    auto operator<=>(const Route&) const = default;
  };
  struct Batch {
    Route route;
    std::vector<PageId> ids;
    std::vector<io::Address> sources;  // Any of them will do.
    io::Address source;                // The one that is reserved.
  };

  Sources& sources_of(const Route& route) { return route.stores ? stores_ : old_holders_; }
  bool is_windowed(const Route& route) const { return !route.stores && (!route.twin || context_.is_standby); }
  Result<io::Address> reserve_source(const Batch& batch);
  void release_source(const Batch& batch);
  size_t stores_of(PageId id);
  void start(const Route& route, std::vector<PageId> ids);
  io::Instant book_turn(const io::Address& node, const Batch& batch);
  Status transfer(Batch& batch);
  Status check_that_it_answers(memory::Holder node);
  Status check_path(Batch& batch, const page::TransferOrder& empty_order);
  Status announce(const Batch& batch, page::TransferOrder& order);
  Status give_order(Batch& batch, const page::TransferOrder& order);
  Status settle(const Route& route, std::span<const page::WantedPage> pages);
  void release_old_holder(const Route& route, std::span<const page::WantedPage> pages);

  const Context context_;
  const OtherPool* const other_pool_;
  const Loader::Parts& parts_;
  Sources stores_;
  Sources old_holders_;
  std::map<Route, std::vector<PageId>> gathering_;
  std::map<memory::Holder, uint64_t> promised_pages_;  // Gathered or under way, by their homes.
  std::map<io::Address, io::Instant> next_turns_;
  std::set<std::pair<io::Address, io::Address>> working_paths_;  // From a source to a home.
  std::set<Route> broken_routes_;                                // Between two memory nodes.
  std::set<io::Address> broken_twins_;
  std::vector<PageId> to_reroute_;  // From the batches that were made before such a route was known.
  std::vector<std::vector<io::Address>> store_lists_;  // At most one for each shard of each placement.
  struct {
    PageId first{};
    PageId end{};
    size_t stores = 0;
  } last_location_;
  CongestionWindow window_;
  size_t batches_in_window_ = 0;
  io::Signal window_opened_;
  Status failure_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
