#include "btree/access/descents.h"

#include <algorithm>
#include <array>

#include "base/page_reads.h"
#include "base/preload.h"
#include "btree/access/node.h"
#include "pool/local/inner_pages.h"

namespace spillway::btree {
namespace {

// The descents that have not reached a leaf yet. One that meets anything unusual is dropped.
class Steps {
 public:
  Steps(pool::InnerPages& pages, std::span<Descent> descents) : pages_(pages) {
    for (Descent& descent : descents) {
      descent.found = {page_of(descent.root), false};
      under_way_[count_++] = {.descent = &descent, .level_above = UINT8_MAX};
    }
  }

  void take_all() {
    while (count_ > 0) {
      keep_if([this](Step& step) { return (step.node = pages_.find(step.descent->found.page)) != nullptr; });
      keep_if(look_at_header);
      keep_if(look_at_slots);
      while (std::ranges::any_of(std::span(under_way_).first(count_), has_many_candidates))
        keep_if(halve_candidates);
      keep_if([this](Step& step) { return choose_child(step); });
    }
  }

 private:
  struct Step {
    Descent* descent;
    uint8_t level_above;
    const page::Page* node;
    page::Page::Indexes candidates;
  };

  template <typename Take>
  void keep_if(Take take) {
    for (size_t index = 0; index < count_;) {
      if (take(under_way_[index])) {
        ++index;
      } else {
        under_way_[index] = under_way_[--count_];
      }
    }
  }

  // Each step must go down, or a forged pointer could lead in a circle.
  static bool look_at_header(Step& step) {
    const page::Page& node = *step.node;
    if (node.level() >= step.level_above ||
        !is_in_charge(node, step.descent->root, node.level(), step.descent->key))
      return false;
    step.level_above = node.level();
    pool::InnerPages::note_use(node);
    node.preload_slots(step.descent->key);
    return true;
  }

  static bool look_at_slots(Step& step) {
    step.candidates = step.node->candidates_for(step.descent->key);
    preload_candidates(step);
    return true;
  }

  // The slots tell keys apart by two bytes. In a text of digits those leave dozens of keys to be compared.
  static bool has_many_candidates(const Step& step) {
    return step.candidates.end - step.candidates.first > 3;
  }

  static bool halve_candidates(Step& step) {
    if (!has_many_candidates(step)) return true;
    auto& [first, end] = step.candidates;
    const size_t middle = (first + end) / 2;
    (page::compare_keys(step.node->key(middle), step.descent->key) <= 0 ? first : end) = middle;
    preload_candidates(step);
    return true;
  }

  // Unless it meets the very key, the search ends at the entry before one of the candidates.
  static void preload_candidates(const Step& step) {
    const page::Page& node = *step.node;
    const auto [first, end] = step.candidates;
    if (has_many_candidates(step)) return preload_shared(node.key((first + end) / 2).data());
    if (first > 0) preload_shared(node.value(first - 1).data());
    for (size_t index = first; index < end; ++index) preload_shared(node.key(index).data());
  }

  bool choose_child(Step& step) {
    const page::Page& node = *step.node;
    Descent& descent = *step.descent;
    const size_t index = child_index(node.search(descent.key, step.candidates));
    if (index >= node.size()) return false;
    descent.found = {child_at(node, index), node.level() == 1};
    ++descent.inner_nodes_read;
    pages_.preload(descent.found.page);
    return !descent.found.is_leaf;
  }

  pool::InnerPages& pages_;
  std::array<Step, max_descents_in_step> under_way_;
  size_t count_ = 0;
};

}  // namespace

void descend_in_step(pool::BufferPool& pool, Navigator& navigator, std::span<Descent> descents) {
  CHECK(descents.size() <= max_descents_in_step);
  {
    pool::InnerPages pages = pool.inner_pages();
    Steps(pages, descents).take_all();
  }
  uint64_t nodes_read = 0;
  for (Descent& descent : descents) {
    if (descent.found.is_leaf) [[likely]] {
      nodes_read += descent.inner_nodes_read;
      continue;
    }
    // The descent may be another task's.
    const PageReads before = PageReads::current();
    descent.found = navigator.peek(descent.root, descent.key, Order::ascending);
    descent.inner_nodes_read = std::exchange(PageReads::current(), before).local_hits - before.local_hits;
  }
  pool.count_local_hits(nodes_read);
}

}  // namespace spillway::btree
