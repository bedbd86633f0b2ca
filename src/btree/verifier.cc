#include "btree/verifier.h"

#include <optional>
#include <string>
#include <vector>

#include "btree/access/node.h"

namespace spillway::btree {
namespace {

class PageSet {
 public:
  bool contains(PageId id) const { return raw(id) < members_.size() && members_[raw(id)]; }
  void insert(PageId id) {
    if (raw(id) >= members_.size()) members_.resize(raw(id) + 1);
    members_[raw(id)] = true;
  }

 private:
  std::vector<bool> members_;
};

class Verifier {
 public:
  Verifier(Workshop& workshop, Counter& progress, io::Deadline deadline)
      : workshop_(workshop), progress_(progress), deadline_(deadline), began_at_(workshop.tail.end()) {}

  Result<TreeSummary> run() {
    std::vector<std::pair<PageId, Use>> roots;
    RETURN_IF_ERROR(workshop_.allocator.for_each_used_page(deadline_, [&](PageId id, Use use) {
      allocated_.insert(id);
      if (use != Use::part) roots.emplace_back(id, use);
    }));
    for (const auto& [id, use] : roots) {
      tree_ = {.root = RootId{static_cast<uint32_t>(raw(id))}, .is_doomed = use == Use::doomed_root};
      RETURN_IF_ERROR(walk_tree());
    }
    RETURN_IF_ERROR(look_for_leaks());
    return summary_;
  }

 private:
  // The next batch is asked for before the last is checked, so the link is never idle. Two batches are about
  // what it carries in a round trip between machines. More would only queue in front of the payments' pages.
  static constexpr size_t read_ahead_pages = 32;

  struct Tree {
    RootId root{};
    bool is_doomed = false;  // It has lost children here and there, so only its allocation is checked.
    std::string checked_until;
  };

  Status walk_tree() {
    std::optional<std::string> last_fault_at;
    while (true) {
      Status status = visit(page_of(tree_.root), nullptr, {});
      if (status.is(Code::conflict)) continue;
      if (!status.is(Code::corrupt) || last_fault_at == tree_.checked_until) return status;
      // Its destruction may have begun meanwhile.
      last_fault_at = tree_.checked_until;
      ASSIGN_OR_RETURN(const bool lives, is_living_root(page_of(tree_.root)));
      tree_.is_doomed = !lives;
    }
  }

  // Fails as conflict if `parent`, which is null for the root, is out of date (V1).
  Status visit(PageId id, const page::Page* parent, page::KeySpan fences) {
    ASSIGN_OR_RETURN(pool::SharedPage latched, latch(id));
    if (parent == nullptr && is_new(*latched) && !is_node(*latched, tree_.root, latched->level())) {
      return {};  // The tree is gone.
    }
    if (Status fit = check_fit(*latched, parent, fences); !fit.ok()) {
      latched.release();
      if (parent == nullptr) return fit;
      ASSIGN_OR_RETURN(const Lsn version, version_of(parent->id()));
      return version == parent->lsn() ? fit : Status(Code::conflict, "the tree has changed");
    }
    if (!tree_.is_doomed) RETURN_IF_ERROR(check_keys(*latched));
    count(*latched);
    if (latched->level() == 0) return {};

    const auto inner = std::make_unique<const page::Page>(*latched);
    latched.release();
    return visit_children(*inner, fences);
  }

  Status visit_children(const page::Page& inner, page::KeySpan fences) {
    for (size_t i = 0; i < inner.size(); ++i) {
      const page::KeySpan keys{inner.key(i), i + 1 < inner.size() ? inner.key(i + 1) : fences.upper};
      if (!keys.is_below_upper(tree_.checked_until)) continue;
      if (i == 0) read_ahead(inner, 0);
      if (i % read_ahead_pages == 0) read_ahead(inner, i + read_ahead_pages);
      RETURN_IF_ERROR(visit(child_at(inner, i), &inner, keys));
      if (!keys.upper.empty()) tree_.checked_until = keys.upper;
    }
    return {};
  }

  void read_ahead(const page::Page& inner, size_t first) {
    std::vector<PageId> children;
    for (size_t i = first; i < std::min(first + read_ahead_pages, inner.size()); ++i) {
      children.push_back(child_at(inner, i));
    }
    workshop_.pool.prefetch(children);
    io::yield();
  }

  Status check_fit(const page::Page& node, const page::Page* parent, page::KeySpan fences) const {
    if (!is_new(node) && !allocated_.contains(node.id())) return fault(node, "is free");
    if (!is_node(node, tree_.root, parent == nullptr ? node.level() : parent->level() - 1)) {
      return fault(node, "is not the node expected");
    }
    if (!tree_.is_doomed && node.fences() != fences) {
      return fault(node, "has other fences than its parent says");
    }
    return {};
  }

  Status check_keys(const page::Page& node) const {
    const page::KeySpan fences = node.fences();
    for (size_t i = 0; i < node.size(); ++i) {
      const bool in_order = (i == 0 || node.key(i - 1) < node.key(i)) && fences.contains(node.key(i));
      if (!in_order || node.search(node.key(i)).index != i) return fault(node, "has a key out of order");
    }
    if (node.level() > 0 && (node.size() == 0 || node.key(0) != fences.lower)) {
      return fault(node, "lacks its first child");
    }
    return {};
  }

  void count(const page::Page& node) {
    if (visited_.contains(node.id())) return;
    visited_.insert(node.id());
    progress_.add();
    if (tree_.is_doomed) return;
    if (node.level() > 0) {
      ++summary_.inner_nodes;
      return;
    }
    ++summary_.leaves;
    summary_.entries += node.size();
    summary_.leaf_bytes_used += used_bytes(node);
  }

  // See V2. The maps are read again, since a page may be freed without being written.
  Status look_for_leaks() {
    std::vector<PageId> suspects;
    RETURN_IF_ERROR(workshop_.allocator.for_each_used_page(deadline_, [&](PageId id, Use) {
      if (allocated_.contains(id) && !visited_.contains(id) && !Allocator::is_own_page(id)) {
        suspects.push_back(id);
      }
    }));
    for (const PageId id : suspects) {
      ASSIGN_OR_RETURN(const Lsn version, version_of(id));
      if (version <= began_at_) return error(Code::corrupt, "page {} is allocated, but in no tree", id);
    }
    return {};
  }

  Result<bool> is_living_root(PageId root) {
    bool lives = false;
    RETURN_IF_ERROR(workshop_.allocator.for_each_used_page(
        deadline_, [&](PageId id, Use use) { lives |= id == root && use == Use::root; }));
    return lives;
  }

  Result<Lsn> version_of(PageId id) {
    ASSIGN_OR_RETURN(const pool::SharedPage page, latch(id));
    return page->lsn();
  }

  Result<pool::SharedPage> latch(PageId id) {
    return workshop_.navigator.latch(id, pool::Need::scan(), deadline_);
  }
  bool is_new(const page::Page& page) const { return page.lsn() > began_at_; }
  Status fault(const page::Page& node, std::string_view what) const {
    return error(Code::corrupt, "page {} of tree {} {}", node.id(), tree_.root, what);
  }

  Workshop& workshop_;
  Counter& progress_;
  const io::Deadline deadline_;
  const Lsn began_at_;
  PageSet allocated_;  // At the beginning.
  PageSet visited_;
  Tree tree_;
  TreeSummary summary_;
};

}  // namespace

Result<TreeSummary> verify_all_trees(Workshop& workshop, Counter& progress, io::Deadline deadline) {
  return Verifier(workshop, progress, deadline).run();
}

}  // namespace spillway::btree
