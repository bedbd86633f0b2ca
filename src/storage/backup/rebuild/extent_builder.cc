#include "storage/backup/rebuild/extent_builder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/tasks/preemption.h"
#include "page/apply.h"
#include "storage/backup/format/piece.h"

namespace spillway::storage {
namespace {

constexpr int32_t steps_per_record = 4;
constexpr int32_t steps_per_page = 50;

}  // namespace

ExtentBuilder::ExtentBuilder(const BackupPart& part, ExtentId extent, OnBadRedo on_bad_redo)
    : part_(part),
      layout_(part.label().plan.layout),
      extent_(extent),
      on_bad_redo_(on_bad_redo),
      pages_(layout_.extent_pages) {}

Status ExtentBuilder::read_pieces() {
  const auto awaits_image = [](const PageState& page) {
    return page.version != no_lsn && page.image.empty();
  };
  for (const BackupPart::Link& link : part_.chain) {
    const PieceName* name = link.label.find_piece(extent_);
    if (name == nullptr) break;
    const Status taken = take_images(link, *name, &link == &part_.chain.front());
    const std::string path = part_.repository->describe(path_in(link.directory, name->to_string()));
    if (taken.is(Code::not_found)) return error(Code::corrupt, "the backup is damaged: {} is missing", path);
    RETURN_IF_ERROR(taken.with_context(path));
    if (std::ranges::none_of(pages_, awaits_image)) return {};
  }
  if (std::ranges::none_of(pages_, awaits_image)) return {};
  return error(Code::corrupt, "the backup is damaged: its bases lack pages of extent {}", extent_);
}

Status ExtentBuilder::take_images(const BackupPart::Link& link, const PieceName& name, bool is_newest) {
  ASSIGN_OR_RETURN(const std::string file, part_.repository->read(path_in(link.directory, name.to_string())));
  ASSIGN_OR_RETURN(const Piece piece, Piece::decode(file, link.label.plan, name));
  for (Slot slot = 0; slot < std::min(pages_.size(), piece.pages.size()); ++slot) {
    PageState& page = pages_[slot];
    const auto& [version, image] = piece.pages[slot];
    if (!is_newest && (page.version == no_lsn || !page.image.empty())) continue;  // BP1.
    // A store may list the version at which a page was freed. The base then has no such page.
    if (!is_newest && version != no_lsn && version != page.version) {
      return error(Code::corrupt, "it has page {} at version {}, where a later backup needs {}",
                   layout_.first_page(extent_) + slot, version, page.version);
    }
    page = {version, std::string(image)};
  }
  return {};
}

Status ExtentBuilder::apply(const page::Record& record) {
  RETURN_IF_ERROR(io::preemption_point(steps_per_record));
  PageState& page = pages_[layout_.slot_of(record.page)];
  if (record.lsn <= page.version) return {};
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

}  // namespace spillway::storage
