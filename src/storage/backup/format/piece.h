// A piece is one extent of a backup. It names every page that the extent had when it was copied: either
// with its image, or as unchanged since the base.
//   BP1. A page that a piece does not name did not exist. So a page that was freed never comes back from
//        the base.
#pragma once

#include <vector>

#include "storage/backup/format/backup_file.h"
#include "storage/backup/format/label.h"

namespace spillway::storage {

struct Piece {
  struct Page {
    Lsn version = no_lsn;  // As for a page that does not exist.
    Bytes image;           // Empty if the base has it.
  };

  std::vector<Page> pages;  // One for each slot.

  // The result points into `file`.
  static Result<Piece> decode(Bytes file, const BackupPlan& plan, const PieceName& name);
};

class PieceWriter {
 public:
  static Result<PieceWriter> create(io::Disk& disk, const std::string& directory, const BackupPlan& plan,
                                    const PieceName& name);

  // At most one of these for each page, in any order.
  Status add_image(Bytes image);
  Status add_unchanged(PageId id, Lsn version);
  // Returns the size of the file.
  Result<uint64_t> finish() { return file_.finish(); }

 private:
  explicit PieceWriter(BackupFileWriter file) : file_(std::move(file)) {}

  BackupFileWriter file_;
};

}  // namespace spillway::storage
