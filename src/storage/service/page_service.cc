#include "storage/service/page_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "page/leaf_outline.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr size_t max_requests_at_once = 1024;  // Of one connection.
constexpr size_t max_request_bytes = 64;
constexpr size_t paced_piece_bytes = 128 * KiB;
constexpr io::Duration primary_patience = 20ms;
constexpr io::Duration peer_patience = 500ms;
constexpr io::Duration longest_send = 5s;

template <Plain Body>
Result<Body> parse(Bytes bytes) {
  Decoder in(bytes);
  const auto body = in.get<Body>();
  RETURN_IF_ERROR(in.finish("request for pages"));
  return body;
}

template <Plain Item>
Bytes bytes_of_all(const std::vector<Item>& items) {
  return {reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item)};
}

}  // namespace

void PageService::serve(io::Channel& channel, Answer answer, io::Semaphore& shared_room) {
  io::Semaphore room(max_requests_at_once);
  io::TaskGroup requests(environment_);
  // Unbounded: a request ends by its deadline, unless the disk hangs. Then the caller turns to another store.
  while (room.acquire(io::no_deadline).ok()) {
    // Unbounded: an idle caller holds only its connection, and a dead one is noticed by the socket.
    const Result<io::Message> message = channel.receive(io::no_deadline);
    if (!message.ok()) return;
    Decoder in(message->payload.substr(0, max_request_bytes));
    Request request{channel, static_cast<MessageKind>(message->type), in.get<RequestId>(),
                    std::string(in.rest())};
    if (!shared_room.acquire(io::no_deadline).ok()) return;  // Unbounded: as for the room of this connection.
    requests.spawn([this, &room, &shared_room, answer, request = std::move(request)] {
      handle(request, answer);
      shared_room.release();
      room.release();
    });
  }
}

void PageService::handle(const Request& request, Answer answer) {
  const Status status = (this->*answer)(request);
  if (status.ok()) return;
  refusals_.add();
  const Status sent = send_refusal(request.channel, request.id, status, io::after(longest_send));
  if (status.is(Code::invalid_argument) && request.channel.is_open()) {
    spdlog::warn("closing the connection from {}: {}", request.channel.peer(), status);
    request.channel.flush(io::after(longest_send)).ignore();
    request.channel.close();
  }
  if (!sent.ok()) request.channel.close();  // The caller would wait for a reply that never comes.
}

Status PageService::answer_primary(const Request& request) {
  if (request.kind == MessageKind::read_point) return read_point(request);
  if (!source_.admitted()) return error(Code::unavailable, "this node is still catching up");
  switch (request.kind) {
    case MessageKind::read_page:
      RETURN_IF_ERROR(tell_of_doubts(request));
      return read_page(request);
    case MessageKind::read_versions:
      RETURN_IF_ERROR(tell_of_doubts(request));
      return read_versions(request);
    case MessageKind::exchange_doubts:
      return exchange_doubts(request);
    case MessageKind::read_latest_page:
      return read_latest_page(request);
    case MessageKind::read_outlines:
      return read_outlines(request);
    default:
      return error(Code::invalid_argument, "unknown request {} from a primary", raw(request.kind));
  }
}

Status PageService::tell_of_doubts(const Request& request) {
  if (reader_.doubts().is_empty()) return {};
  return send_data(request.channel, news_of_doubts, source_.provenance().point(), {},
                   io::after(longest_send));
}

Status PageService::exchange_doubts(const Request& request) {
  ASSIGN_OR_RETURN(const auto recorded, parse<DoubtReceipt>(request.body));
  return reply_with_data(request, reader_.doubts().exchange(recorded));
}

Status PageService::answer_peer(const Request& request) {
  switch (request.kind) {
    case MessageKind::read_point:
      return read_point(request);
    case MessageKind::read_latest_page:
      return read_latest_page(request);
    case MessageKind::read_placement:
      return read_placement(request);
    case MessageKind::list_extents:
      return list_extents(request);
    case MessageKind::list_versions:
      return list_versions(request);
    case MessageKind::copy_extent:
      return copy_extent(request);
    case MessageKind::copy_changes:
      return copy_changes(request);
    case MessageKind::digest_extent:
      return digest_extent(request);
    case MessageKind::check_files:
      return check_files(request);
    default:
      return error(Code::invalid_argument, "unknown request {} from a page store", raw(request.kind));
  }
}

