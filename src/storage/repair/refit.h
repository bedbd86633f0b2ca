// Refitter makes a quarantined node of a tree agree with the nodes around it. The redo that it lacks may be
// its part of a split or a merge, and the other parts did apply.
//   RF1. Each node says by itself which keys of which tree it is in charge of, and a freed one says nothing.
//        So an inner node's entries follow from the nodes one level down.
//   RF2. Whatever changes a node's fences or its children writes a record for it. So what was found out about
//        one version of it holds for as long as that is the latest.
//   RF3. A node gives up keys only to a node that has them, and takes on only keys that no node has.
//   RF4. A tree is mended from the top: a node below a quarantined one is refused as conflict.
//   RF5. A node that nothing leads to outlives its tree, and the next tree may get its root. So rows get into
//        a tree only with a proof: the parent still names their node, or it is sound and no older than a page
//        that was written after the tree was planted. Without one the release is refused as conflict.
//   RF6. A release leaves nothing behind that could pass that proof falsely. It sets aside a node whose keys
//        it gives to another, and one that it would otherwise rewrite although nothing leads to it.
//   RF7. An inner node that has lost its shape holds nothing of its own. So where a parent lacks one, any
//        such page that nothing names will do. Its own release then finds its children.
//   RF8. Some pages say what becomes of others, so a record that they lack can cost rows that were never in
//   it.
//        The layers above know those pages (Bookkeeping), and rebuild them or refuse.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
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
  // It visits at least the pages from `first` to before `end`.
  virtual Status for_each_around(PageId /*first*/, PageId /*end*/,
                                 absl::FunctionRef<void(const page::Page&)> visit) {
    return for_each(visit);
  }
};

// A position after the planting of the present tree with that root, or max_lsn if none is known. It is no_lsn
// if no proof is needed: no tree has had that root before, or nobody will read this one again.
using PlantedBy = std::function<Result<Lsn>(RootId root, SavedPages& pages)>;

struct Rebuilt {
  page::Page page;
  // The pages far away whose word was needed. It is unset until all pages have been searched for them.
  std::optional<std::set<PageId>> witnesses;
};

// RF8.
class Bookkeeping {
 public:
  virtual ~Bookkeeping() = default;

  // Whether it can never be a node below a root.
  virtual bool is_reserved(PageId id) const = 0;
  // False for all but the pages that follow from others. It is right for as long as `saved` is the latest.
  // Only the first call with one `out` may read all pages.
  virtual Result<bool> rebuild(const page::Page& saved, SavedPages& pages, Rebuilt& out) const = 0;
  // Fails as conflict if that leaf of the tree must not be taken as it was saved.
  virtual Status check_leaf(PageId id, RootId root, SavedPages& pages) const = 0;
};

// What a release has to go by for RF5 and RF8.
struct Evidence {
  PlantedBy planted_by;
  // The operator's word in place of a proof. It brings back the rows below a node of a tree that is older
  // than all that could speak for them. It is off because the rows may instead be those of a dropped table.
  // Turn it on after a refusal, if no page had ever been quarantined when the table was made, or if the rows
  // will be audited (journal/bugs/store-release-refused-without-a-proof.md).
  bool is_proof_waived = false;
  const Bookkeeping* bookkeeping = nullptr;  // Null if all pages are plain nodes.
};

struct Refit {
  // The node itself, then the leaves that take on keys, and then the nodes that are set aside as leaves of no
  // tree.
  std::vector<page::Page> pages;
  bool fits = true;  // Otherwise some keys below it have no node, or two.
};

class Refitter {
 public:
  explicit Refitter(Evidence evidence) : evidence_(std::move(evidence)) {}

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
  struct Claim;
  using Versions = std::map<PageId, Lsn>;
  using Children = std::map<std::string, Child>;  // By their lower fences.

  Status find_lost_place(PageId id, SavedPages& pages);
  Status survey(const page::Page& saved, SavedPages& pages);
  Status check_leaf(PageId id, SavedPages& pages) const;
  Result<bool> descend(PageId id, int level, Bytes key, SavedPages& pages, page::Page& out) const;
  Status give_up_split_keys(PageId id, SavedPages& pages);
  Result<bool> is_in_tree(PageId id, SavedPages& pages) const;
  Status find_rivals(PageId id, SavedPages& pages);
  Status read_children(const page::Page& saved, SavedPages& pages);
  void settle(std::vector<Claim> claims);
  Status prove_children(const page::Page& saved, SavedPages& pages);
  Result<bool> leads_to_as_old_a_page(const page::Page& node, Lsn version, SavedPages& pages);
  Status set_leftovers_aside(SavedPages& pages, Refit& refit) const;
  bool is_child(const page::Page& page) const;
  page::KeySpan keys_of(Children::const_iterator child) const;
  bool has_children_for_all_keys(bool must_be_sound) const;
  std::vector<std::string> find_gaps() const;
  Status fill_gaps(PageId parent, SavedPages& pages);
  Result<Refit> rebuild_inner_node(const page::Page& saved, SavedPages& pages) const;

  const Evidence evidence_;
  Lsn witness_ = max_lsn;                   // The oldest version that is known to be of this tree's time.
  std::optional<Place> lost_place_;         // Of a node whose format did not apply.
  std::set<PageId> found_children_;         // By reading all pages.
  std::set<PageId> unplaced_;               // RF7.
  std::shared_ptr<const Rebuilt> rebuilt_;  // RF8.
  Lsn surveyed_version_ = no_lsn;
  Place place_;
  Children children_;
  Versions strangers_;  // The children that it does not name. A version that proves nothing is no_lsn.
  Versions leftovers_;  // Those that have lost their keys to its children,
  Versions rivals_;     // and to itself.
};

}  // namespace spillway::storage
