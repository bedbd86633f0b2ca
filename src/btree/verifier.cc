#include "btree/verifier.h"

#include <optional>
#include <string>
#include <vector>

#include "btree/access/node.h"
#include "btree/structure/page_set.h"
#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "page/page_source.h"

namespace spillway::btree {
namespace {

// It grows in steps, since clearing the table for 1.5 TB in one go would hold up a worker for half a second.
class OutlineTable {
 public:
  static constexpr uint64_t step_pages = 2048;

  page::LeafOutline find(PageId id) const {
    const uint64_t step = raw(id) / step_pages;
    return step < steps_.size() && !steps_[step].empty() ? steps_[step][raw(id) % step_pages]
                                                         : page::LeafOutline();
  }
  void insert(PageId id, const page::LeafOutline& outline) {
    const uint64_t step = raw(id) / step_pages;
    if (step >= steps_.size()) steps_.resize(step + 1);
    steps_[step].resize(step_pages);
    steps_[step][raw(id) % step_pages] = outline;
  }

 private:
  std::vector<std::vector<page::LeafOutline>> steps_;
};

class Verifier {
 public:
  Verifier(Workshop& workshop, VerifyProgress& progress, io::Deadline deadline)
      : workshop_(workshop), progress_(progress), deadline_(deadline), began_at_(workshop.tail.end()) {}

  Result<TreeSummary> run() {
    std::vector<std::pair<PageId, Use>> roots;
    RETURN_IF_ERROR(workshop_.allocator.for_each_used_page(deadline_, [&](PageId id, Use use) {
      allocated_.insert(id);
      if (use != Use::part) roots.emplace_back(id, use);
    }));
    RETURN_IF_ERROR(read_outlines());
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
  static constexpr int32_t steps_to_check_node = 100;
  static constexpr io::Duration patience_with_log = std::chrono::seconds(5);

  struct Tree {
    RootId root{};
    bool is_doomed = false;  // It has lost children here and there, so only its allocation is checked.
    std::string checked_until;
  };

  // V3. Without outlines the check is just as good, only slower.
  Status read_outlines() {
    std::vector<page::PageRange> ranges;
    for (PageId first{}; first < allocated_.end(); first = first + OutlineTable::step_pages) {
      const page::PageRange range{first, first + OutlineTable::step_pages};
      ASSIGN_OR_RETURN(const bool is_cached, is_all_cached(range));
      if (!is_cached) ranges.push_back(range);
    }
    const io::Deadline patience = std::min(deadline_, io::after(patience_with_log));
    if (ranges.empty() || !workshop_.tail.wait_durable(began_at_, patience).ok()) return {};

    const auto take = [this](PageId id, std::span<const page::LeafOutline> outlines) {
      for (const page::LeafOutline& outline : outlines) {
        if (allocated_.contains(id)) {
          outlines_.insert(id, outline);
          progress_.outlined_pages.add();
        }
        id = id + 1;
      }
    };
    workshop_.pool.storage().read_outlines({ranges, began_at_, deadline_, take});
    return {};
  }

  Result<bool> is_all_cached(const page::PageRange& range) {
    for (PageId id = range.first; id < range.end; id = id + 1) {
      RETURN_IF_ERROR(io::preemption_point());
      if (allocated_.contains(id) && !workshop_.pool.try_shared(id, pool::Need::scan())) return false;
    }
    return true;
  }

  Status walk_tree() {
    std::optional<std::string> last_fault_at;
    while (true) {
      Status status = visit(page_of(tree_.root), nullptr, {});
      // It goes on from the last key that it has checked, and only after a split or a merge right there.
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
    RETURN_IF_ERROR(io::preemption_point(steps_to_check_node));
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
    if (latched->level() == 0) {
      count_leaf(id, latched->size(), used_bytes(*latched));
      return {};
    }

    if (is_counted_now(id)) ++summary_.inner_nodes;
    const auto inner = std::make_unique<const page::Page>(*latched);
    latched.release();
    return visit_children(*inner, fences);
  }

  Status visit_children(const page::Page& inner, page::KeySpan fences) {
    std::vector<PageId> unread;
    std::vector<page::KeySpan> keys_of_unread;
    for (size_t i = 0; i < inner.size(); ++i) {
      RETURN_IF_ERROR(io::preemption_point());
      const page::KeySpan keys{inner.key(i), i + 1 < inner.size() ? inner.key(i + 1) : fences.upper};
      if (!keys.is_below_upper(tree_.checked_until)) continue;
      const PageId child = child_at(inner, i);
      const page::LeafOutline outline = outlines_.find(child);
      if (inner.level() == 1 && outline.is_in_charge_of(tree_.root, keys)) {
        count_leaf(child, outline.entries, outline.used_bytes);
      } else {
        unread.push_back(child);
        keys_of_unread.push_back(keys);
      }
    }
    for (size_t i = 0; i < unread.size(); ++i) {
      if (i == 0) read_ahead(unread, 0);
      if (i % read_ahead_pages == 0) read_ahead(unread, i + read_ahead_pages);
      RETURN_IF_ERROR(visit(unread[i], &inner, keys_of_unread[i]));
      if (!keys_of_unread[i].upper.empty()) tree_.checked_until = keys_of_unread[i].upper;
    }
    return {};
  }

  void read_ahead(std::span<const PageId> pages, size_t first) {
    if (first >= pages.size()) return;
    workshop_.pool.prefetch(pages.subspan(first, std::min(read_ahead_pages, pages.size() - first)));
    io::yield();
  }

  Status check_fit(const page::Page& node, const page::Page* parent, page::KeySpan fences) const {
    if (!is_new(node) && !allocated_.contains(node.id())) return fault(node, "is free");
    if (!is_node(node, tree_.root, parent == nullptr ? node.level() : parent->level() - 1) ||
        (parent != nullptr && node.generation() != parent->generation())) {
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

  // Marks the node as visited. The walk may come to it again (V1), and a doomed tree counts for nothing.
  bool is_counted_now(PageId id) {
    if (visited_.contains(id)) return false;
    visited_.insert(id);
    progress_.walked_pages.add();
    return !tree_.is_doomed;
  }

  void count_leaf(PageId id, size_t entries, size_t bytes) {
    if (!is_counted_now(id)) return;
    ++summary_.leaves;
    summary_.entries += entries;
    summary_.leaf_bytes_used += bytes;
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
      if (version <= began_at_)
        return error(Code::corrupt, "page {} is allocated, but in no tree; `spillway release-page` frees it",
                     id);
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
  VerifyProgress& progress_;
  const io::Deadline deadline_;
  const Lsn began_at_;
  PageSet allocated_;      // At the beginning.
  OutlineTable outlines_;  // Only of those pages.
  PageSet visited_;
  Tree tree_;
  TreeSummary summary_;
};

}  // namespace

Result<TreeSummary> verify_all_trees(Workshop& workshop, VerifyProgress& progress, io::Deadline deadline) {
  const io::BackgroundScope background;
  return Verifier(workshop, progress, deadline).run();
}

}  // namespace spillway::btree
