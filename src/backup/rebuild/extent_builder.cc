#include "backup/rebuild/extent_builder.h"

#include <spdlog/spdlog.h>

#include "io/tasks/preemption.h"
#include "page/apply.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

constexpr int32_t steps_per_record = 4;
constexpr int32_t steps_per_page = 50;

// RS1. Most images go into the new store as they are, and a file's checksum says nothing against a forger.
Status check_image(Bytes image, PageId id, page::Page& room) {
  if (room.read_image(image).ok() && room.id() == id && !room.is_slice() && room.lsn() != no_lsn) return {};
  return error(Code::corrupt, "the backup is damaged: what it has for page {} is no image of it", id);
}

}  // namespace

ExtentBuilder::ExtentBuilder(const BackupPart& part, storage::ExtentId extent, OnBadRedo on_bad_redo)
    : part_(part),
      layout_(part.label().plan.layout),
      extent_(extent),
      redo_from_(needs_redo_from(part, extent)),
      on_bad_redo_(on_bad_redo),
      pages_(layout_.extent_pages) {}

Lsn ExtentBuilder::needs_redo_from(const BackupPart& part, storage::ExtentId extent) {
  const PieceName* piece = part.label().find_piece(extent);
  return piece != nullptr ? piece->as_of : part.label().segments.front().start;
}

Status ExtentBuilder::read_pieces() {
  const PieceChain chain = part_.pieces_of(extent_);
  if (chain.links.empty()) return {};  // The extent was first written while the backup was being taken.

  ASSIGN_OR_RETURN(
      std::vector<std::string> images,
      part_.repository->read_pages(storage::parent_of_path(part_.chain.front().directory), chain));
  if (images.size() != pages_.size())
    return error(Code::corrupt, "extent {} came with {} pages", extent_, images.size());
  const auto page = std::make_unique<page::Page>();
  for (storage::Slot slot = 0; slot < pages_.size(); ++slot) {
    if (images[slot].empty()) continue;
    RETURN_IF_ERROR(io::preemption_point(steps_per_page));
    RETURN_IF_ERROR(check_image(images[slot], layout_.first_page(extent_) + slot, *page));
    pages_[slot] = {page::header_of_image(images[slot]).lsn, std::move(images[slot])};
  }
  return {};
}

Status ExtentBuilder::apply(const page::Record& record) {
  RETURN_IF_ERROR(io::preemption_point(steps_per_record));
  PageState& page = pages_[layout_.slot_of(record.page)];
  if (record.lsn < redo_from_ || record.lsn <= page.version) return {};
  // The page may have been freed between this record and the copy. Then the record that frees it follows.
  page.lacks_image = page.version == no_lsn && !page::replaces_page(record.kind);
  if (page.lacks_image) return {};

  if (!page.opened) {
    page.opened = std::make_unique_for_overwrite<page::Page>();
    page.opened->make_blank(record.page);
    if (page.version != no_lsn) RETURN_IF_ERROR(page.opened->read_image(page.image));
  }
  page.version = record.lsn;
  if (on_bad_redo_ == OnBadRedo::fail) return page::apply(record, *page.opened);
  const bool was_quarantined = page.opened->is_quarantined();
  if (const Status applied = page::apply_or_quarantine(record, *page.opened);
      !applied.ok() && !was_quarantined) {
    spdlog::warn("page {} is quarantined, as it was in the cluster: {}", record.page, applied.message());
  }
  return {};
}

Result<std::vector<std::string>> ExtentBuilder::finish() {
  std::vector<std::string> images;
  for (PageState& page : pages_) {
    if (page.lacks_image) {
      return error(Code::corrupt, "the backup is damaged: it has redo for page {}, but no image of it",
                   layout_.first_page(extent_) + images.size());
    }
    if (page.opened) {
      page.image.clear();
      if (page.opened->kind() != page::Kind::free) page.opened->write_image(page.image);
      page.opened.reset();
    }
    images.push_back(std::move(page.image));
    RETURN_IF_ERROR(io::preemption_point(steps_per_page));
  }
  return images;
}

}  // namespace spillway::backup
