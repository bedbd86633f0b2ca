// Forgery is a page or a slice taken apart, so that a test can make it say anything with fitting checksums.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "io/random.h"
#include "page/page.h"

namespace spillway::page {

struct Forgery {
  explicit Forgery(const Page& honest);

  bool is_leaf() const { return kind == Kind::node && level == 0; }
  bool is_leaf_below_root() const { return is_leaf() && raw(id) != raw(root); }

  // Each makes one random change. Where it needs a page or a tree, it takes one below `page_count`.
  void change_shape(io::Random& random, uint64_t page_count);
  void change_entries(io::Random& random, uint64_t page_count);

  // It leaves out the entries that do not fit, and keeps `out` as it was if the shape cannot be written.
  void write_to(Page& out) const;

  PageId id;
  Lsn version;
  Kind kind;
  uint8_t level;
  RootId root;
  std::string lower;
  std::string upper;
  std::map<std::string, std::string> entries;
  bool is_slice;
  size_t absent_bytes;
};

// Keeps the size, so that a row or a record is likely to be decoded all the same.
void overwrite_some(std::string& bytes, io::Random& random);

// Changes a byte of the header, or of the slots.
void change_layout(Page& page, io::Random& random);

// Is given each page on its way to the primary.
using Forger = std::function<void(Page&)>;

}  // namespace spillway::page
