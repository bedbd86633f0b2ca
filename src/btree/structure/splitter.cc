#include "btree/structure/splitter.h"

#include <absl/cleanup/cleanup.h>

#include "btree/access/node.h"
#include "btree/structure/separator.h"
#include "io/tasks/task.h"

namespace spillway::btree {

Status Splitter::make_room(std::span<const Mutation> pending, size_t spare_bytes, io::Deadline deadline) {
  const RootId root = pending.front().root;
  const auto choose_in_leaf = [pending, spare_bytes](const page::Page& leaf) {
    return choose_leaf_separator(leaf, pending, spare_bytes);
  };
  ASSIGN_OR_RETURN(Overflow overflow,
                   split({.root = root, .key = pending.front().key}, choose_in_leaf, deadline));
  for (uint8_t level = 1; overflow; ++level) {
    const std::string key = *std::move(overflow);
    const auto choose = [&key](const page::Page& inner) { return choose_inner_separator(inner, key); };
    ASSIGN_OR_RETURN(overflow, split({.root = root, .key = key, .level = level}, choose, deadline));
  }
  return {};
}

Result<Splitter::Overflow> Splitter::split(const Destination& node, Chooser choose, io::Deadline deadline) {
  Result<PageId> id = workshop_.navigator.find_id(node, deadline);
  if (id.status().is(Code::not_found)) return Overflow();  // The tree has shrunk meanwhile.
  RETURN_IF_ERROR(id.status());

  // With ascending keys, all commits find the same leaf full. If each reserved frames and a page to split it, a
  // crowd would queue for those ever after. So they let the first do it, and look again.
  constexpr io::Duration patience = std::chrono::milliseconds(50);
  constexpr io::Duration pause = std::chrono::microseconds(100);
  std::atomic<PageId>* announced = nullptr;
  for (const io::Deadline end = std::min(deadline, io::after(patience));
       node.level == 0 && io::now() < end;) {
    std::atomic<PageId>& slot = being_split_[raw(*id) % being_split_.size()];
    PageId other = no_hint;
    if (slot.compare_exchange_strong(other, *id)) announced = &slot;
    if (other != *id) break;
    while (slot.load() == *id && io::now() < end) RETURN_IF_ERROR(io::sleep_for(pause));
    ASSIGN_OR_RETURN(const pool::SharedPage leaf, workshop_.navigator.find(node, deadline));
    if (!choose(*leaf)) return Overflow();
    id = leaf->id();
  }
  const absl::Cleanup withdraw = [announced] {
    if (announced != nullptr) announced->store(no_hint);
  };

  if (*id != page_of(node.root)) return split_below_parent(node, *id, choose, deadline);
  RETURN_IF_ERROR(push_root_down(node, choose, deadline));
  return Overflow();
}

Result<Splitter::Overflow> Splitter::split_below_parent(const Destination& node, PageId id, Chooser choose,
                                                        io::Deadline deadline) {
  const auto parent_level = static_cast<uint8_t>(node.level + 1);
  const Result<PageId> parent_id =
      workshop_.navigator.find_id({.root = node.root, .key = node.key, .level = parent_level}, deadline);
  if (parent_id.status().is(Code::not_found)) return Overflow();
  RETURN_IF_ERROR(parent_id.status());

  ASSIGN_OR_RETURN(Allocator::Claim claim, workshop_.allocator.claim(node.root, deadline));
  const PageId right_id = claim.id();
  if (right_id == id || right_id == *parent_id) return Overflow();  // A merge has freed it meanwhile.
  PageGroup group = workshop_.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_add(right_id, {*parent_id, id}, group));
  const page::Page& parent = group[*parent_id];
  const page::Page& left = group[id];
  if (!is_in_charge(parent, node.root, parent_level, node.key) ||
      !is_in_charge(left, node.root, node.level, node.key)) {
    return Overflow();
  }
  if (!is_child_of(parent, left)) return misfit_error(id, *parent_id);
  const std::optional<std::string> separator = choose(left);
  if (!separator || !has_room_for_child(parent, *separator)) return separator;

  page::GroupBuilder& redo = group.redo();
  page::Shape right = left.shape();
  right.fences.lower = *separator;
  redo.begin_format(right_id, right, page::Ancestry::of(left.lsn()));
  copy_entries(left, left.search(*separator).index, redo);
  redo.compress_format();
  redo.truncate(left, *separator);
  redo.begin_change(parent.id(), parent.lsn(), no_root);
  redo.insert(*separator, bytes_of(right_id));
  RETURN_IF_ERROR(workshop_.allocator.record(std::move(claim), Use::part, group));
  if (workshop_.pool.is_withheld(id)) workshop_.pool.withhold(right_id);
  group.commit();
  splits_.add();
  return Overflow();
}

// The root never moves. Its content goes to a new only child, which can then be split like any other.
Status Splitter::push_root_down(const Destination& node, Chooser choose, io::Deadline deadline) {
  ASSIGN_OR_RETURN(Allocator::Claim claim, workshop_.allocator.claim(node.root, deadline));
  const PageId child_id = claim.id();
  PageGroup group = workshop_.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_add(child_id, {page_of(node.root)}, group));
  const page::Page& root = group[page_of(node.root)];
  if (!is_node(root, node.root, node.level) || !choose(root)) return {};

  page::GroupBuilder& redo = group.redo();
  redo.begin_format(child_id, root.shape(), page::Ancestry::of(root.lsn()));
  copy_entries(root, 0, redo);
  redo.begin_format(
      root.id(),
      {.level = static_cast<uint8_t>(node.level + 1), .root = node.root, .generation = root.generation()});
  redo.add_entry({"", bytes_of(child_id)});
  RETURN_IF_ERROR(workshop_.allocator.record(std::move(claim), Use::part, group));
  if (workshop_.pool.is_withheld(root.id())) workshop_.pool.withhold(child_id);
  group.commit();
  return {};
}

}  // namespace spillway::btree
