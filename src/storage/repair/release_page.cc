#include "storage/repair/release_page.h"

#include "page/apply.h"
#include "page/group_builder.h"
#include "storage/repair/peers.h"

namespace spillway::storage {
namespace {

constexpr io::Duration release_patience = std::chrono::seconds(30);
constexpr io::Duration patience_with_stores = std::chrono::seconds(20);
constexpr io::Duration pause_after_a_rival = std::chrono::seconds(1);
constexpr io::Duration pause_between_asking = std::chrono::milliseconds(100);

// As of `position` or later.
class StoredPages final : public SavedPages {
 public:
  StoredPages(Peers& peers, std::vector<io::Address> keepers) : peers_(peers), keepers_(std::move(keepers)) {}

  Status advance_to(Lsn position) {
    position_ = position;
    return peers_.ask_any(keepers_, [this](PeerLink& link) -> Status {
      ASSIGN_OR_RETURN(placement_, link.read_placement(position_));
      return {};
    });
  }

  Status read(PageId id, page::Page& out) override {
    const Shard shard = placement_.is_spread() ? placement_.shard_of_page(id) : Shard{};
    Status absence;  // The last holder to be asked may be down.
    const Status status = peers_.ask_any(holders_of(shard), [&](PeerLink& link) -> Status {
      RETURN_IF_ERROR(link.read_placement(position_).status());  // The store then has all earlier changes.
      Status read = link.read_latest_page(id, no_lsn, out);
      if (!read.is(Code::unavailable)) return read;
      // A refusal does not tell a page that is nowhere from one that this store cannot serve.
      const Layout layout = layout_of_stores();
      const Result<std::vector<Lsn>> versions = link.list_versions(layout.extent_of(id), position_, layout);
      if (versions.ok() && versions->at(layout.slot_of(id)) == no_lsn)
        absence = error(Code::not_found, "there is no page {}", id);
      return read;
    });
    return status.ok() || absence.ok() ? status : absence;
  }

  Status for_each(absl::FunctionRef<void(const page::Page&)> visit) override {
    return for_each_around(PageId{0}, PageId{UINT64_MAX}, visit);
  }

  Status for_each_around(PageId first, PageId end,
                         absl::FunctionRef<void(const page::Page&)> visit) override {
    const Layout layout = layout_of_stores();
    const auto take = [visit](const page::Page& page, Bytes) {
      visit(page);
      return Status();
    };
    ASSIGN_OR_RETURN(const std::vector<ExtentId> extents, list_extents());
    for (const ExtentId extent : extents) {
      if (extent < layout.extent_of(first) || layout.first_page(extent) >= end) continue;
      RETURN_IF_ERROR(peers_.ask_any(holders_of(shard_of(extent)), [&](PeerLink& link) {
        return link.copy_extent({.extent = extent, .position = position_}, layout, take);
      }));
    }
    return {};
  }

 private:
  Layout layout_of_stores() const {
    Layout layout;
    if (placement_.is_spread()) layout.extent_pages = placement_.extent_pages;
    return layout;
  }

  std::vector<io::Address> holders_of(Shard shard) const {
    return placement_.is_spread() ? placement_.addresses(placement_.shards[shard].current) : keepers_;
  }

  Result<std::vector<ExtentId>> list_extents() {
    std::vector<ExtentId> extents;
    ShardSet listed;
    for (Shard shard = 0; shard < shard_count; ++shard) {
      if (listed.contains(shard)) continue;
      RETURN_IF_ERROR(peers_.ask_any(holders_of(shard), [&](PeerLink& link) -> Status {
        ASSIGN_OR_RETURN(const ExtentList list, link.list_extents(position_));
        if (!list.shards.contains(shard)) return error(Code::unavailable, "it lacks shard {}", shard);
        for (const ExtentId extent : list.extents) {
          if (!listed.contains(shard_of(extent))) extents.push_back(extent);
        }
        listed = listed | list.shards;
        return {};
      }));
    }
    return extents;
  }

