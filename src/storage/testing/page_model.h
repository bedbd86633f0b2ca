// PageModel makes up redo, and knows what the pages must look like after it.
#pragma once

#include <map>
#include <string>

#include "io/random.h"
#include "page/group_builder.h"
#include "page/page_source.h"

namespace spillway::storage {

class PageModel {
 public:
  explicit PageModel(uint64_t seed) : random_(seed), noise_(~seed) {}

  // From now on. Otherwise values are noise, so that a page takes its whole size on a disk.
  void set_compressible_values(bool are_compressible) { has_compressible_values_ = are_compressible; }

  // Each returns one group, which is to go at end(). A page is formatted the first time.
  std::string change(PageId id);
  std::string format(PageId id, size_t rows);
  std::string free(PageId id);
  // A few pages below `page_count`. Page 0 is hot, and now and then a page is formatted anew.
  std::string change_at_random(uint64_t page_count);

  // A change to a row that the page does not have. The model's page takes its version and nothing else.
  std::string change_that_does_not_apply(PageId id);
  // For a change that came from elsewhere.
  void replace(const page::Page& page) { pages_[page.id()] = page; }

  // For a log that also has groups from elsewhere.
  void skip_to(Lsn position) { end_ = position; }

  Lsn end() const { return end_; }
  const std::map<PageId, page::Page>& pages() const { return pages_; }
  Lsn version(PageId id) const { return pages_.at(id).lsn(); }
  // Reads the page, or all pages and their versions, and compares.
  Status check_page(page::PageSource& source, PageId id, io::Deadline deadline) const;
  Status check_all_pages(page::PageSource& source) const;

 private:
  void add_format(PageId id, size_t rows);
  void add_change(PageId id);
  std::string finish_group();
  std::string random_value();

  io::Random random_;
  io::Random noise_;
  bool has_compressible_values_ = false;
  page::GroupBuilder group_;
  Lsn end_{};
  std::map<PageId, page::Page> pages_;
};

}  // namespace spillway::storage
