#include "btree/access/navigator.h"

#include <absl/container/inlined_vector.h>

#include <climits>

#include "btree/access/node.h"
#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"

namespace spillway::btree {
namespace {

bool leads_to(const page::Page& page, uint8_t level, const Destination& destination) {
  if (!is_node(page, destination.root, level)) return false;
  const page::KeySpan fences = page.fences();
  return destination.just_before_key ? fences.contains_keys_before(destination.key)
                                     : fences.contains(destination.key);
}

size_t child_toward(const page::Page& inner, const Destination& destination) {
  return destination.just_before_key ? child_index_before(inner, destination.key)
                                     : child_index(inner, destination.key);
}

// Otherwise the next page would fare no better.
bool is_about_the_page(const Status& failure) {
  return failure.is(Code::not_found) || failure.is(Code::corrupt);
}

using PageList = absl::InlinedVector<PageId, 8>;

PageList siblings_to_read_ahead(const page::Page& parent, size_t index, bool backward,
                                const ReadAhead& ahead) {
  PageList siblings;
  for (size_t distance = ahead.skipped + 1; siblings.size() < ahead.wanted; ++distance) {
    if (backward) {
      if (distance > index || parent.key(index - distance + 1) <= ahead.keys.lower) break;
      siblings.push_back(child_at(parent, index - distance));
    } else {
      if (index + distance >= parent.size() || !ahead.keys.is_below_upper(parent.key(index + distance))) {
        break;
      }
      siblings.push_back(child_at(parent, index + distance));
    }
  }
  return siblings;
}

}  // namespace

Status before_retry(io::Deadline deadline) {
  io::yield();
  if (io::is_cancelled()) return error(Code::cancelled, "cancelled while working on a tree");
  RETURN_IF_ERROR(io::check_for_interrupt());
  return io::now() < deadline ? Status() : error(Code::timed_out, "timed out while working on a tree");
}

Result<pool::SharedPage> Navigator::latch(PageId id, const pool::Need& need, io::Deadline deadline) {
  if (pool::SharedPage page = pool_.try_shared(id, need)) return page;
  Result<pool::SharedPage> page = pool_.await_shared(id, need, deadline);
  io::UnitOfWork::preload_again();
  return page;
}

Result<pool::SharedPage> Navigator::latch_if_written(PageId id, const pool::Need& need,
                                                     io::Deadline deadline) {
  Result<pool::SharedPage> page = latch(id, need, deadline);
  if (page.status().is(Code::not_found)) return pool::SharedPage();
  return page;
}

// Returns no_hint if the node has no child for the key.
PageId Navigator::leave_for_child(pool::SharedPage inner, const Destination& destination) {
  const bool backward = destination.just_before_key;
  const size_t index = child_toward(*inner, destination);
  if (index >= inner->size()) return no_hint;
  const PageId child = child_at(*inner, index);
  if (destination.read_ahead != nullptr && inner->level() == 1) {
    const PageList siblings = siblings_to_read_ahead(*inner, index, backward, *destination.read_ahead);
    inner.release();
    pool_.prefetch(siblings);
    destination.read_ahead->started = siblings.size();
  }
  return child;
}

// Returns an empty guard if it met a stale pointer, which it puts into `wrong_turn`.
Result<pool::SharedPage> Navigator::descend(const Destination& destination, WrongTurn& wrong_turn,
                                            io::Deadline deadline) {
  const pool::Need whole = pool::Need::whole();
  const PageId root = page_of(destination.root);
  Result<pool::SharedPage> top = latch(root, whole, deadline);
  if (top.status().is(Code::not_found)) [[unlikely]] {
    ASSIGN_OR_RETURN(const bool has_changed, pool_.await_replay_of_missing(root, deadline));
    if (has_changed) top = latch(root, whole, deadline);
  }
  ASSIGN_OR_RETURN(pool::SharedPage page, std::move(top));
  uint8_t level = page->level();
  if (!leads_to(*page, level, destination) || (level > 0 && page->size() == 0)) {
    if (destination.root == lost_root)
      return error(Code::corrupt, "the list of trees has lost this tree; see `spillway repair-table --help`");
    return error(Code::corrupt, "page {} is not the root of a tree", destination.root);
  }
  if (level < destination.level) return error(Code::not_found, "tree {} is not that tall", destination.root);
  while (level > destination.level) {
    const PageId parent = page->id();
    const Lsn parent_version = page->lsn();
    const PageId child = leave_for_child(std::move(page), destination);
    if (child == no_hint) return error(Code::corrupt, "page {} lacks its first child", parent);
    --level;
    Result<pool::SharedPage> latched = latch(child, level == 0 ? destination.need : whole, deadline);
    // Even a stale pointer leads to a page that was once written, or that a standby is about to format.
    if (latched.status().is(Code::not_found)) {
      wrong_turn = {parent, parent_version, child, no_lsn};
      return pool::SharedPage();
    }
    ASSIGN_OR_RETURN(page, std::move(latched));
    if (!leads_to(*page, level, destination)) {
      wrong_turn = {parent, parent_version, child, page->lsn()};
      return pool::SharedPage();
    }
  }
  return page;
}

pool::SharedPage Navigator::follow_hint(const Destination& destination) {
  if (destination.hint == no_hint) return {};
  pool::SharedPage page = pool_.try_shared(destination.hint, destination.need);
  return page && leads_to(*page, destination.level, destination) ? std::move(page) : pool::SharedPage();
}

Result<pool::SharedPage> Navigator::find(const Destination& destination, io::Deadline deadline) {
  // A hint is a pointer like the one in a parent, only older. Its leaf is often still on its way here.
  if (destination.hint != no_hint) {
    Result<pool::SharedPage> page = latch(destination.hint, destination.need, deadline);
    if (page.ok() ? leads_to(**page, destination.level, destination) : !is_about_the_page(page.status())) {
      return page;
    }
  }
  WrongTurn turn;
  while (true) {
    const WrongTurn previous = turn;
    ASSIGN_OR_RETURN(pool::SharedPage page, descend(destination, turn, deadline));
    if (page) return page;
    // A split or a merge changes parent and child in one group. So if neither has changed since the last
    // attempt, no race was lost, and no attempt will fare better. That is so if one of them was released
    // without some redo.
    if (turn == previous) {
      if (turn.child_version == no_lsn) {
        ASSIGN_OR_RETURN(const bool has_changed, pool_.await_replay_of_missing(turn.child, deadline));
        if (has_changed) continue;
      }
      misfits_.add();
      return misfit_error(turn.child, turn.parent);
    }
    RETURN_IF_ERROR(pool_.await_whole_group(std::max(turn.parent_version, turn.child_version), deadline));
    RETURN_IF_ERROR(before_retry(deadline));
  }
}

Result<PageId> Navigator::find_id(const Destination& destination, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const pool::SharedPage page, find(destination, deadline));
  return page->id();
}

Glimpse Navigator::peek(RootId root, Bytes key, Order order, std::string* upper) {
  const Destination destination{.root = root, .key = key, .just_before_key = order == Order::descending};
  Glimpse found{page_of(root), false};
  if (upper != nullptr) upper->clear();
  // Each step must go down, or a forged pointer could lead in a circle.
  for (int above = INT_MAX; !found.is_leaf;) {
    const pool::SharedPage node = pool_.try_shared(found.page);
    if (!node || node->level() >= above || !leads_to(*node, node->level(), destination)) break;
    above = node->level();
    if (node->level() == 0) return {found.page, found.page == page_of(root)};
    const size_t index = child_toward(*node, destination);
    if (index >= node->size()) break;
    if (upper != nullptr) *upper = index + 1 < node->size() ? node->key(index + 1) : node->fences().upper;
    found = {child_at(*node, index), node->level() == 1, node->id()};
  }
  return found;
}

}  // namespace spillway::btree
