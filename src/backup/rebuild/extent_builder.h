// ExtentBuilder makes the pages of one extent as they were at the end of some redo. It begins with the
// images in a backup, each of which may be from any time while that redo was written.
//   EB1. Every record either is older than its page's image, or follows the page's version exactly. So a
//        record or an image that is missing is an error or a quarantined page, never a wrong one.
#pragma once

#include <memory>

#include "backup/repository/catalog.h"
#include "page/page.h"

namespace spillway::backup {

class ExtentBuilder {
 public:
  // A page store gets past redo that does not apply by quarantining the page, and so must a restore. That
  // copies the page for each record, so it is done only once a plain attempt has failed.
  enum class OnBadRedo : uint8_t { fail, quarantine };

  ExtentBuilder(const BackupPart& part, storage::ExtentId extent, OnBadRedo on_bad_redo);

  // The pieces of an incremental backup and its bases are merged where they lie, so each page travels once.
  Status read_pieces();
  // Where the redo must begin for the part's images of this extent.
  static Lsn needs_redo_from(const BackupPart& part, storage::ExtentId extent);
  // In the order of the log. It passes over what is earlier than that.
  Status apply(const page::Record& record);
  // The image of each page, by its slot. It is empty for one that does not exist.
  Result<std::vector<std::string>> finish();

 private:
  struct PageState {
    Lsn version = no_lsn;
    std::string image;
    std::unique_ptr<page::Page> opened;  // It replaces the image at the first record.
    bool lacks_image = false;
  };

  const BackupPart& part_;
  const storage::Layout layout_;
  const storage::ExtentId extent_;
  const Lsn redo_from_;
  const OnBadRedo on_bad_redo_;
  std::vector<PageState> pages_;
};

}  // namespace spillway::backup
