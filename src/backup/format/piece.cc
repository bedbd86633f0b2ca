// A piece is the backup's id (8), the extent (8) and `as of` (8), and then one entry for each page that
// existed. An entry is a size (4) and the page's image. In an incremental backup it may instead be a zero
// (4), the page's id (8) and its version (8). The base then has that very version, or names it in the same
// way. A page without an entry did not exist, whatever the base has. A base's redo is never needed.
//
// An encrypted piece is `SPILLGCM`, the wrapped key, and then all of the above in sealed blocks. The key and each
// block follow their sizes (4). The last block is sealed as such, so that none can be cut off.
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

constexpr size_t sealed_block_bytes = 128 * KiB;

// Each block is opened beside the file, and then put where the blocks before it end.
Result<Bytes> decrypt_piece(std::string& file, Bytes body, const io::MasterKeys& keys) {
  Decoder in(body.substr(encryption_mark.size()));
  ASSIGN_OR_RETURN(DataKey key, DataKey::unwrap(keys, in.get_sized()));
  size_t size = 0;
  std::string plain;
  for (uint64_t block = 0; block == 0 || !in.at_end(); ++block) {
    const Bytes sealed = in.get_sized();
    plain.clear();
    RETURN_IF_ERROR(key.open(block, bytes_of(uint8_t{in.at_end()}), sealed, plain));
    copy_bytes(file.data() + size, plain);
    size += plain.size();
  }
  return Bytes(file).substr(0, size);
}

// `awaited` has the version of each page whose image is still to be found.
Status take_images(BlobStore& blobs, const std::string& path, const PieceChain::Link& link, bool is_newest,
                   const io::MasterKeys& keys, std::vector<Lsn>& awaited, std::vector<std::string>& images) {
  ASSIGN_OR_RETURN(std::string file, blobs.read(path));
  ASSIGN_OR_RETURN(const Piece piece, Piece::decode(file, link.plan, link.name, keys));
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

Result<std::vector<std::string>> PieceChain::read_images(BlobStore& blobs, const std::string& directory,
                                                         const io::MasterKeys& keys) const {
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
    const Status taken = take_images(blobs, path, link, &link == &links.front(), keys, awaited, images);
    if (taken.is(Code::not_found))
      return error(Code::corrupt, "the backup is damaged: {} is missing", blobs.describe(path));
    RETURN_IF_ERROR(taken.with_context(blobs.describe(path)));
    if (std::ranges::max(awaited) == no_lsn) return images;
  }
  return error(Code::corrupt, "the backup is damaged: its bases lack pages of extent {}",
               links.front().name.extent);
}

Result<Piece> Piece::decode(std::string& file, const BackupPlan& plan, const PieceName& name,
                            const io::MasterKeys& keys) {
  ASSIGN_OR_RETURN(Bytes body, body_of_backup_file(file));
  if (body.starts_with(encryption_mark)) {
    ASSIGN_OR_RETURN(body, decrypt_piece(file, body, keys));
  }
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

Result<std::string> master_key_of_piece(BlobStore& blobs, const std::string& path) {
  ASSIGN_OR_RETURN(const std::unique_ptr<BlobReader> file, blobs.open(path));
  std::string head(
      backup_file_header_bytes + encryption_mark.size() + sizeof(uint32_t) + io::MasterKeys::wrapped_bytes,
      '\0');
  RETURN_IF_ERROR(file->read(0, head));
  Decoder in(Bytes(head).substr(backup_file_header_bytes));
  return in.get_raw(encryption_mark.size()) == encryption_mark ? io::MasterKeys::id_in(in.get_sized()) : "";
}

Result<PieceWriter> PieceWriter::create(BlobStore& blobs, const std::string& directory,
                                        const BackupPlan& plan, const PieceName& name,
                                        const io::MasterKeys& keys, bool is_new) {
  ASSIGN_OR_RETURN(BackupFileWriter file,
                   BackupFileWriter::create(blobs, path_in(directory, name.to_string()), is_new));
  std::optional<DataKey> key = DataKey::draw(keys);
  std::string preamble;
  if (key) Encoder(preamble).put_raw(encryption_mark).put_sized(key->wrapped());
  RETURN_IF_ERROR(file.append(preamble));
  PieceWriter writer(std::move(file), std::move(key));
  RETURN_IF_ERROR(writer.append(bytes_of(PieceHeader{plan.id, name})));
  return writer;
}

Status PieceWriter::add_image(Bytes image) {
  RETURN_IF_ERROR(append(bytes_of(static_cast<uint32_t>(image.size()))));
  return append(image);
}

Status PieceWriter::add_unchanged(PageId id, Lsn version) {
  RETURN_IF_ERROR(append(bytes_of(uint32_t{0})));
  return append(bytes_of(UnchangedPage{id, version}));
}

Result<uint64_t> PieceWriter::finish() {
  if (key_) RETURN_IF_ERROR(seal_block(/*is_last=*/true));
  return file_.finish();
}

Status PieceWriter::append(Bytes bytes) {
  if (!key_) return file_.append(bytes);
  unsealed_ += bytes;
  return unsealed_.size() < sealed_block_bytes ? Status() : seal_block(/*is_last=*/false);
}

Status PieceWriter::seal_block(bool is_last) {
  const std::string sealed = key_.value().seal(sealed_blocks_++, bytes_of(uint8_t{is_last}), unsealed_);
  unsealed_.clear();
  RETURN_IF_ERROR(file_.append(bytes_of(static_cast<uint32_t>(sealed.size()))));
  return file_.append(sealed);
}

}  // namespace spillway::backup
