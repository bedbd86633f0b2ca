#include "backup/copy/piece_download.h"

#include <spdlog/spdlog.h>

#include "backup/repository/archive_files.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

constexpr uint64_t paced_download_bytes = 256 * KiB;

// A piece that cannot be read is as good as none: the stores still have everything.
std::optional<Piece> read_earlier(const PieceDownload::Means& means, const PieceDownload& download,
                                  std::string& file) {
  if (download.earlier == no_lsn) return std::nullopt;
  const PieceName name{download.name.extent, download.earlier};
  Result<std::string> read = means.blobs.read(path_in(download.directory, name.to_string()));
  if (!read.ok()) return std::nullopt;
  file = *std::move(read);
  Result<Piece> piece = Piece::decode(file, download.plan, name, means.keys);
  return piece.ok() ? std::optional(*std::move(piece)) : std::nullopt;
}

// A base from before the master key was changed, or given, is sound. But a backup that rested on it would need the
// former key too, or be partly unencrypted.
Result<bool> can_rest_on_base(const PieceDownload::Means& means, const PieceDownload& download) {
  if (download.base.links.empty()) return false;
  const PieceChain::Link& newest = download.base.links.front();
  if (!is_plain_name(newest.backup)) return error(Code::invalid_argument, "malformed chain of pieces");
  const Result<std::string> key = master_key_of_piece(
      means.blobs,
      path_in(path_in(storage::parent_of_path(download.directory), newest.backup), newest.name.to_string()));
  if (key.ok() && *key != means.keys.current_id()) return false;
  return can_read_pieces(means.blobs, download.directory, download.base, means.keys);
}

}  // namespace

Result<bool> can_read_pieces(BlobStore& blobs, const std::string& directory, const PieceChain& pieces,
                             const io::MasterKeys& keys) {
  const Status read = pieces.read_images(blobs, storage::parent_of_path(directory), keys).status();
  if (read.ok()) return true;
  if (!is_unreadable(read)) return read;
  spdlog::warn("{} gets all pages of extent {}: {}", blobs.describe(directory),
               pieces.links.front().name.extent, read.message());
  return false;
}

Result<uint64_t> PieceDownload::run(const Means& means, const io::Address& store) const {
  ASSIGN_OR_RETURN(const bool has_base, can_rest_on_base(means, *this));
  // The base has every page whose version is older than this.
  const Lsn base_as_of = has_base ? base.links.front().name.as_of : no_lsn;
  std::string earlier_file;
  // An earlier piece leaves to the base what had not changed.
  const std::optional<Piece> kept =
      has_base || base.links.empty() ? read_earlier(means, *this, earlier_file) : std::nullopt;
  const Lsn since = kept ? earlier : base_as_of;
  ASSIGN_OR_RETURN(PieceWriter piece,
                   PieceWriter::create(means.blobs, directory, plan, name, means.keys, means.is_new));

  std::vector<Lsn> versions;
  std::vector<bool> was_sent(plan.layout.extent_pages);
  uint64_t bytes = 0;
  Status written;
  const auto take = [&](const page::Page& page, Bytes image) -> Status {
    was_sent[plan.layout.slot_of(page.id())] = true;
    if (means.pacer != nullptr && bytes % paced_download_bytes + image.size() >= paced_download_bytes)
      RETURN_IF_ERROR(means.pacer->pace(paced_download_bytes));
    bytes += image.size();
    if (page.kind() != page::Kind::free) written = piece.add_image(image);
    return written;
  };
  const Status fetched = means.links.ask(store, [&](storage::PeerLink& link) -> Status {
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
