#include "backup/copy/piece_download.h"

namespace spillway::backup {
namespace {

constexpr uint64_t paced_download_bytes = 256 * KiB;

// A piece that cannot be read is as good as none: the stores still have everything.
std::optional<Piece> read_earlier(io::Disk& disk, const PieceDownload& download, std::string& file) {
  if (!download.earlier) return std::nullopt;
  Result<std::string> read = disk.read_file(path_in(download.directory, download.earlier->to_string()));
  if (!read.ok()) return std::nullopt;
  file = *std::move(read);
  Result<Piece> piece = Piece::decode(file, download.plan, *download.earlier);
  return piece.ok() ? std::optional(*std::move(piece)) : std::nullopt;
}

}  // namespace

Result<uint64_t> PieceDownload::run(io::Disk& disk, storage::Peers& links, const io::Address& store) const {
  std::string earlier_file;
  const std::optional<Piece> kept = read_earlier(disk, *this, earlier_file);
  const Lsn since = kept && earlier ? earlier->as_of : base_as_of;
  ASSIGN_OR_RETURN(PieceWriter piece, PieceWriter::create(disk, directory, plan, name));

  std::vector<Lsn> versions;
  std::vector<bool> was_sent(plan.layout.extent_pages);
  uint64_t bytes = 0;
  Status written;
  const auto take = [&](const page::Page& page, Bytes image) -> Status {
    was_sent[plan.layout.slot_of(page.id())] = true;
    if (pacer != nullptr && bytes % paced_download_bytes + image.size() >= paced_download_bytes)
      RETURN_IF_ERROR(pacer->pace(paced_download_bytes));
    bytes += image.size();
    if (page.kind() != page::Kind::free) written = piece.add_image(image);
    return written;
  };
  const Status fetched = links.ask(store, [&](storage::PeerLink& link) -> Status {
    ASSIGN_OR_RETURN(versions, link.copy_changes({name.extent, name.as_of, since}, plan.layout, take));
    return {};
  });
  RETURN_IF_ERROR(written);
  if (!fetched.ok()) return error(Code::unavailable, "extent {} from {}", name.extent, fetched.message());

  for (storage::Slot slot = 0; slot < versions.size(); ++slot) {
    // A page that has changed and yet was not sent has been freed.
    if (was_sent[slot] || versions[slot] == no_lsn || versions[slot] >= since) continue;
    if (kept && !kept->pages[slot].image.empty()) {
      RETURN_IF_ERROR(piece.add_image(kept->pages[slot].image));
    } else if (versions[slot] < base_as_of) {
      RETURN_IF_ERROR(piece.add_unchanged(plan.layout.first_page(name.extent) + slot, versions[slot]));
    }
  }
  RETURN_IF_ERROR(piece.finish().status());
  return bytes;
}

}  // namespace spillway::backup
