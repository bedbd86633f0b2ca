#include "storage/backup/verify.h"

#include <set>

#include "base/checksum.h"
#include "storage/backup/compare_logs.h"
#include "storage/backup/log_end.h"
#include "storage/repair/peers.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_to_catch_up = 5s;
constexpr io::Duration time_between_lines = 1s;

struct PageSum {
  Lsn version = no_lsn;
  uint32_t checksum = 0;
};

struct Copy {
  io::Address store;
  std::vector<PageSum> pages;
  Status status;
};

class Verifier {
 public:
  Verifier(io::Environment& environment, ClusterId cluster, const Layout& layout, Lsn position)
      : environment_(environment), cluster_(cluster), layout_(layout), position_(position) {}

  Result<ReplicaReport> run(const std::vector<io::Address>& keepers, const ShowProgress& show) {
    RETURN_IF_ERROR(learn_placement(keepers));
    StoreSet holders;
    for (const Placement::Holders& shard : placement_.shards) holders = holders | shard.current;
    for (const io::Address& store : placement_.is_spread() ? placement_.addresses(holders) : keepers) {
      list(store);
    }
    io::Instant next_line;
    for (size_t done = 0; const ExtentId extent : extents_) {
      if (io::now() >= next_line) {
        show(fmt::format("comparing copies: {} of {} extents", done, extents_.size()));
        next_line = io::after(time_between_lines);
      }
      compare(extent, read_copies(extent, holders_of(extent, keepers)));
      ++done;
    }
    return std::move(report_);
  }

 private:
  Status learn_placement(const std::vector<io::Address>& keepers) {
    Peers peers(environment_, cluster_);
    return patiently([&] {
      return peers.ask_any(keepers, [&](PeerLink& link) -> Status {
        ASSIGN_OR_RETURN(placement_, link.read_placement(position_));
        return {};
      });
    });
  }

  void list(const io::Address& store) {
    Peers& peer = links_.try_emplace(store, environment_, cluster_).first->second;
    const Status status = patiently([&] {
      return peer.ask(store, [&](PeerLink& link) -> Status {
        ASSIGN_OR_RETURN(const ExtentList list, link.list_extents(position_));
        extents_.insert(list.extents.begin(), list.extents.end());
        return {};
      });
    });
    if (status.ok()) return;
    report_.problems.push_back(fmt::format("could not check {}", status.message()));
    links_.erase(store);
  }

  template <typename Attempt>
  static Status patiently(Attempt attempt) {
    const io::Deadline deadline = io::after(time_to_catch_up);
    Status status = attempt();
    while (!status.ok() && io::now() < deadline && io::sleep_for(100ms).ok()) status = attempt();
    return status;
  }

  std::vector<io::Address> holders_of(ExtentId extent, const std::vector<io::Address>& keepers) const {
    auto holders =
        placement_.is_spread() ? placement_.addresses(placement_.shards[shard_of(extent)].current) : keepers;
    std::erase_if(holders, [&](const io::Address& store) { return !links_.contains(store); });
    return holders;
  }

  std::vector<Copy> read_copies(ExtentId extent, const std::vector<io::Address>& holders) {
    std::vector<Copy> copies;
    for (const io::Address& store : holders) {
      copies.push_back({store, std::vector<PageSum>(layout_.extent_pages)});
    }
    io::TaskGroup readers(environment_);
    for (Copy& copy : copies) {
      readers.spawn([&] {
        copy.status = links_.at(copy.store).ask(copy.store, [&](PeerLink& link) {
          return link.copy_extent(extent, position_, Haste::none, layout_,
                                  [&](const page::Page& page, Bytes) {
                                    copy.pages[layout_.slot_of(page.id())] = sum_of(page);
                                    return Status();
                                  });
        });
      });
    }
    readers.join();
    for (const Copy& copy : copies) {
      if (!copy.status.ok()) {
        report_.problems.push_back(fmt::format("extent {} on {}", extent, copy.status.message()));
      }
    }
    std::erase_if(copies, [](const Copy& copy) { return !copy.status.ok(); });
    return copies;
  }

  static PageSum sum_of(const page::Page& page) {
    uint32_t checksum = crc32c(page.fences().upper, crc32c(page.fences().lower));
    for (size_t i = 0; i < page.size(); ++i) checksum = crc32c(page.value(i), crc32c(page.key(i), checksum));
    return {page.lsn(), checksum};
  }

  // Copies may differ only by changes that were made after the check began.
  bool agree(const PageSum& one, const PageSum& other) const {
    return one.version == other.version ? one.checksum == other.checksum
                                        : std::max(one.version, other.version) > position_;
  }

  void compare(ExtentId extent, const std::vector<Copy>& copies) {
    bool has_complained = false;
    for (Slot slot = 0; slot < layout_.extent_pages; ++slot) {
      const auto has_page = [slot](const Copy& copy) { return copy.pages[slot].version != no_lsn; };
      report_.pages += std::ranges::any_of(copies, has_page);
      report_.copies += std::ranges::count_if(copies, has_page);
      for (size_t i = 0; i < copies.size() && !has_complained; ++i) {
        const Copy& next = copies[(i + 1) % copies.size()];
        has_complained = !agree(copies[i].pages[slot], next.pages[slot]);
        if (!has_complained) continue;
        report_.problems.push_back(fmt::format("page {} differs between {} and {}",
                                               layout_.first_page(extent) + slot, copies[i].store,
                                               next.store));
      }
    }
  }

  io::Environment& environment_;
  const ClusterId cluster_;
  const Layout layout_;
  const Lsn position_;
  Placement placement_;
  std::map<io::Address, Peers> links_;  // One for each store, so that all can be read at once.
  std::set<ExtentId> extents_;
  ReplicaReport report_;
};

}  // namespace

Result<ReplicaReport> verify_replicas(io::Environment& environment, ClusterId cluster,
                                      const std::vector<io::Address>& keepers, const Layout& layout,
                                      const ShowProgress& show) {
  ASSIGN_OR_RETURN(const LogEnd end, find_end_of_log(environment, cluster, keepers));
  ASSIGN_OR_RETURN(ReplicaReport report,
                   Verifier(environment, cluster, layout, end.durable).run(keepers, show));
  report.log_bytes = compare_logs(environment, cluster, keepers, report.problems, show);
  return report;
}

}  // namespace spillway::storage
