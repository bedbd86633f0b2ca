#include "storage/backup/format/piece.h"

#include "base/codec.h"
#include "page/page.h"

namespace spillway::storage {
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

}  // namespace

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

}  // namespace spillway::storage