Status PageService::reply_with_page(const Request& request, Bytes image) {
  return send_page(request.channel, request.id, source_.provenance().point(), image, io::after(longest_send));
}

Status PageService::reply_with_data(const Request& request, Bytes data) {
  return send_data(request.channel, request.id, source_.provenance().point(), data, io::after(longest_send));
}

Status PageService::read_point(const Request& request) { return reply_with_data(request, {}); }

Status PageService::read_page(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<PageRequest>(request.body));
  page::Page page;
  RETURN_IF_ERROR(transfer_reader_.give_way_to(
      [&] { return reader_.read_exactly(wanted.page, wanted.version, page, io::after(primary_patience)); }));
  std::string image;
  page.write_image(image);
  if (slow_storage_.is_on()) RETURN_IF_ERROR(slow_storage_.hold_back_page(store_count()));
  pages_sent_.add();
  return reply_with_page(request, image);
}

Status PageService::read_for_transfer(std::span<const page::WantedPage> pages, io::Deadline deadline,
                                      page::Images& images) {
  if (!source_.admitted()) return error(Code::unavailable, "this node is still catching up");
  return transfer_reader_.read(pages, store_count(), deadline, images);
}

size_t PageService::store_count() const {
  const SharedPlacement& placement = table_.placement();
  if (!placement || !placement->is_spread()) return source_.keepers().size() + 1;
  return placement->stores.size() - std::ranges::count_if(placement->stores, &Placement::Store::is_vacant);
}

Status PageService::read_versions(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<VersionsRequest>(request.body));
  if (wanted.count > VersionsRequest::max_count) {
    return error(Code::invalid_argument, "a request for {} versions is too large", wanted.count);
  }
  ASSIGN_OR_RETURN(const auto versions,
                   reader_.read_versions(wanted.first, wanted.count, wanted.position,
                                         io::after(primary_patience), PageReader::FreePages::absent));
  return reply_with_data(request, bytes_of_all(versions));
}

Status PageService::read_outlines(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<OutlinesRequest>(request.body));
  const PageId end = wanted.first + wanted.count;
  if (wanted.count > OutlinesRequest::max_count || end < wanted.first) {
    return error(Code::invalid_argument, "a request for {} outlines is too large", wanted.count);
  }
  std::vector<page::LeafOutline> outlines(wanted.count);
  const auto page = std::make_unique<page::Page>();
  const auto add_outline = [&](Bytes image) {
    const uint64_t index = raw(page::Page::id_in_image(image)) - raw(wanted.first);
    // An image opens only if its keys are in order and within its fences.
    if (index < outlines.size() && page->read_image(image).ok())
      outlines[index] = page::LeafOutline::of(*page);
    return Status();
  };
  const Layout& layout = table_.layout();
  for (uint64_t done = 0; done < wanted.count;
       done += layout.extent_pages - layout.slot_of(wanted.first + done)) {
    RETURN_IF_ERROR(
        scan_beside_commits(layout.extent_of(wanted.first + done), wanted.position, no_lsn, add_outline));
  }
  return reply_with_data(request, bytes_of_all(outlines));
}

Status PageService::read_latest_page(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<PageRequest>(request.body));
  page::Page page;
  RETURN_IF_ERROR(reader_.copy_latest(wanted.page, wanted.version, page, io::after(peer_patience)));
  std::string image;
  page.write_image(image);
  return reply_with_page(request, image);
}

Status PageService::read_placement(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<ExtentRequest>(request.body));
  ASSIGN_OR_RETURN(const SharedPlacement placement,
                   reader_.read_placement(wanted.position, io::after(peer_patience)));
  return reply_with_data(request, placement->encode());
}

Status PageService::list_extents(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<ExtentRequest>(request.body));
  ASSIGN_OR_RETURN(const ExtentList list, reader_.list_extents(wanted.position, io::after(peer_patience)));
  std::string data;
  Encoder(data).put(list.shards).put_vector(list.extents);
  return reply_with_data(request, data);
}

