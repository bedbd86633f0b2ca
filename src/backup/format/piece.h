// A piece is one extent of a backup. It names every page that the extent had when it was copied: either
// with its image, or as unchanged since the base.
//   BP1. A page that a piece does not name did not exist. So a page that was freed never comes back from
//        the base.
#pragma once

#include <vector>

#include "backup/format/backup_file.h"
#include "backup/format/data_key.h"
#include "backup/format/label.h"

namespace spillway::backup {

struct Piece {
  struct Page {
    Lsn version = no_lsn;  // As for a page that does not exist.
    Bytes image;           // Empty if the base has it.
  };

  std::vector<Page> pages;  // One for each slot.

  // The result points into `file`, which is decrypted in its place.
  static Result<Piece> decode(std::string& file, const BackupPlan& plan, const PieceName& name,
                              const io::MasterKeys& keys);
};

// The pieces of one extent: that of a backup, then that of its base, and so on.
struct PieceChain {
  struct Link {
    std::string backup;  // The name of its directory.
    BackupPlan plan;
    PieceName name;

    static auto fields(auto& l) { return std::tie(l.backup, l.plan, l.name); }
  };

  std::vector<Link> links;

  // The image of each page by its slot, or an empty one. It reads the bases only as far as it has to.
  // `directory` holds the backups.
  Result<std::vector<std::string>> read_images(BlobStore& blobs, const std::string& directory,
                                               const io::MasterKeys& keys) const;
  static auto fields(auto& c) { return std::tie(c.links); }
};

// The id of the master key under which a piece was written. Empty if it is not encrypted.
Result<std::string> master_key_of_piece(BlobStore& blobs, const std::string& path);

class PieceWriter {
 public:
  // See BlobStore::create() for `is_new`.
  static Result<PieceWriter> create(BlobStore& blobs, const std::string& directory, const BackupPlan& plan,
                                    const PieceName& name, const io::MasterKeys& keys, bool is_new = false);

  // At most one of these for each page, in any order.
  Status add_image(Bytes image);
  Status add_unchanged(PageId id, Lsn version);
  // Returns the size of the file.
  Result<uint64_t> finish();

 private:
  PieceWriter(BackupFileWriter file, std::optional<DataKey> key)
      : file_(std::move(file)), key_(std::move(key)) {}

  Status append(Bytes bytes);
  Status seal_block(bool is_last);

  BackupFileWriter file_;
  std::optional<DataKey> key_;
  std::string unsealed_;
  uint64_t sealed_blocks_ = 0;
};

}  // namespace spillway::backup
