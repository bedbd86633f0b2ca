// PageHistory collects one page's fragments from the newest backwards, until it has one that needs
// nothing before it, and then makes the page out of them. It keeps its memory across start().
#pragma once

#include <string>
#include <vector>

#include "page/page.h"
#include "storage/files/fragment.h"

namespace spillway::storage {

class PageHistory {
 public:
  void start(PageId page);

  void add_older(const Fragment& fragment);
  // The same for a body that the caller writes to the end of the string.
  std::string& add_older(FragmentKind kind);

  PageId page() const { return page_; }
  bool is_empty() const { return parts_.empty(); }
  bool is_complete() const { return !is_empty() && parts_.back().kind != FragmentKind::redo; }
  size_t size_bytes() const { return bodies_.size(); }

  // Makes the page's newest version that is not after `limit`, or else the oldest that it can.
  // Fails as corrupt if a fragment is malformed. Redo that does not apply is no failure: it quarantines
  // the page. So does redo that has nothing before it.
  Status build(Lsn limit, page::Page& page) const;

  // Goes on from a version of the page that came from elsewhere. Fails if the redo does not apply.
  Status roll_forward(page::Page& page) const;

  // One fragment that stands for all: an image if the history is complete. `out` holds its body.
  Result<Fragment> condense(page::Page& scratch, std::string& out) const;
  // The same, but always an image, for a history to which nothing older can be added.
  Result<Fragment> to_image(page::Page& scratch, std::string& out) const;

 private:
  struct Part {
    FragmentKind kind;
    size_t offset;
  };

  using Apply = Status (*)(const page::Record&, page::Page&);

  Bytes body_of(size_t part) const;
  Status apply_parts(Apply apply, Lsn limit, page::Page& page) const;
  Status apply_redo(Apply apply, Bytes body, Lsn limit, page::Page& page) const;

  PageId page_{};
  std::vector<Part> parts_;  // Newest first.
  std::string bodies_;
};

}  // namespace spillway::storage
