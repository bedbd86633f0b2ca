// A piece is the backup's id (8), the extent (8) and `as of` (8), and then one entry for each page that
// existed. An entry is a size (4) and the page's image. In an incremental backup it may instead be a zero
// (4), the page's id (8) and its version (8). The base then has that very version, or names it in the same
// way. A page without an entry did not exist, whatever the base has. A base's redo is never needed.
#include "backup/format/piece.h"

#include <algorithm>

#include "base/codec.h"
#include "page/page.h"

namespace spillway::backup {
namespace {

struct PieceHeader {
  BackupId backup;
  PieceName name;

  bool operator==(const PieceHeader&) const = default;
};

// It follows a size of zero, in the place of an image.
struct UnchangedPage {
  PageId id;
  Lsn version;
};

// `awaited` has the version of each page whose image is still to be found.
Status take_images(io::Disk& disk, const std::string& path, const PieceChain::Link& link, bool is_newest,
                   std::vector<Lsn>& awaited, std::vector<std::string>& images) {
  ASSIGN_OR_RETURN(const std::string file, disk.read_file(path));
  ASSIGN_OR_RETURN(const Piece piece, Piece::decode(file, link.plan, link.name));
  for (storage::Slot slot = 0; slot < images.size(); ++slot) {
    const auto& [version, image] = piece.pages[slot];
    if (!is_newest && awaited[slot] == no_lsn) continue;  // BP1.
    if (!is_newest && version != awaited[slot]) {
      return error(Code::corrupt, "it lacks page {} at version {}, which a later backup needs",
                   link.plan.layout.first_page(link.name.extent) + slot, awaited[slot]);
    }
    images[slot] = image;
    awaited[slot] = image.empty() ? version : no_lsn;
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> PieceChain::read_images(io::Disk& disk, const std::string& directory) const {
  const auto is_malformed = [this](const Link& link) {
    return !link.plan.is_valid() || link.plan.layout != links.front().plan.layout ||
           !is_plain_name(link.backup);
  };
  if (links.empty() || std::ranges::any_of(links, is_malformed))
    return error(Code::invalid_argument, "malformed chain of pieces");

  std::vector<std::string> images(links.front().plan.layout.extent_pages);
  std::vector<Lsn> awaited(images.size());
  for (const Link& link : links) {
    const std::string path = path_in(path_in(directory, link.backup), link.name.to_string());
    const Status taken = take_images(disk, path, link, &link == &links.front(), awaited, images);
    if (taken.is(Code::not_found)) return error(Code::corrupt, "the backup is damaged: {} is missing", path);
    RETURN_IF_ERROR(taken.with_context(path));
    if (std::ranges::max(awaited) == no_lsn) return images;
  }
  return error(Code::corrupt, "the backup is damaged: its bases lack pages of extent {}",
               links.front().name.extent);
}

Result<Piece> Piece::decode(Bytes file, const BackupPlan& plan, const PieceName& name) {
  ASSIGN_OR_RETURN(const Bytes body, body_of_backup_file(file));
  Decoder in(body);
  if (in.get<PieceHeader>() != PieceHeader{plan.id, name}) {
    return error(Code::corrupt, "it belongs to another backup, or has been renamed");
  }
  Piece piece{std::vector<Page>(plan.layout.extent_pages)};
  while (!in.at_end()) {
    const Bytes image = in.get_sized();
    const page::ImageHeader header = page::header_of_image(image);
    const auto [id, version] = image.empty() ? in.get<UnchangedPage>() : UnchangedPage{header.id, header.lsn};
    Page& page = piece.pages[plan.layout.slot_of(id)];
    if (plan.layout.extent_of(id) != name.extent || version == no_lsn || page.version != no_lsn) in.fail();
    page = {version, image};
  }
  if (!in.ok()) return error(Code::corrupt, "it is damaged: its pages are malformed");
  return piece;
}

Result<PieceWriter> PieceWriter::create(io::Disk& disk, const std::string& directory, const BackupPlan& plan,
                                        const PieceName& name) {
  ASSIGN_OR_RETURN(BackupFileWriter file,
                   BackupFileWriter::create(disk, path_in(directory, name.to_string())));
  RETURN_IF_ERROR(file.append(bytes_of(PieceHeader{plan.id, name})));
  return PieceWriter(std::move(file));
}

Status PieceWriter::add_image(Bytes image) {
  RETURN_IF_ERROR(file_.append(bytes_of(static_cast<uint32_t>(image.size()))));
  return file_.append(image);
}

Status PieceWriter::add_unchanged(PageId id, Lsn version) {
  RETURN_IF_ERROR(file_.append(bytes_of(uint32_t{0})));
  return file_.append(bytes_of(UnchangedPage{id, version}));
}

}  // namespace spillway::backup
