#include "storage/repair/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/files/run_writer.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr double copied_bytes_per_second = 256 * MiB;
constexpr io::Duration rest_after_failure = 100ms;
constexpr io::Duration grudge = 5s;
constexpr io::Duration complaint_interval = 10s;

}  // namespace

Repairer::Repairer(io::Environment& environment, const StoreOptions& options, ExtentTable& table,
                   BlockFile& file, PageReader& reader, const log::RedoFeed& feed)
    : environment_(environment),
      options_(options),
      table_(table),
      file_(file),
      reader_(reader),
      feed_(feed),
      pacer_(copied_bytes_per_second) {}

void Repairer::run() {
  const auto needs_repair = [](const auto& entry) {
    return entry.second->state() == Extent::State::missing || !entry.second->damaged().empty();
  };
  io::Instant next_complaint;
  while (!io::is_cancelled()) {
    if (table_.knows_all_extents() && std::ranges::none_of(table_.extents(), needs_repair)) {
      peers_.clear();
      table_.repair_needed.wait(io::no_deadline).ignore();
    } else if (const Status status = repair_all(); !status.ok() && !io::is_cancelled()) {
      if (io::now() >= next_complaint) {
        spdlog::warn("cannot get pages from another storage node yet: {}", status);
        next_complaint = io::after(complaint_interval);
      }
      io::sleep_for(rest_after_failure).ignore();
    }
  }
  peers_.clear();
}

// One that cannot be repaired does not hold up the others: a peer may be waiting for those.
Status Repairer::repair_all() {
  if (!table_.knows_all_extents()) RETURN_IF_ERROR(learn_extents());
  const uint64_t restarts = table_.restarts();
  const std::map<ExtentId, std::shared_ptr<Extent>> extents(table_.extents().begin(), table_.extents().end());
  Status failure;
  for (const auto& [id, extent] : extents) {
    if (table_.restarts() != restarts || io::is_cancelled()) break;
    const Status status =
        extent->state() == Extent::State::missing ? copy_extent(*extent) : repair_pages(*extent);
    if (!status.ok()) failure = status;
  }
  return failure;
}

Status Repairer::learn_extents() {
  const uint64_t restarts = table_.restarts();
  const Lsn position = table_.applied();
  return ask_any_peer([&](PeerLink& link) -> Status {
    ASSIGN_OR_RETURN(const std::vector<ExtentId> ids, link.list_extents(position));
    if (table_.restarts() != restarts) return error(Code::unavailable, "the log has moved on");
    table_.learn_extents(ids);
    return {};
  });
}

Status Repairer::copy_extent(Extent& extent) {
  return ask_any_peer([&](PeerLink& link) -> Status {
    extent.begin_copy();
    Result<Run::WithVersions> copy = write_copy(link, extent.id(), table_.applied());
    if (!copy.ok()) {
      extent.abandon_copy();
      return copy.status();
    }
    extent.install(*std::move(copy));
    table_.note_new_runs();
    copied_extents_.add();
    return {};
  });
}

Result<Run::WithVersions> Repairer::write_copy(PeerLink& link, ExtentId id, Lsn position) {
  const Layout& layout = options_.layout;
  RunWriter writer(file_, pacer_, environment_.random());
  Versions versions(layout.extent_pages);
  RETURN_IF_ERROR(link.copy_extent(id, position, layout, [&](const page::Page& page, Bytes image) {
    versions[layout.slot_of(page.id())] = page.lsn();
    return writer.add(layout.slot_of(page.id()), {FragmentKind::image, image});
  }));
  ASSIGN_OR_RETURN(std::shared_ptr<const Run> run, writer.finish(versions));
  return Run::WithVersions{std::move(run), std::move(versions)};
}

Status Repairer::repair_pages(Extent& extent) {
  Status failure;
  for (const Slot slot : std::vector(extent.damaged().begin(), extent.damaged().end())) {
    if (const Status status = repair_page(extent, slot); !status.ok()) failure = status;
  }
  return failure;
}

Status Repairer::repair_page(Extent& extent, Slot slot) {
  const PageId id = options_.layout.first_page(extent.id()) + slot;
  auto page = std::make_unique<page::Page>();
  // The error may have passed, or the page may have been formatted anew.
  if (!reader_.read_latest(id, no_lsn, *page, io::now()).ok()) {
    RETURN_IF_ERROR(
        ask_any_peer([&](PeerLink& link) { return link.read_latest_page(id, extent.version(slot), *page); }));
  }
  RETURN_IF_ERROR(extent.adopt(slot, std::move(page), table_.applied()));
  extent.mark_repaired(slot);
  repaired_pages_.add();
  return {};
}

Status Repairer::ask_any_peer(absl::FunctionRef<Status(PeerLink&)> request) {
  Status failure = error(Code::unavailable, "none is known");
  for (const io::Address& address : peers_in_order()) {
    failure = ask(address, request).with_context(address.to_string());
    if (failure.ok()) break;
    peers_[address] = {.failed_at = io::now()};
  }
  return failure;
}

Status Repairer::ask(const io::Address& address, absl::FunctionRef<Status(PeerLink&)> request) {
  std::optional<PeerLink>& link = peers_[address].link;
  if (!link) {
    ASSIGN_OR_RETURN(link, PeerLink::connect(environment_, address, options_.cluster));
  }
  return request(*link);
}

// They take turns, so that they share the load. One that has failed lately comes last.
std::vector<io::Address> Repairer::peers_in_order() {
  std::vector<io::Address> addresses = feed_.peers();
  if (addresses.empty()) return addresses;
  std::ranges::rotate(addresses, addresses.begin() + static_cast<ptrdiff_t>(++turn_ % addresses.size()));
  std::ranges::partition(addresses, [this](const io::Address& address) {
    const std::optional<io::Instant> failed_at = peers_[address].failed_at;
    return !failed_at || io::now() - *failed_at > grudge;
  });
  return addresses;
}

void Repairer::report(MetricsVisitor& visitor) const {
  visitor.counter("store_copied_extents_total", "Extents copied from other nodes.", copied_extents_.value());
  visitor.counter("store_repaired_pages_total", "Damaged pages that were replaced.", repaired_pages_.value());
}

}  // namespace spillway::storage
