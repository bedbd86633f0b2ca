#include "storage/repair/release_page.h"

#include "page/apply.h"
#include "page/group_builder.h"
#include "storage/repair/peers.h"

namespace spillway::storage {
namespace {

constexpr io::Duration release_patience = std::chrono::seconds(30);

// As of `position` or later.
Status read_quarantined_page(Peers& peers, const std::vector<io::Address>& keepers, PageId id, Lsn position,
                             page::Page& out) {
  std::vector<io::Address> holders = keepers;
  RETURN_IF_ERROR(peers.ask_any(keepers, [&](PeerLink& link) -> Status {
    ASSIGN_OR_RETURN(const Placement placement, link.read_placement(position));
    if (placement.is_spread()) {
      holders = placement.addresses(placement.shards[placement.shard_of_page(id)].current);
    }
    return {};
  }));
  RETURN_IF_ERROR(peers.ask_any(holders, [&](PeerLink& link) -> Status {
    RETURN_IF_ERROR(link.read_placement(position).status());  // The store then has all earlier changes.
    return link.read_latest_page(id, no_lsn, out);
  }));
  return out.is_quarantined() ? Status() : error(Code::invalid_argument, "page {} is not quarantined", id);
}

Status append_format(log::Tail& tail, page::Page& page) {
  page::GroupBuilder builder;
  builder.begin_format(page.id(), page.shape());
  for (size_t index = 0; index < page.size(); ++index) builder.add_entry(page.entry(index));
  const Bytes group = builder.finish();
  ASSIGN_OR_RETURN(log::Tail::Reservation reservation,
                   tail.reserve(group.size(), io::after(release_patience)));
  page::RecordReader records(group, tail.append(reservation, group));
  while (const std::optional<page::Record> record = records.next()) CHECK_OK(page::apply(*record, page));
  return {};
}

}  // namespace

Result<std::unique_ptr<page::Page>> release_quarantined_page(io::Environment& environment,
                                                             const log::WriterOptions& options, PageId id) {
  Peers peers(environment, options.cluster);
  auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(read_quarantined_page(peers, options.nodes, id, no_lsn, *page));

  // A primary that has the page in its cache may go on changing it until it is fenced, so read it again.
  ASSIGN_OR_RETURN(const auto writer,
                   log::Writer::take_over(environment, options, io::after(release_patience)));
  Peers own(environment, options.cluster, Peers::only_of(writer->lineage()));
  RETURN_IF_ERROR(read_quarantined_page(own, writer->nodes(), id, writer->tail().start(), *page));
  RETURN_IF_ERROR(append_format(writer->tail(), *page));
  RETURN_IF_ERROR(writer->tail().wait_durable(page->lsn(), io::after(release_patience)));
  return page;
}

}  // namespace spillway::storage