Status PageService::list_versions(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<ExtentRequest>(request.body));
  const Layout& layout = table_.layout();
  ASSIGN_OR_RETURN(const auto versions,
                   reader_.read_versions(layout.first_page(wanted.extent), layout.extent_pages,
                                         wanted.position, io::after(peer_patience)));
  return reply_with_data(request, bytes_of_all(versions));
}

Status PageService::copy_extent(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<ExtentRequest>(request.body));
  size_t unpaced_bytes = 0;
  const auto send = [&](Bytes image) -> Status {
    unpaced_bytes += image.size();
    if (unpaced_bytes >= paced_piece_bytes) {
      io::yield();
      const size_t piece_bytes = std::exchange(unpaced_bytes, 0);
      if (wanted.haste != Haste::urgent) RETURN_IF_ERROR(unhurried_copies_.pace(piece_bytes));
    }
    return reply_with_page(request, image);
  };
  RETURN_IF_ERROR(
      reader_.scan_extent(wanted.extent, wanted.position, wanted.since, io::after(peer_patience), send));
  return reply_with_data(request, {});
}

Status PageService::copy_changes(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<ChangesRequest>(request.body));
  const Layout& layout = table_.layout();
  ASSIGN_OR_RETURN(
      const auto versions,
      reader_.read_versions(layout.first_page(wanted.extent), layout.extent_pages, wanted.position,
                            io::after(peer_patience), PageReader::FreePages::absent));
  RETURN_IF_ERROR(reply_with_data(request, bytes_of_all(versions)));
  if (std::ranges::max(versions) >= wanted.since) {
    RETURN_IF_ERROR(scan_beside_commits(wanted.extent, wanted.position, wanted.since, [&](Bytes image) {
      backup_bytes_.add(image.size());
      return reply_with_page(request, image);
    }));
  }
  return reply_with_data(request, {});
}

Status PageService::digest_extent(const Request& request) {
  ASSIGN_OR_RETURN(const auto wanted, parse<ExtentRequest>(request.body));
  std::vector<PageDigest> digests;
  const Status scanned = scan_beside_commits(wanted.extent, wanted.position, no_lsn, [&](Bytes image) {
    // One store may still remember that a page was freed when another has forgotten it altogether.
    if (page::kind_of_image(image) == page::Kind::free) return Status();
    const page::ImageHeader header = page::header_of_image(image);
    digests.push_back({header.lsn, static_cast<uint16_t>(table_.layout().slot_of(header.id)),
                       header.is_quarantined, crc32c(image.substr(sizeof header))});
    return Status();
  });
  // The pages were found by the indexes in memory. After a restart there are only those on the disk.
  const Status indexed = reader_.check_indexes(wanted.extent);
  RETURN_IF_ERROR(scanned);
  RETURN_IF_ERROR(indexed);
  return reply_with_data(request, bytes_of_all(digests));
}

Status PageService::check_files(const Request& request) {
  if (!request.body.empty()) return error(Code::invalid_argument, "a check of the files has no arguments");
  RETURN_IF_ERROR(check_files_());
  return reply_with_data(request, {});
}

Status PageService::scan_beside_commits(ExtentId extent, Lsn position, Lsn since,
                                        absl::FunctionRef<Status(Bytes)> take) {
  size_t unpaced_bytes = 0;
  return reader_.scan_extent(extent, position, since, io::after(peer_patience), [&](Bytes image) -> Status {
    unpaced_bytes += image.size();
    if (unpaced_bytes >= paced_piece_bytes) {
      // With a yield for each page, a busy worker would send only a few pages in each of its turns.
      io::yield();
      backups_and_checks_.note_end_of_log(table_.applied());
      RETURN_IF_ERROR(backups_and_checks_.pacer().pace(std::exchange(unpaced_bytes, 0)));
    }
    return take(image);
  });
}

void PageService::report(MetricsVisitor& visitor) const {
  visitor.counter("store_pages_sent_total", "Pages sent to a primary.", pages_sent_.value());
  visitor.counter("store_pages_transferred_total", "Pages sent to memory nodes.", sender_.pages_sent());
  visitor.counter("store_backup_bytes_total", "Images sent to backups.", backup_bytes_.value());
  visitor.counter("store_refusals_total", "Requests that this node could not answer.", refusals_.value());
}

}  // namespace spillway::storage