  Peers& peers_;
  const std::vector<io::Address> keepers_;
  Lsn position_ = no_lsn;
  Placement placement_;
};

// A store may be behind, and all are after the death of a writer, until the next one tells them what is
// durable.
Status wait_for_stores(StoredPages& pages, Lsn position) {
  const io::Deadline deadline = io::after(patience_with_stores);
  while (true) {
    const Status advanced = pages.advance_to(position);
    if (advanced.ok() || advanced.is(Code::not_permitted) || io::now() >= deadline) return advanced;
    RETURN_IF_ERROR(io::sleep_for(pause_between_asking));
  }
}

Status read_quarantined_page(StoredPages& pages, PageId id, page::Page& out) {
  RETURN_IF_ERROR(pages.read(id, out));
  return out.is_quarantined() ? Status() : error(Code::invalid_argument, "page {} is not quarantined", id);
}

// Without a primary the end of the log may be unknown, or the stores may never get there, and this page may
// be why there is none. What they have by then can show that it is quarantined, but not that it is sound.
Status find_quarantined_page(StoredPages& pages, PageId id, const Result<Lsn>& end_of_log, page::Page& out) {
  const Status caught_up = end_of_log.ok() ? wait_for_stores(pages, *end_of_log) : end_of_log.status();
  if (caught_up.ok()) {
    RETURN_IF_ERROR(read_quarantined_page(pages, id, out));
    return wait_for_stores(pages, std::max(*end_of_log, out.lsn()));
  }
  if (pages.advance_to(no_lsn).ok() && read_quarantined_page(pages, id, out).ok()) {
    return pages.advance_to(out.lsn());
  }
  return caught_up.with_context(fmt::format("cannot tell yet whether page {} is quarantined", id));
}

// In one group.
Status append_formats(log::Tail& tail, std::vector<page::Page>& pages) {
  page::GroupBuilder builder;
  for (const page::Page& page : pages) {
    builder.begin_format(page.id(), page.shape());
    for (size_t index = 0; index < page.size(); ++index) builder.add_entry(page.entry(index));
  }
  const Bytes group = builder.finish();
  ASSIGN_OR_RETURN(log::Tail::Reservation reservation,
                   tail.reserve(group.size(), io::after(release_patience)));
  page::RecordReader records(group, tail.append(reservation, group));
  for (page::Page& page : pages) CHECK_OK(page::apply(records.next().value(), page));
  return {};
}

// If it is fenced after it has set `written`, that may yet be durable, which the next attempt finds out.
Status take_log_and_write(io::Environment& environment, const log::WriterOptions& options, PageId id,
                          Refitter refitter, std::optional<Refit>& written) {
  ASSIGN_OR_RETURN(const auto writer,
                   log::Writer::take_over(environment, options, io::after(release_patience)));
  Peers own(environment, options.cluster, Peers::only_of(writer->lineage()));
  StoredPages pages(own, writer->nodes());
  RETURN_IF_ERROR(wait_for_stores(pages, writer->tail().start()));
  // A primary that has the page in its cache may go on changing it until it is fenced, so read it again.
  const auto page = std::make_unique<page::Page>();
  const Status read = read_quarantined_page(pages, id, *page);
  if (written && read.is(Code::invalid_argument)) return {};
  RETURN_IF_ERROR(read);
  ASSIGN_OR_RETURN(Refit refit, refitter.finish(*page, pages));
  RETURN_IF_ERROR(append_formats(writer->tail(), refit.pages));
  written = std::move(refit);
  return writer->tail().wait_durable(written->pages.back().lsn(), io::after(release_patience));
}

}  // namespace

Result<Refit> release_quarantined_page(io::Environment& environment, const log::WriterOptions& options,
                                       PageId id, const Result<Lsn>& end_of_log, const Evidence& evidence) {
  Peers peers(environment, options.cluster);
  StoredPages before(peers, options.nodes);
  const auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(find_quarantined_page(before, id, end_of_log, *page));
  Refitter refitter(evidence);
  RETURN_IF_ERROR(refitter.study(*page, before));

  // A standby may take the log from us in turn, above all if it was about to follow a primary that had died.
  const io::Deadline deadline = io::after(release_patience);
  std::optional<Refit> written;
  while (true) {
    const Status status = take_log_and_write(environment, options, id, refitter, written);
    if (status.ok()) return *std::move(written);
    if (!status.is(Code::fenced) || io::now() >= deadline) return status;
    RETURN_IF_ERROR(io::sleep_for(pause_after_a_rival));
  }
}

}  // namespace spillway::storage
