#include "btree/verifier.h"

#include <vector>

#include "btree/access/node.h"

namespace spillway::btree {
namespace {

class Verifier {
 public:
  Verifier(Workshop& workshop, io::Deadline deadline) : workshop_(workshop), deadline_(deadline) {}

  Result<TreeSummary> run() {
    std::vector<std::pair<PageId, Use>> roots;
    RETURN_IF_ERROR(workshop_.allocator.for_each_used_page(deadline_, [&](PageId id, Use use) {
      unvisited_.resize(raw(id) + 1);
      unvisited_[raw(id)] = !Allocator::is_own_page(id);
      if (use != Use::part) roots.emplace_back(id, use);
    }));
    for (const auto& [id, use] : roots) {
      root_ = RootId{static_cast<uint32_t>(raw(id))};
      is_doomed_ = use == Use::doomed_root;
      RETURN_IF_ERROR(visit(id, std::nullopt, {}));
    }
    if (const auto leaked = std::find(unvisited_.begin(), unvisited_.end(), true);
        leaked != unvisited_.end()) {
      return error(Code::corrupt, "page {} is allocated, but in no tree", leaked - unvisited_.begin());
    }
    return summary_;
  }

 private:
  Status fault(PageId id, std::string_view what) const {
    return error(Code::corrupt, "page {} of tree {} {}", id, root_, what);
  }

  Status visit(PageId id, std::optional<uint8_t> level, page::KeySpan fences) {
    if (raw(id) >= unvisited_.size() || !unvisited_[raw(id)]) return fault(id, "is free, or in two places");
    unvisited_[raw(id)] = false;
    ASSIGN_OR_RETURN(pool::SharedPage latched, workshop_.navigator.latch(id, pool::Need::scan(), deadline_));
    if (!is_node(*latched, root_, level.value_or(latched->level())))
      return fault(id, "is not the node expected");
    // A doomed tree has lost children here and there, so only its allocation is checked.
    if (!is_doomed_) RETURN_IF_ERROR(check_keys(*latched, fences));
    if (latched->level() == 0) return {};

    const auto inner = std::make_unique<const page::Page>(*latched);
    latched.release();
    for (size_t i = 0; i < inner->size(); ++i) {
      if (i % read_ahead_pages == 0) read_ahead(*inner, i);
      const Bytes upper = i + 1 < inner->size() ? inner->key(i + 1) : inner->fences().upper;
      RETURN_IF_ERROR(visit(child_at(*inner, i), inner->level() - 1, {inner->key(i), upper}));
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

  Status check_keys(const page::Page& node, page::KeySpan fences) {
    if (node.fences() != fences) return fault(node.id(), "has other fences than its parent says");
    for (size_t i = 0; i < node.size(); ++i) {
      const bool in_order = (i == 0 || node.key(i - 1) < node.key(i)) && fences.contains(node.key(i));
      if (!in_order || node.search(node.key(i)).index != i) return fault(node.id(), "has a key out of order");
    }
    if (node.level() > 0) {
      ++summary_.inner_nodes;
      return node.size() > 0 && node.key(0) == fences.lower ? Status()
                                                            : fault(node.id(), "lacks its first child");
    }
    ++summary_.leaves;
    summary_.entries += node.size();
    summary_.leaf_bytes_used += used_bytes(node);
    return {};
  }

  static constexpr size_t read_ahead_pages = 64;

  Workshop& workshop_;
  const io::Deadline deadline_;
  std::vector<bool> unvisited_;
  RootId root_{};
  bool is_doomed_ = false;
  TreeSummary summary_;
};

}  // namespace

Result<TreeSummary> verify_all_trees(Workshop& workshop, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const ShapeGate::Pass pass, workshop.gate.enter_alone(deadline));
  return Verifier(workshop, deadline).run();
}

}  // namespace spillway::btree
