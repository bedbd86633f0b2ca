#include "storage/extents/page_reader.h"

namespace spillway::storage {

Status PageReader::read_exactly(PageId id, Lsn version, page::Page& out, io::Deadline deadline) {
  RETURN_IF_ERROR(read(id, version, version, out, deadline));
  if (out.lsn() > version) {
    return error(Code::conflict, "page {} has been folded past version {}, up to {}", id, version, out.lsn());
  }
  return out.lsn() == version ? refuse_if_quarantined(out)
                              : error(Code::not_found, "page {} never had version {}", id, version);
}

Status PageReader::read_latest(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline) {
  RETURN_IF_ERROR(copy_latest(id, at_least, out, deadline));
  return refuse_if_quarantined(out);
}

Status PageReader::copy_latest(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline) {
  return read(id, at_least, max_lsn, out, deadline);
}

Status PageReader::refuse_if_quarantined(const page::Page& page) const {
  if (!page.is_quarantined()) return {};
  ASSIGN_OR_RETURN(const std::shared_ptr<Extent> extent, table_.find(table_.layout().extent_of(page.id())));
  if (extent && extent->suspects().contains(table_.layout().slot_of(page.id()))) {
    return error(Code::unavailable, "the redo of page {} does not apply here; asking the other stores",
                 page.id());
  }
  return page::quarantine_error(page.id());
}

Status PageReader::read(PageId id, Lsn at_least, Lsn limit, page::Page& out, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Extent> extent, wait_for_version(id, at_least, deadline));
  const Slot slot = table_.layout().slot_of(id);
  const io::Instant start = io::now();
  const Status status = build(*extent, slot, limit, out);
  rebuilds_.add();
  rebuild_time_.record(io::now() - start);
  if (status.ok()) {
    if (out.is_quarantined()) table_.report_quarantined(*extent, slot);
    return {};
  }
  table_.report_damage(*extent, slot, status);
  return error(Code::io_error, "page {} is damaged here: {}", id, status.message());
}

Status PageReader::build(Extent& extent, Slot slot, Lsn limit, page::Page& out) {
  const Lsn latest = extent.version(slot);
  const ExtentView view = extent.view();
  PageHistory history;
  view.collect_buffered(slot, history);
  ASSIGN_OR_RETURN(const size_t disk_reads, view.collect_stored(file_, slot, view.runs.size(), history));
  if (disk_reads > 1) extent.count_scattered_read();
  rebuild_disk_reads_.add(disk_reads);
  rebuild_bytes_.add(history.size_bytes());
  RETURN_IF_ERROR(history.build(limit, out));
  if (limit < latest || out.lsn() == latest) return {};
  return error(Code::corrupt, "its fragments end at version {}, not {}", out.lsn(), latest);
}

Result<std::vector<Lsn>> PageReader::read_versions(PageId first, size_t count, Lsn position,
                                                   io::Deadline deadline, FreePages free_pages) {
  RETURN_IF_ERROR(wait_for_position(position, deadline));
  const Layout& layout = table_.layout();
  std::vector<Lsn> versions;
  while (versions.size() < count) {
    const PageId next = first + versions.size();
    const Result<std::shared_ptr<Extent>> extent = table_.find_loaded(layout.extent_of(next));
    if (!extent.ok() && versions.empty()) return extent.status();
    if (!extent.ok()) break;
    for (Slot slot = layout.slot_of(next); slot < layout.extent_pages && versions.size() < count; ++slot) {
      const bool is_listed =
          *extent && (free_pages == FreePages::listed || (*extent)->versions().is_live(slot));
      versions.push_back(is_listed ? (*extent)->version(slot) : no_lsn);
    }
  }
  return versions;
}

Result<SharedPlacement> PageReader::read_placement(Lsn position, io::Deadline deadline) {
  RETURN_IF_ERROR(wait_for_position(position, deadline));
  if (!table_.placement()) return error(Code::unavailable, "this node is being seeded itself");
  return table_.placement();
}

Result<ExtentList> PageReader::list_extents(Lsn position, io::Deadline deadline) {
  RETURN_IF_ERROR(wait_for_position(position, deadline));
  ExtentList list{.shards = table_.listed()};
  for (const auto& [id, extent] : table_.extents()) list.extents.push_back(id);
  std::ranges::sort(list.extents);
  return list;
}

Status PageReader::scan_extent(ExtentId id, Lsn position, Lsn since, io::Deadline deadline,
                               absl::FunctionRef<Status(Bytes)> take) {
  RETURN_IF_ERROR(wait_for_position(position, deadline));
  ASSIGN_OR_RETURN(const std::shared_ptr<Extent> extent, table_.find_loaded(id));
  if (!extent) return {};
  const ExtentView view = extent->indexed_view();
  ExtentScanner scanner(file_, table_.layout(), view, 0);
  Status failure;
  for (Slot slot = 0; slot < table_.layout().extent_pages; ++slot) {
    if (extent->version(slot) < since) continue;
    const Result<std::optional<Fragment>> image = scanner.merge(slot);
    if (!image.ok()) {
      // Go on, so that all the damage is repaired before the next try.
      failure = Status(Code::io_error, std::string(image.status().message()));
      table_.report_damage(*extent, slot, image.status());
    } else if (*image && failure.ok()) {
      if ((*image)->is_quarantined()) table_.report_quarantined(*extent, slot);
      RETURN_IF_ERROR(take((*image)->body));
    }
  }
  return failure;
}

Status PageReader::check_indexes(ExtentId id) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Extent> extent, table_.find(id));
  if (!extent) return {};
  for (const auto& run : Runs(extent->runs())) {
    const Status status = run->check_index();
    if (status.ok()) continue;
    if (status.is(Code::cancelled)) return status;
    table_.report_damaged_index(*extent, status);
    return error(Code::io_error, "an index is damaged: {}", status.message());
  }
  return {};
}

Result<std::shared_ptr<Extent>> PageReader::wait_for_version(PageId id, Lsn version, io::Deadline deadline) {
  const Layout& layout = table_.layout();
  while (true) {
    ASSIGN_OR_RETURN(std::shared_ptr<Extent> extent, table_.find_loaded(layout.extent_of(id)));
    const Lsn latest = extent ? extent->version(layout.slot_of(id)) : no_lsn;
    if (latest != no_lsn && latest >= version) return extent;
    if (version < table_.applied()) {
      return error(Code::not_found, "page {} never had version {}", id, version);
    }
    RETURN_IF_ERROR(wait_for_more_log(version, deadline));
  }
}

Status PageReader::wait_for_position(Lsn position, io::Deadline deadline) {
  while (table_.applied() < position) RETURN_IF_ERROR(wait_for_more_log(position, deadline));
  return {};
}

Status PageReader::wait_for_more_log(Lsn wanted, io::Deadline deadline) {
  table_.reader_waiting.notify();
  if (table_.log_applied.wait(deadline).ok()) return {};
  return error(Code::unavailable, "the log is applied up to {}, but {} is needed", table_.applied(), wanted);
}

void PageReader::report(MetricsVisitor& visitor) const {
  visitor.counter("store_rebuilds_total", "Pages built from an image and redo.", rebuilds_.value());
  visitor.counter("store_rebuild_disk_reads_total", "Disk reads made to build pages.",
                  rebuild_disk_reads_.value());
  visitor.counter("store_rebuild_bytes_total", "Images and redo from which pages were built.",
                  rebuild_bytes_.value());
  visitor.histogram("store_rebuild_seconds", "Time to build a page.", rebuild_time_);
}

}  // namespace spillway::storage
