// Refitter makes a quarantined node of a tree agree with the nodes around it. The redo that it lacks may be
// its part of a split or a merge, and the other parts did apply.
//   RF1. Each node says by itself which keys of which tree it is in charge of, and a freed one says nothing.
//        So an inner node's entries follow from the nodes one level down.
//   RF2. Whatever changes a node's fences or its children writes a record for it. So what was found out about
//        one version of it holds for as long as that is the latest.
//   RF3. A node gives up keys only to a node that has them, and takes on only keys that no node has.
//   RF4. A tree is mended from the top: a node below a quarantined one is refused as conflict.
//   RF5. Of two nodes that claim a key, the older is left over: from an earlier release, or from a tree that
//   was
//        dropped and whose root has been used again.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "page/page.h"

namespace spillway::storage {

// The latest versions, quarantined or not.
class SavedPages {
 public:
  virtual ~SavedPages() = default;

  // Fails as not_found if there is no such page.
  virtual Status read(PageId id, page::Page& out) = 0;
  virtual Status for_each(absl::FunctionRef<void(const page::Page&)> visit) = 0;
};

struct Refit {
  std::vector<page::Page> pages;  // The node itself, and then the leaves that take on keys.
  bool fits = true;               // Otherwise some keys below it have no node, or two.
};

class Refitter {
 public:
  // While the primary still runs. If the node lacks a child or its shape, this reads all pages.
  Status study(const page::Page& saved, SavedPages& pages);
  // When the primary is fenced. It reads only a few pages, unless the node has changed since. If it has, and
  // lacks a child, this fails as conflict.
  Result<Refit> finish(const page::Page& saved, SavedPages& pages);

 private:
  struct Place {
    RootId root{};
    uint8_t level = 0;
    std::string lower;
    std::string upper;

    static Place of(const page::Page& node);
    static Place of_child(const page::Page& inner, size_t index);
    page::KeySpan fences() const { return {lower, upper}; }
    page::Shape shape() const { return {.level = level, .root = root, .fences = fences()}; }
  };
  struct Child {
    PageId id;
    std::optional<std::string> upper;  // Unknown if it is quarantined itself.
  };
  using Children = std::map<std::string, Child>;  // By their lower fences.

  Status find_lost_place(PageId id, SavedPages& pages);
  Status survey(const page::Page& saved, SavedPages& pages);
  Result<bool> descend(PageId id, int level, Bytes key, SavedPages& pages, page::Page& out) const;
  Status give_up_split_keys(PageId id, SavedPages& pages);
  Status read_children(const page::Page& saved, SavedPages& pages);
  bool is_child(const page::Page& page) const;
  page::KeySpan keys_of(Children::const_iterator child) const;
  bool has_children_for_all_keys(bool must_be_sound) const;
  Result<Refit> rebuild_inner_node(const page::Page& saved, SavedPages& pages) const;

  std::optional<Place> lost_place_;  // Of a node whose format did not apply.
  std::set<PageId> found_children_;  // By reading all pages.
  Lsn surveyed_version_ = no_lsn;
  Place place_;
  Children children_;
};

}  // namespace spillway::storage
